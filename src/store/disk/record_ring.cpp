#include "store/disk/record_ring.h"

namespace tidemark {
namespace {

constexpr size_t kMappedBytes = 2 << 20;  // the threshold that the server gives malloc
constexpr size_t kWorthMapping = 64 << 10;
// Bounds the wait of one insertion.
constexpr size_t kMostBytesRenewed = 128 << 10;

// A miss costs one read whatever the size, so a small record is worth keeping for longer.
uint8_t turns_for(size_t size) { return static_cast<uint8_t>(std::clamp<size_t>(4000 / (size + 32), 1, 15)); }

// A smaller buffer would come from the heap, and stay there when the ring outgrows it. The part that is never
// touched costs nothing.
size_t buffer_bytes(size_t capacity) {
  return capacity < kWorthMapping ? capacity : std::max(capacity, kMappedBytes);
}

}  // namespace

Bytes RecordRing::find(Place place, bool use) {
  const auto found = slots_.find(place);
  if (found == slots_.end()) return {};
  char* const entry = &buffer_[found->second.offset];
  const size_t size = found->second.bytes - sizeof(Header);
  if (use) store_fixed(entry + offsetof(Header, turns), turns_for(size));
  return {entry + sizeof(Header), size};
}

void RecordRing::offer(Place place, Bytes record, double chance) {
  if (contains(place)) return;
  if (bytes_ > capacity_ / 8 * 7) {
    credit_ += chance;
    if (credit_ < 1) return;
    credit_ -= 1;
  }
  insert(place, record);
}

void RecordRing::insert(Place place, Bytes record) {
  if (2 * (sizeof(Header) + record.size()) > capacity_ || contains(place)) return;
  for (size_t renewed = 0; !has_room(record.size());) renewed += pop(renewed < kMostBytesRenewed);
  const Header header{place, static_cast<uint16_t>(record.size()),
                      static_cast<uint8_t>(turns_for(record.size()) - 1)};
  const Slot slot{static_cast<uint32_t>(append(header, record.data())),
                  static_cast<uint32_t>(sizeof(Header) + record.size())};
  slots_.emplace(place, slot);
  bytes_ += slot.bytes;
}

void RecordRing::erase(Place place) {
  const auto found = slots_.find(place);
  if (found == slots_.end()) return;
  bytes_ -= found->second.bytes;
  slots_.erase(found);
}

void RecordRing::erase_if(const std::function<bool(Place)>& unwanted) {
  boost::unordered::erase_if(slots_, [&](const auto& entry) {
    const bool goes = unwanted(entry.first);
    bytes_ -= goes ? entry.second.bytes : 0;
    return goes;
  });
}

size_t RecordRing::spare_bytes() const { return buffer_bytes(capacity_) - bytes_; }

void RecordRing::resize(size_t bytes) {
  RecordRing old = std::exchange(*this, {});
  buffer_ =
      std::make_unique_for_overwrite<char[]>(buffer_bytes(bytes));  // NOLINT(*-avoid-c-arrays): see buffer_
  capacity_ = bytes;
  slots_.reserve(old.slots_.size());
  for (const auto& [place, slot] : old.slots_) insert(place, old.find(place, false));
}

// A record is never split at the buffer's end.
size_t RecordRing::skip_for(size_t record_bytes) const {
  const size_t left = capacity_ - head_ % capacity_;
  return left < sizeof(Header) + record_bytes ? left : 0;
}

bool RecordRing::has_room(size_t record_bytes) const {
  return head_ - tail_ + skip_for(record_bytes) + sizeof(Header) + record_bytes <= capacity_;
}

size_t RecordRing::append(const Header& header, const char* record) {
  const size_t skipped = skip_for(header.size);
  if (skipped >= sizeof(Header)) store_fixed(&buffer_[head_ % capacity_], Header{});
  const size_t offset = (head_ + skipped) % capacity_;
  std::memmove(&buffer_[offset + sizeof(Header)], record, header.size);
  store_fixed(&buffer_[offset], header);
  head_ += skipped + sizeof(Header) + header.size;
  return offset;
}

// Returns the bytes that go round again.
size_t RecordRing::pop(bool second_chance) {
  const size_t offset = tail_ % capacity_;
  Header header = capacity_ - offset < sizeof(Header) ? Header{} : load_fixed<Header>(&buffer_[offset]);
  tail_ += header.size == 0 ? capacity_ - offset : sizeof(Header) + header.size;
  const auto found = header.size == 0 ? slots_.end() : slots_.find(Place{header.place});
  if (found == slots_.end() || found->second.offset != offset) return 0;
  // Most records are soon erased. Closing their gaps costs a copy, and evicting others costs a read.
  const bool full = bytes_ > capacity_ / 16 * 15;
  if (!second_chance || (full && header.turns-- == 0) || !has_room(header.size)) {
    erase(header.place);
    return 0;
  }
  found->second.offset = static_cast<uint32_t>(append(header, &buffer_[offset + sizeof(Header)]));
  return header.size;
}

}  // namespace tidemark

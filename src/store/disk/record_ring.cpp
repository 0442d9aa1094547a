#include "store/disk/record_ring.h"

#include <bit>

#include "base/prefetch.h"

namespace tidemark {
namespace {

constexpr size_t kMappedBytes = 2 << 20;  // the threshold that the server gives malloc
constexpr size_t kWorthMapping = 64 << 10;
// Bounds the wait of one insertion.
constexpr size_t kMostBytesRenewed = 128 << 10;

// The cutoff is the cost above which this share of a sample's bytes lie. A smaller share chooses better, and
// copies more records for each that goes.
constexpr size_t kSampled = 256;
constexpr size_t kEvictableShare = 8;
constexpr unsigned kOffersPerReview = 256;
constexpr size_t kIndexBytes = 24;
// A patch is used as often as the whole record below it, so it gets the age of one.
constexpr size_t kUsualBytes = 1024;
// Sizes are rounded up by at most one part in this many, so that a gap fits many records.
constexpr size_t kSpansPerDoubling = 32;
constexpr size_t kLeastSpanStep = 8;
// Of the ring, for each gap of one span that is remembered.
constexpr size_t kBytesPerGap = 64 << 10;

// A smaller buffer would come from the heap, and stay there when the ring outgrows it. The part that is never
// touched costs nothing.
size_t buffer_bytes(size_t capacity) {
  return capacity < kWorthMapping ? capacity : std::max(capacity, kMappedBytes);
}

}  // namespace

size_t RecordRing::span(size_t bytes) {
  const size_t step = std::max(std::bit_floor(bytes) / kSpansPerDoubling, kLeastSpanStep);
  return (bytes + step - 1) & ~(step - 1);
}

uint64_t RecordRing::cost(Time age, size_t bytes) {
  return age >= kOldest ? UINT64_MAX : (uint64_t{age} + 1) * (bytes + kIndexBytes);
}

RecordRing::Time RecordRing::age_of(const Slot& slot) const {
  return std::min<Time>(now_ - load_fixed<Time>(&buffer_[slot.offset + offsetof(Header, since)]), kOldest);
}

void RecordRing::set_age(const Slot& slot, Time age) {
  store_fixed<Time>(&buffer_[slot.offset + offsetof(Header, since)], now_ - age);
}

Bytes RecordRing::bytes_at(const Slot& slot) const {
  return {&buffer_[slot.offset + sizeof(Header)], slot.bytes - sizeof(Header)};
}

const RecordRing::Slot* RecordRing::whole_slot(Place place) const {
  const auto* found = slots_.find(place);
  return found == nullptr || found->value.cut ? nullptr : &found->value;
}

Bytes RecordRing::find(Place place, bool use) {
  const Slot* slot = whole_slot(place);
  if (slot == nullptr) return {};
  if (use) set_age(*slot, age_of(*slot) / 2);
  return bytes_at(*slot);
}

bool RecordRing::contains(Place place) const { return whole_slot(place) != nullptr; }

Bytes RecordRing::find_start(Place place) const {
  const auto* found = slots_.find(place);
  return found == nullptr ? Bytes() : bytes_at(found->value);
}

void RecordRing::prefetch(Place place, size_t most_bytes) const {
  if (const auto* found = slots_.find(place))
    prefetch_memory(&buffer_[found->value.offset],
                    sizeof(Header) + std::min(bytes_at(found->value).size(), most_bytes));
}

void RecordRing::cut(Place place, size_t bytes) {
  auto* const found = slots_.find(place);
  if (found == nullptr || sizeof(Header) + bytes >= found->value.bytes) return;
  bytes_ -= span(found->value.bytes) - span(sizeof(Header) + bytes);
  found->value.bytes = static_cast<uint16_t>(sizeof(Header) + bytes);
  found->value.cut = true;
}

// The index is in the order of a hash, so its first entries are a fair sample.
void RecordRing::review_cutoff() {
  std::vector<std::pair<uint64_t, size_t>> sample;
  sample.reserve(kSampled);
  size_t bytes = 0;
  for (const auto& [place, slot] : slots_.entries()) {
    if (place == slots_.kUnused) continue;
    sample.emplace_back(cost(age_of(slot), slot.bytes), slot.bytes);
    bytes += slot.bytes;
    if (sample.size() == kSampled) break;
  }
  std::ranges::sort(sample, std::greater());
  for (size_t above = 0; const auto& [its_cost, its_bytes] : sample) {
    cutoff_ = its_cost;
    above += its_bytes;
    if (above >= bytes / kEvictableShare) break;
  }
  offers_until_review_ = std::min<size_t>(kOffersPerReview, slots_.size() / kEvictableShare);
}

void RecordRing::offer(Place place, Bytes record, Time age) {
  if (set_age(place, age) || !wants(record.size(), age)) return;
  // One that is being read needs a whole lap in which to be used again, and a gap may lie at the tail.
  const bool in_a_gap = age != kUnknown;
  if (age == kUnknown)
    age = std::min<uint64_t>(cutoff_ / (std::max(sizeof(Header) + record.size(), kUsualBytes) + kIndexBytes),
                             kOldest / 2);
  erase(place);
  insert(place, record, age, in_a_gap);
}

bool RecordRing::wants(size_t record_bytes, Time age) {
  if (offers_until_review_-- == 0) review_cutoff();
  return age == kUnknown || bytes_ <= capacity_ / 8 * 7 ||
         cost(age, sizeof(Header) + record_bytes) <= cutoff_;
}

void RecordRing::insert(Place place, Bytes record, Time age, bool in_a_gap) {
  const size_t bytes = sizeof(Header) + record.size();
  if (2 * span(bytes) > capacity_) return;
  const Header header{place, static_cast<uint16_t>(record.size()), now_ - age};
  std::optional<size_t> offset = in_a_gap ? take_gap(record.size()) : std::nullopt;
  if (offset) {
    put(*offset, header, record.data());
  } else {
    for (size_t renewed = 0; !has_room(record.size());) renewed += pop(renewed < kMostBytesRenewed);
    offset = append(header, record.data());
  }
  slots_.insert(place, Slot{static_cast<uint32_t>(*offset), static_cast<uint16_t>(bytes), false});
  bytes_ += span(bytes);
}

std::optional<size_t> RecordRing::take_gap(size_t record_bytes) {
  const auto found = gaps_.find(span(sizeof(Header) + record_bytes));
  if (found == gaps_.end()) return std::nullopt;
  for (std::vector<uint64_t>& starts = found->second; !starts.empty();) {
    const uint64_t start = starts.back();
    starts.pop_back();
    if (start >= tail_) return start % capacity_;
  }
  return std::nullopt;
}

RecordRing::Time RecordRing::age(Place place) const {
  const auto* found = slots_.find(place);
  return found == nullptr ? kUnknown : age_of(found->value);
}

bool RecordRing::set_age(Place place, Time age) {
  const Slot* slot = whole_slot(place);
  if (slot == nullptr) return false;
  if (age != kUnknown) set_age(*slot, age);
  if (age == kOldest && offers_until_review_ > 0) --offers_until_review_;
  return true;
}

void RecordRing::erase(Place place) {
  const auto* found = slots_.find(place);
  if (found == nullptr) return;
  const Slot slot = found->value;
  slots_.erase(*found);
  bytes_ -= span(slot.bytes);
  if (slot.cut) return;
  std::vector<uint64_t>& starts = gaps_[span(slot.bytes)];
  if (starts.size() > capacity_ / kBytesPerGap)
    starts.erase(starts.begin(), starts.end() - std::ssize(starts) / 2);
  starts.push_back(tail_ + (slot.offset + capacity_ - tail_ % capacity_) % capacity_);
}

size_t RecordRing::spare_bytes() const { return buffer_bytes(capacity_) - bytes_; }

void RecordRing::resize(size_t bytes) {
  // NOLINTNEXTLINE(*-avoid-c-arrays): see buffer_
  const auto old = std::exchange(buffer_, std::make_unique_for_overwrite<char[]>(buffer_bytes(bytes)));
  const size_t count = slots_.size();
  const auto entries = slots_.take();
  capacity_ = bytes;
  bytes_ = head_ = tail_ = offers_until_review_ = 0;
  gaps_ = {};
  slots_.fit(count);
  for (const auto& [place, slot] : entries) {
    if (place == slots_.kUnused || slot.cut) continue;
    const auto header = load_fixed<Header>(&old[slot.offset]);
    insert(place, {&old[slot.offset + sizeof(Header)], header.size}, now_ - header.since, false);
  }
}

// A record is never split at the buffer's end.
size_t RecordRing::skip_for(size_t record_bytes) const {
  const size_t left = capacity_ - head_ % capacity_;
  return left < span(sizeof(Header) + record_bytes) ? left : 0;
}

bool RecordRing::has_room(size_t record_bytes) const {
  return head_ - tail_ + skip_for(record_bytes) + span(sizeof(Header) + record_bytes) <= capacity_;
}

void RecordRing::put(size_t offset, const Header& header, const char* record) {
  std::memmove(&buffer_[offset + sizeof(Header)], record, header.size);
  store_fixed(&buffer_[offset], header);
}

size_t RecordRing::append(const Header& header, const char* record) {
  const size_t skipped = skip_for(header.size);
  if (skipped >= sizeof(Header)) store_fixed(&buffer_[head_ % capacity_], Header{});
  const size_t offset = (head_ + skipped) % capacity_;
  put(offset, header, record);
  head_ += skipped + span(sizeof(Header) + header.size);
  return offset;
}

// Returns the bytes that go round again.
size_t RecordRing::pop(bool second_chance) {
  const size_t offset = tail_ % capacity_;
  Header header = capacity_ - offset < sizeof(Header) ? Header{} : load_fixed<Header>(&buffer_[offset]);
  tail_ += header.size == 0 ? capacity_ - offset : span(sizeof(Header) + header.size);
  // Several are popped in a row. A wrong guess at the next one's place does no harm.
  if (const size_t next = tail_ % capacity_; tail_ < head_ && capacity_ - next >= sizeof(Header))
    slots_.expect(load_fixed<Place>(&buffer_[next]));
  auto* const found = header.size == 0 ? nullptr : slots_.find(Place{header.place});
  if (found == nullptr || found->value.offset != offset) return 0;
  header.size = static_cast<uint16_t>(found->value.bytes - sizeof(Header));
  // Most records are soon erased. Closing their gaps costs a copy, and evicting others costs a read.
  const uint64_t its_cost = cost(age_of(found->value), found->value.bytes);
  if (!second_chance || (full() && its_cost >= cutoff_) || !has_room(header.size)) {
    bytes_ -= span(found->value.bytes);
    slots_.erase(*found);
    return 0;
  }
  found->value.offset = static_cast<uint32_t>(append(header, &buffer_[offset + sizeof(Header)]));
  return header.size;
}

}  // namespace tidemark

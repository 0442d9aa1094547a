#include "store/id_window.h"

namespace tidemark {
namespace {

constexpr size_t kSlotsPerBucket = 4;  // at most; each is a miss of the processor's cache for a new id
constexpr size_t kBytesAhead = 512;    // while loading, so that those misses overlap

}  // namespace

IdWindow::IdWindow(size_t slots) : capacity_(slots) { TIDEMARK_CHECK(slots > 0 && slots >> kLinkBits == 0); }

uint32_t IdWindow::age_of_head(uint64_t bits) const {
  const uint32_t age = static_cast<uint32_t>(next_number()) - heads_[bucket(bits)];
  return age <= slots_.size() ? age : 0;
}

std::optional<IdOutcome> IdWindow::find(const CommitId& id) const {
  if (empty()) return std::nullopt;
  size_t index = slots_.size();
  for (size_t back = age_of_head(id[1]); back != 0 && back <= index; back = slots_[index].link) {
    index -= back;
    const Slot& slot = slots_[index];
    if (slot.id != id[0] || slot.kind == kGap) continue;
    auto kind = static_cast<IdOutcome::Kind>(slot.kind);
    // Release 0.3.0 sent a member of 0.2.0 such slots, with the sum left in.
    if (kind == IdOutcome::Kind::kAnyOperations && slot.operations != 0) kind = IdOutcome::Kind::kCommitted;
    return IdOutcome{kind, version_at(index), slot.operations};
  }
  return std::nullopt;
}

Version IdWindow::version_at(size_t index) const {
  Version steps = 0;
  for (; (first_number_ + index) % kMarkEvery != 0; --index) {
    steps += slots_[index].advance();
    if (index == 0) return before_oldest_ + steps;
  }
  return marks_[index / kMarkEvery] + steps;
}

void IdWindow::add(const CommitId& id, const IdOutcome& outcome, std::string* stored) {
  if ((outcome.version - newest_) >> kStepBits != 0)
    push({.id = outcome.version - newest_, .kind = kGap}, stored);
  push({id[0], outcome.operations, static_cast<uint32_t>(id[1]),
        static_cast<uint32_t>(outcome.version - newest_), static_cast<uint32_t>(outcome.kind)},
       stored);
}

void IdWindow::return_to(Version version, std::string* stored) {
  if (version != newest_) push({.id = version - newest_, .kind = kGap}, stored);
}

void IdWindow::load(Version before, Bytes stored) {
  return_to(before, nullptr);
  for (ByteReader reader(stored); !reader.done();) {
    push(reader.fixed<Slot>());
    if (reader.rest().size() < kBytesAhead + sizeof(Slot)) continue;
    __builtin_prefetch(&heads_[bucket(load_fixed<Slot>(reader.rest().data() + kBytesAhead).link)]);
  }
}

void IdWindow::read(Version before, Bytes stored,
                    const std::function<void(const CommitId&, const IdOutcome&)>& visit) {
  for (ByteReader reader(stored); !reader.done();) {
    const auto slot = reader.fixed<Slot>();
    before += slot.advance();
    if (slot.kind != kGap)
      visit({slot.id, slot.link}, {static_cast<IdOutcome::Kind>(slot.kind), before, slot.operations});
  }
}

void IdWindow::store_again(size_t slots, const std::function<void(Version, Bytes, Version)>& take) const {
  IdCursor cursor;
  begin(cursor);
  find_buckets(cursor, SIZE_MAX);
  Version highest = 0;
  for (Stored stored; !(stored = store_next(cursor, slots)).slots.empty();) {
    highest = std::max(highest, stored.highest);
    take(stored.before, stored.slots, highest);
  }
}

void IdWindow::begin(IdCursor& cursor) const {
  cursor.first = cursor.next = first_number_;
  cursor.buckets.resize(slots_.size());
}

// Only its chain still tells a slot's bucket.
bool IdWindow::find_buckets(IdCursor& cursor, size_t slots) const {
  for (size_t walked = 0; cursor.next_bucket < heads_.size() && walked < slots; ++cursor.next_bucket) {
    size_t index = slots_.size();
    for (size_t back = age_of_head(cursor.next_bucket); back != 0 && back <= index;
         back = slots_[index].link) {
      index -= back;
      ++walked;
      if (const uint64_t place = first_number_ + index - cursor.first; place < cursor.buckets.size())
        cursor.buckets[place] = static_cast<uint32_t>(cursor.next_bucket);
    }
  }
  return cursor.next_bucket == heads_.size();
}

IdWindow::Stored IdWindow::store_next(IdCursor& cursor, size_t slots) const {
  cursor.next = std::max(cursor.next, first_number_);
  const uint64_t end = std::min<uint64_t>(cursor.next + slots, cursor.first + cursor.buckets.size());
  Version version =
      cursor.next == first_number_ ? before_oldest_ : version_at(cursor.next - first_number_ - 1);
  Stored stored{.before = version, .highest = version};
  for (; cursor.next < end; ++cursor.next) {
    Slot slot = slots_[cursor.next - first_number_];
    slot.link = cursor.buckets[cursor.next - cursor.first];
    version += slot.advance();
    stored.highest = std::max(stored.highest, version);
    put_fixed(stored.slots, slot);
  }
  return stored;
}

void IdWindow::push(Slot slot, std::string* stored) {
  if (stored != nullptr) put_fixed(*stored, slot);
  if (heads_.empty()) heads_.resize(std::bit_ceil(capacity_ / kSlotsPerBucket));
  if (slots_.size() == capacity_) drop_oldest();
  if (slot.kind != kGap) {
    const uint32_t bits = slot.link;
    slot.link = age_of_head(bits);
    heads_[bucket(bits)] = static_cast<uint32_t>(next_number());
  }
  newest_ += slot.advance();
  if (next_number() % kMarkEvery == 0) marks_.push_back(newest_);
  slots_.push_back(slot);
}

// A commit was sent before the version that it made, but perhaps at the very one where it met a conflict.
void IdWindow::drop_oldest() {
  const Slot& oldest = slots_.front();
  before_oldest_ += oldest.advance();
  const bool conflict = oldest.kind == static_cast<uint32_t>(IdOutcome::Kind::kConflict);
  if (oldest.kind != kGap) dropped_before_ = std::max(dropped_before_, before_oldest_ + (conflict ? 1 : 0));
  if (first_number_++ % kMarkEvery == 0) marks_.pop_front();
  slots_.pop_front();
}

void IdWindow::clear() { *this = IdWindow(capacity_); }

}  // namespace tidemark

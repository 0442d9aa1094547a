#include "store/disk/ordered_reads.h"

#include "io/read_pace.h"
#include "store/disk/record.h"

namespace tidemark {
namespace {

// Any other read waits behind two of these.
constexpr uint64_t kBatchBytes = 64 * kBytesPerOperation;

}  // namespace

OrderedReads OrderedReads::of_patches(RecordFile& records, std::span<const uint64_t> pages) {
  std::vector<Wanted> wanted;
  // More would push each other out of the cache.
  uint64_t room = records.cache().capacity() / 2;
  for (size_t i = 0; const uint64_t where : pages) {
    if (const size_t ahead = i++ + RecordFile::kExpectedAtOnce; ahead < pages.size())
      records.cache().expect(Ref{.where = pages[ahead]}.place());
    if (const Ref ref{.where = where}; !ref.patch() || records.cache().contains(ref.place())) continue;
    const uint64_t size = records.layout().extent(where).size;
    if (size > room) break;
    room -= size;
    wanted.push_back({where, 0});
  }
  return {records, std::move(wanted), Links::kPatches};
}

void OrderedReads::ask_for_a_batch() {
  uint64_t passed = 0;
  for (uint64_t cost = 0; asked_ < round_.size() && cost < kBatchBytes; ++asked_) {
    const Extent record = records_.layout().extent(round_[asked_].where);
    cost += record.size + std::min(record.offset - std::min(record.offset, passed), kBytesPerOperation);
    passed = record.end();
    records_.ask_for(round_[asked_].where);
  }
}

bool OrderedReads::step() {
  if (read_ == round_.size() && !next_.empty()) {
    round_ = std::exchange(next_, {});
    read_ = asked_ = 0;
    ++rounds_;
    std::ranges::sort(round_, {},
                      [&](const Wanted& each) { return records_.layout().extent(each.where).offset; });
  }
  if (read_ == asked_) ask_for_a_batch();
  const size_t end = asked_;
  // The disk has that to do while these are copied.
  ask_for_a_batch();
  for (; read_ < end; ++read_) {
    const auto [where, age] = round_[read_];
    StoredRecord record{.where = where};
    if (!records_.read(record, {Access::kOnce})) continue;
    // A birth shows one change, and the cache's ages span several.
    if (!record.cached) records_.keep(where, record.bytes, RecordFile::kChangesInAge * age);
    if (!Ref{.where = where}.patch() || rounds_ == RecordFile::kLongestChain) continue;
    const Ref earlier{.where = earlier_record(record.bytes)};
    if (earlier.patch() || (links_ == Links::kAll && records_.is_worth_caching(earlier.where)))
      next_.push_back({earlier.where, age});
  }
  return read_ < round_.size() || !next_.empty();
}

}  // namespace tidemark

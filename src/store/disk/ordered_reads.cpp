#include "store/disk/ordered_reads.h"

#include "store/disk/record.h"

namespace tidemark {

bool OrderedReads::step(size_t count) {
  if (read_ == round_.size()) {
    round_ = std::exchange(next_, {});
    read_ = asked_ = 0;
    ++rounds_;
    std::ranges::sort(round_, {},
                      [&](const Wanted& each) { return records_.layout().extent(each.where).offset; });
  }
  const size_t end = std::min(round_.size(), read_ + count);
  // The disk has the next step's to do while these are copied.
  for (; asked_ < std::min(round_.size(), end + count); ++asked_) records_.ask_for(round_[asked_].where);
  for (; read_ < end; ++read_) {
    const auto [where, age] = round_[read_];
    StoredRecord record{.where = where};
    if (!records_.read(record, {Access::kOnce})) continue;
    // A birth shows one change, and the cache's ages span several.
    if (!record.cached) records_.keep(where, record.bytes, RecordFile::kChangesInAge * age);
    if (!Ref{.where = where}.patch() || rounds_ == RecordFile::kLongestChain) continue;
    if (const uint64_t earlier = earlier_record(record.bytes); records_.is_worth_caching(earlier))
      next_.push_back({earlier, age});
  }
  return read_ < round_.size() || !next_.empty();
}

}  // namespace tidemark

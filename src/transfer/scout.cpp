#include "transfer/scout.h"

namespace tidemark {
namespace {

// Enough for a disk that stalls for a tenth of a second, and few enough to stay in a small system cache. A
// batch is at least a third of that, since reads are joined only within one: journal/the-long-body.md.
constexpr uint64_t kMostPagesAhead = 3072;
constexpr uint64_t kLeastPagesAhead = kMostPagesAhead / 3 * 2;

}  // namespace

Outline outline_of(Bytes raw) try {
  ChunkParts parts = ChunkParts::split(raw);
  // The first has the root's bounds among its records.
  if (parts.header.index > 0) parts.sections[kRecords] = {};
  parts.dictionaries = parts.stored_leaves = {};
  return std::make_shared<const std::string>(parts.join());
} catch (const Error&) {
  return nullptr;
}

Scout::Scout(Draft& draft, const Ref& base, std::string saved, bool exact_base, Executor* executor)
    : draft_(draft),
      saved_(std::move(saved)),
      held_pages_(draft, base, state_.copied_trees(exact_base)),
      task_(executor, [this] { walk(); }) {}

bool Scout::reach(Bytes chunk, std::span<const Outline> coming) {
  const uint64_t index = ChunkParts::split(chunk).header.index;
  std::unique_lock lock(mutex_);
  for (; first_ < std::min(index, walked_); ++first_) outlines_.pop_front();
  if (lost_ || first_ != index) return false;
  if (outlines_.empty()) outlines_.push_back(outline_of(chunk));
  for (size_t i = outlines_.size() - 1; i < coming.size(); ++i) outlines_.push_back(coming[i]);
  // The first round only waits for a batch that has begun.
  for (bool first = true; walked_ == index && !lost_; first = false) {
    lock.unlock();
    if (!first) task_.request();
    task_.finish();
    lock.lock();
  }
  const bool reached = walked_ > index;
  lock.unlock();
  if (!coming.empty()) task_.request();
  return reached;
}

std::vector<Outline> Scout::next_batch() {
  const std::lock_guard lock(mutex_);
  const size_t walked = walked_ - first_;
  std::vector<Outline> batch;
  for (uint64_t index = 0, ahead = 0; !lost_ && index < outlines_.size() && ahead < kMostPagesAhead;
       ++index) {
    if (index == walked && ahead >= kLeastPagesAhead) break;
    if (index >= walked) batch.push_back(outlines_[index]);
    if (index > 0) ahead += describe_chunk(*outlines_[index]).pages;
  }
  return batch;
}

void Scout::walk() try {
  const std::vector<Outline> batch = next_batch();
  // For the pace that the draft gives its reads.
  draft_.build_part([&](Draft& /*part*/) {
    for (BoundsWalker& walker : walkers_) {
      for (const Outline& outline : batch) {
        for (InstructionReader reader(ChunkParts::split(*outline)); !reader.done();) {
          const Instruction instruction = reader.skim();
          if (instruction.op == Op::kPatchLeaf && walker.wanted() == 0)
            held_pages_.expect_if_stack_is_full(walker.cursor());
          if (walker.follow(instruction)) held_pages_.expect(walker.wanted(), walker.cursor());
        }
      }
      held_pages_.prefetch_expected();
    }
  });
  const std::lock_guard lock(mutex_);
  walked_ += batch.size();
} catch (const Error&) {
  const std::lock_guard lock(mutex_);
  lost_ = true;
}

}  // namespace tidemark

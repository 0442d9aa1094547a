// The leaf patches of the primary's last minutes of steps, from which blind deltas are joined. The newest are
// in memory, and the rest in temporary files if there is room. Whatever is lost of them only makes a delta
// less blind.
#pragma once

#include "fleet/source/cache_budget.h"
#include "transfer/base_range.h"
#include "transfer/leaf_changes.h"

namespace tidemark {

struct StepChanges {
  std::string block;          // as a ChangeBlock
  uint64_t spared_bytes = 0;  // of large values, which the step has as patches and a delta would have whole
};

class PatchHistory : public std::enable_shared_from_this<PatchHistory> {
 public:
  PatchHistory(const FleetContext& context, CacheBudget& budget)
      : context_(context), budget_(budget), files_(budget.open_files()) {}

  void add(Version base, Version target, StepChanges changes);
  // Drops what is too old, and files what is too much for memory.
  void tick();
  void clear();

  // Whether it has the steps of most commits from that version to the head, and edits of large values are
  // not most of those.
  [[nodiscard]] bool suits_a_delta(Version base, const Position& head) const;
  // The base of the kept step that passes over that version, or else the version itself.
  [[nodiscard]] Version step_around(Version version) const;
  // The base of the oldest kept step, or 0.
  [[nodiscard]] Version start() const;
  // The bases in that cell that can share a delta with `base` at little cost. Kept steps lead through them
  // with no gap, and have few bytes beside the later ones.
  [[nodiscard]] BaseRange bases_alike(Version base, BaseRange cell) const;
  // They do not keep their files, so a slow reader holds no room.
  [[nodiscard]] ChangeRuns runs() const;

 private:
  struct Kept {
    std::shared_ptr<const ChangeRun> run;
    Instant added;  // its last step
    uint64_t raw_bytes = 0;
    uint64_t spared_bytes = 0;
    uint64_t memory_bytes = 0;
    std::optional<StepRoom::Extent> file{};

    [[nodiscard]] bool dropped() const { return file && file->dropped(); }
  };

  // The run counts in the budget for as long as it is kept here or by a joiner.
  [[nodiscard]] std::shared_ptr<const ChangeRun> charged(ChangeRun run, uint64_t memory_bytes) const;
  void for_each_kept(const auto& visit) const;
  void merge_steps();
  void store(MergedChanges merged);
  // Puts that run in the place of the steps that were being merged.
  void end_merging(ChangeRun run, uint64_t memory_bytes, std::optional<StepRoom::Extent> file);

  const FleetContext& context_;
  const CacheBudget& budget_;
  StepRoom& files_;
  std::deque<Kept> merged_;
  std::vector<Kept> merging_;
  std::deque<Kept> steps_;
  uint64_t merged_memory_ = 0;
  uint64_t step_memory_ = 0;
  bool busy_ = false;
};

}  // namespace tidemark

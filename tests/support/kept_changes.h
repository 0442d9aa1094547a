// What a primary keeps of its steps for blind deltas, all in memory.
#pragma once

#include "transfer/base_range.h"
#include "transfer/encoder.h"

namespace tidemark {

class KeptChanges {
 public:
  // Returns the step's chunks.
  std::vector<Chunk> add_step(const SnapshotPtr& base, const SnapshotPtr& target, ChunkLimits limits = {}) {
    std::vector<Chunk> chunks;
    std::string changes;
    Encoder encoder(target, base, limits);
    for (encoder.make_leaf_patches(); !encoder.done();)
      changes += chunks.emplace_back(encoder.next()).leaf_changes;
    runs.push_back(std::make_shared<ChangeRun>(
        ChangeRun::of_step(base->version(), target->version(), std::make_shared<std::string>(changes))));
    ++unmerged_;
    return chunks;
  }

  // The steps since the last call become one run, and its packed blocks a file.
  void merge(size_t block_bytes) {
    if (unmerged_ == 0) return;
    const auto first = runs.end() - std::exchange(unmerged_, 0);
    auto [run, packed] = merge_changes({first, runs.end()}, block_bytes);
    files.push_back(std::make_shared<std::vector<std::string>>(std::move(packed)));
    run.read = [file = files.back()](size_t index) { return unpack_changes(file->at(index)); };
    runs.erase(first, runs.end());
    runs.push_back(std::make_shared<ChangeRun>(std::move(run)));
  }

  [[nodiscard]] Encoder blind_delta(const SnapshotPtr& target, BaseRange bases,
                                    ChunkLimits limits = {}) const {
    Encoder encoder(target, Floors(bases.first), limits);
    encoder.join_patches(runs, bases.last);
    return encoder;
  }

  ChangeRuns runs;
  std::vector<std::shared_ptr<std::vector<std::string>>> files;

 private:
  ptrdiff_t unmerged_ = 0;
};

}  // namespace tidemark

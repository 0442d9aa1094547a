#include "fleet/source/patch_history.h"

#include <numeric>

#include "replica/version_gaps.h"

namespace tidemark {
namespace {

// A joiner holds two blocks of each run, so these bound its memory at about 30 MB.
constexpr uint64_t kBlocksPerRun = 256;
constexpr size_t kMostRuns = 256;
constexpr uint64_t kBookkeepingPerStep = 256;

// `fetch` gives the bytes of a run from an offset on. `ends` are those of its blocks.
auto block_reader(auto fetch, std::vector<uint64_t> ends) {
  return [fetch = std::move(fetch), ends = std::move(ends)](size_t index) {
    const uint64_t start = index == 0 ? 0 : ends.at(index - 1);
    return unpack_changes(fetch(start, ends.at(index) - start));
  };
}

}  // namespace

std::shared_ptr<const ChangeRun> PatchHistory::charged(ChangeRun run, uint64_t memory_bytes) const {
  struct Charged {
    Charged(ChangeRun kept, const Account& account, uint64_t bytes)
        : run(std::move(kept)), charge(account, bytes) {}
    const ChangeRun run;
    const Charge charge;
  };
  for (const auto& start : run.starts) memory_bytes += sizeof start + start.low.size();
  memory_bytes += run.steps.size() * sizeof(ChangeRun::Step);
  const auto both = std::make_shared<Charged>(std::move(run), budget_.patches, memory_bytes);
  return {both, &both->run};
}

void PatchHistory::add(Version base, Version target, StepChanges changes) {
  const uint64_t bytes = changes.block.size();
  const auto block = std::make_shared<const std::string>(std::move(changes.block));
  const uint64_t memory_bytes = block->capacity() + kBookkeepingPerStep;
  steps_.push_back({charged(ChangeRun::of_step(base, target, block), memory_bytes), context_.now(), bytes,
                    changes.spared_bytes, memory_bytes});
  step_memory_ += memory_bytes;
  tick();
}

void PatchHistory::tick() {
  const FleetTuning& tuning = context_.tuning;
  const auto trim = [&](std::deque<Kept>& all, uint64_t& memory, const auto& are_too_many) {
    for (; !all.empty() && (context_.now() - all.front().added > tuning.patch_keep || all.front().dropped() ||
                            are_too_many());
         all.pop_front())
      memory -= all.front().memory_bytes;
  };
  if (!busy_ && step_memory_ >= tuning.ring_bytes) merge_steps();
  // The disk may hang.
  trim(steps_, step_memory_, [&] { return step_memory_ > 2 * tuning.ring_bytes; });
  trim(merged_, merged_memory_, [&] {
    return merged_.size() > kMostRuns ||
           (merged_memory_ > tuning.ring_bytes && budget_.patches.bytes() > budget_.memory_for_patches());
  });
}

void PatchHistory::clear() {
  merged_.clear();
  merging_.clear();
  steps_.clear();
  merged_memory_ = step_memory_ = 0;
}

void PatchHistory::merge_steps() {
  merging_.assign(steps_.begin(), steps_.end());
  steps_.clear();
  busy_ = true;
  // So that the next tick finds the room.
  files_.admits(step_memory_);
  step_memory_ = 0;
  ChangeRuns steps;
  for (const Kept& step : merging_) steps.push_back(step.run);
  context_.offload(
      context_.workers,
      [steps = std::move(steps), block_bytes = context_.tuning.ring_bytes / kBlocksPerRun] {
        return merge_changes(steps, block_bytes);
      },
      [weak = weak_from_this()](std::expected<MergedChanges, Error> merged) {
        const auto self = weak.lock();
        if (!self) return;
        if (!merged) self->merging_.clear();
        self->store(std::move(merged).value_or(MergedChanges()));
      });
}

void PatchHistory::store(MergedChanges merged) {
  const auto bytes = std::make_shared<std::string>();
  std::vector<uint64_t> ends;
  for (const std::string& block : merged.packed) ends.push_back(bytes->append(block).size());
  bytes->shrink_to_fit();
  auto stored = [weak = weak_from_this(), run = std::move(merged.run), ends = std::move(ends),
                 bytes](std::optional<StepRoom::Extent> extent) mutable {
    const auto self = weak.lock();
    if (!self) return;
    if (!extent || extent->dropped()) {
      const auto in_memory = [bytes](uint64_t start, size_t size) {
        return Bytes(*bytes).substr(start, size);
      };
      run.read = block_reader(in_memory, std::move(ends));
      return self->end_merging(std::move(run), bytes->size(), std::nullopt);
    }
    const auto in_file = [held = std::weak_ptr(extent->segment->file), offset = extent->offset](
                             uint64_t start, size_t size) {
      const auto file = held.lock();
      if (!file) fail(Code::kIo, "kept leaf patches have given up their room");
      return file->read(offset + start, size);
    };
    run.read = block_reader(in_file, std::move(ends));
    self->end_merging(std::move(run), 0, std::move(extent));
  };
  if (merging_.empty() || !files_.admits(bytes->size())) return stored(std::nullopt);
  files_.write_bytes(*bytes, std::move(stored));
}

void PatchHistory::end_merging(ChangeRun run, uint64_t memory_bytes, std::optional<StepRoom::Extent> file) {
  busy_ = false;
  if (merging_.empty()) return;
  Kept& kept = merged_.emplace_back(Kept{.run = charged(std::move(run), memory_bytes),
                                         .added = merging_.back().added,
                                         .memory_bytes = memory_bytes,
                                         .file = std::move(file)});
  for (const Kept& step : std::exchange(merging_, {})) {
    kept.raw_bytes += step.raw_bytes;
    kept.spared_bytes += step.spared_bytes;
  }
  merged_memory_ += memory_bytes;
}

void PatchHistory::for_each_kept(const auto& visit) const {
  for (const Kept& kept : merged_) {
    if (!kept.dropped()) visit(kept);
  }
  std::ranges::for_each(merging_, visit);
  std::ranges::for_each(steps_, visit);
}

ChangeRuns PatchHistory::runs() const {
  ChangeRuns runs;
  for_each_kept([&](const Kept& kept) { runs.push_back(kept.run); });
  return runs;
}

bool PatchHistory::suits_a_delta(Version base, const Position& head) const {
  const auto commits_after_base = [&](Version from, Version to) {
    return to > base ? commits_between(*head.lineage, std::max(from, base), to) : 0;
  };
  uint64_t commits = 0;
  uint64_t raw_bytes = 0;
  uint64_t spared_bytes = 0;
  for_each_kept([&](const Kept& kept) {
    if (kept.run->steps.back().target <= base) return;
    for (const auto& [from, to] : kept.run->steps) commits += commits_after_base(from, to);
    raw_bytes += kept.raw_bytes;
    spared_bytes += kept.spared_bytes;
  });
  return 2 * commits > commits_after_base(base, head.version()) && spared_bytes < raw_bytes;
}

Version PatchHistory::start() const {
  Version start = 0;
  for_each_kept([&](const Kept& kept) {
    if (const Version base = kept.run->steps.front().base; start == 0 || base < start) start = base;
  });
  return start;
}

// Numbers of versions say nothing of bytes. A gap may hide an import, and so may a few steps.
BaseRange PatchHistory::bases_alike(Version base, BaseRange cell) const {
  struct Sized : ChangeRun::Step {
    uint64_t bytes = 0;
  };
  std::vector<Sized> steps;
  for_each_kept([&](const Kept& kept) {
    for (const ChangeRun::Step& step : kept.run->steps)
      steps.push_back({step, (kept.raw_bytes + kept.spared_bytes) / kept.run->steps.size()});
  });
  std::ranges::sort(steps, {}, &Sized::base);
  const BaseRange alone{base, base};
  auto first = std::ranges::lower_bound(steps, base, {}, &Sized::base);
  if (first == steps.end() || first->base != base) return alone;
  auto last = first;
  while (first != steps.begin() && first->base > cell.first && std::prev(first)->target == first->base)
    --first;
  while (std::next(last) != steps.end() && last->target <= cell.last && std::next(last)->base == last->target)
    ++last;
  const auto bytes = [](auto from, auto to) {
    return std::accumulate(from, to, uint64_t{0},
                           [](uint64_t sum, const Sized& step) { return sum + step.bytes; });
  };
  if (2 * bytes(first, last) > bytes(last, steps.end())) return alone;
  return {first->base, std::min(cell.last, last->target - 1)};
}

Version PatchHistory::step_around(Version version) const {
  for_each_kept([&](const Kept& kept) {
    const auto step = std::ranges::upper_bound(kept.run->steps, version, {}, &ChangeRun::Step::target);
    if (step != kept.run->steps.end()) version = std::min(version, step->base);
  });
  return version;
}

}  // namespace tidemark

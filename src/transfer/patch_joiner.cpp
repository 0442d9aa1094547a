#include "transfer/patch_joiner.h"

#include "base/byte_patch.h"

namespace tidemark {

PatchJoiner::PatchJoiner(const ChangeRuns& runs, BaseRange bases, Geometry geometry)
    : bases_(bases), most_bytes_(most_joined_bytes(geometry)) {
  for (const auto& run : runs) {
    const auto first = std::ranges::lower_bound(run->steps, bases.first, {}, &ChangeRun::Step::base);
    if (first == run->steps.end()) continue;
    first_step_ = std::min(first_step_, first->base);
    targets_.push_back(run->steps.back().target);
    runs_.push_back({run});
  }
}

JoinedPatch PatchJoiner::join(LeafName leaf) {
  std::vector<JoinedPatch::Link> links;
  size_t earlier_bytes = 0;  // of all links but the last
  for (unsigned count = 0; leaf.birth > bases_.first; ++count) {
    const LeafChange* change = find(leaf);
    if (change == nullptr) return {};
    if (change->patch.empty() || count == kMostPatchesJoined) return {JoinedPatch::Kind::kTooMuchChanged};
    if (count > 0 && leaf.birth > bases_.last) {
      links.back().patch = join_byte_patches(change->patch, links.back().patch);
    } else {
      earlier_bytes += count > 0 ? links.back().patch.size() : 0;
      links.push_back({leaf.birth, std::string(change->patch), {}, count == 0 || links.back().same_high});
    }
    JoinedPatch::Link& link = links.back();
    if (earlier_bytes + link.patch.size() > most_bytes_) return {JoinedPatch::Kind::kTooMuchChanged};
    link.same_high &= change->same_high;
    leaf = {link.source_low.assign(change->source.low), change->source.birth};
  }
  return {JoinedPatch::Kind::kPatch, std::move(links)};
}

const LeafChange* PatchJoiner::find(LeafName leaf) {
  const auto index = static_cast<size_t>(std::ranges::lower_bound(targets_, leaf.birth) - targets_.begin());
  if (leaf.birth <= first_step_ || index == runs_.size() || runs_[index].lost) return nullptr;
  try {
    const std::vector<LeafChange>& changes = block_for(runs_[index], leaf).changes;
    const auto found = std::ranges::lower_bound(changes, leaf, std::less(), &LeafChange::leaf);
    return found != changes.end() && found->leaf == leaf ? &*found : nullptr;
  } catch (const Error&) {
    runs_[index].lost = true;
    return nullptr;
  }
}

const PatchJoiner::Block& PatchJoiner::block_for(Run& run, LeafName leaf) {
  auto& [newer, older] = run.blocks;
  const auto& starts = run.kept->starts;
  const auto name_of = [](const ChangeRun::Start& start) { return LeafName{start.low, start.birth}; };
  const auto holds_it = [&](const Block& block) {
    return block.index != SIZE_MAX && (block.index == 0 || !(leaf < name_of(starts[block.index - 1]))) &&
           (block.index == starts.size() || leaf < name_of(starts[block.index]));
  };
  if (holds_it(newer)) return newer;
  std::swap(newer, older);
  if (holds_it(newer)) return newer;
  newer.index = std::ranges::upper_bound(starts, leaf, std::less(), name_of) - starts.begin();
  newer.changes.clear();
  newer.bytes = run.kept->read(newer.index);
  read_changes(*newer.bytes, newer.changes);
  return newer;
}

void PatchJoiner::rest() {
  for (Run& run : runs_) run.blocks = {};
}

uint64_t PatchJoiner::memory_bytes() const {
  uint64_t bytes = 0;
  for (const Run& run : runs_) {
    for (const Block& block : run.blocks) {
      // A step's block is shared with its run.
      if (block.bytes.use_count() == 1) bytes += block.bytes->capacity();
      bytes += block.changes.capacity() * sizeof(LeafChange);
    }
  }
  return bytes;
}

}  // namespace tidemark

#include "sim/cluster/auditor.h"

#include "replica/stored_history.h"

namespace tidemark::sim {

void Auditor::shown(const std::string& node, const Label& label, std::optional<StateId> state) {
  if (passed_over_.contains(label.version)) {
    const std::optional<Label>& last = nodes_[node].last;
    expect(!last || last->version <= branches_.rbegin()->first,
           "P1: {} gave up commits for the jump to {}, which no commit followed", node, label.version);
    return;
  }
  // A replaced primary can skip beyond its successor's jump. That version still ends its own branch.
  if (const auto stored = state ? StoredHistory::of(label) : std::nullopt) {
    const auto own = branches_.find(stored->lineage->latest_jump());
    if (own != branches_.end() && std::next(own) != branches_.upper_bound(label.version) &&
        state == own->second.state)
      states_.emplace(label.version, own->second.state);
  }
  if (state) found(label.version, *state);
  Reader& reader = nodes_[node];
  expect(label.version >= reader.at_least, "P6: {} answers at version {} before catching up to {}", node,
         label.version, reader.at_least);
  const bool may_go_back =
      reader.last && reader.last->restore_id != label.restore_id && check_restore(node, reader, label);
  if (reader.last && !may_go_back) {
    expect(label.version >= reader.last->version, "P3: {} went back from version {} to {}, unreported", node,
           reader.last->version, label.version);
    expect(!state || !reader.state || history_.leads_to(*reader.state, *state),
           "P3: {} changed history between versions {} and {}, unreported", node, reader.last->version,
           label.version);
  }
  reader.last = label;
  reader.state = state;
  reader.at_least = 0;
  reader.restore_ids.insert(label.restore_id);
}

bool Auditor::check_restore(const std::string& node, Reader& reader, const Label& label) const {
  // An id that it took for a reboot or a restore can be below one that the primary has noted.
  const bool passes_forgotten =
      reader.last->restore_id < reader.forgotten_id && reader.forgotten_id < label.restore_id;
  const bool restored = std::exchange(reader.may_restore, false) || passes_forgotten || has_jumped();
  expect(restored || reader.losses_of_time-- > 0, "P3: {} reports a restore that nobody made", node);
  expect(!reader.restore_ids.contains(label.restore_id), "P3: {} has the restore id {} a second time", node,
         label.restore_id);
  return restored;
}

void Auditor::found(Version version, StateId state) {
  if (passed_over_.contains(version)) return;
  const auto [known, is_new] = states_.emplace(version, state);
  expect(known->second == state, "P2: version {} names both commit {} and commit {}", version, known->second,
         state);
  if (!is_new) return;
  Branch& branch = std::prev(branches_.upper_bound(version))->second;
  if (const auto from = std::exchange(branch.made_from, {})) {
    found(*from, state);
    branch.state = state;
  }
  const bool newer = version >= branch.version;
  if (newer && branch.ends_in_old_content && history_.leads_to(state, branch.state)) return;
  expect(newer ? history_.leads_to(branch.state, state) : history_.leads_to(state, branch.state),
         "P1: version {} (commit {}) and version {} (commit {}) are not on one history", version, state,
         branch.version, branch.state);
  if (!newer) return;
  for (StateId each = state; each != branch.state; each = history_[each].parent) {
    expect(!refused_.contains(each), "P2: version {} holds commit {}, which was refused", version, each);
  }
  branch.version = version;
  branch.state = state;
}

void Auditor::found_root(Version version, const Digest& root) {
  expect(roots_.emplace(version, root).first->second == root, "P2: version {} has two root hashes", version);
}

void Auditor::acknowledged(Version version, StateId state) {
  expect(!history_[state].conflicts, "commit {} got past a condition that fails", state);
  found(version, state);
  acknowledged_ = std::max(acknowledged_, version);
}

void Auditor::refused(StateId state) {
  expect(!keeps(state), "commit {} was refused, and is part of the history", state);
  refused_.insert(state);
}

void Auditor::primary_serves(Version version, bool first) const {
  const Version needed = first ? branches_.rbegin()->second.version : acknowledged_;
  expect(version >= needed, "P1: the primary is at version {}, and {} was acknowledged or shown", version,
         needed);
}

void Auditor::history_jumped(std::optional<Version> from, const Position& jump, Version knew,
                             uint64_t clock) {
  const Version version = jump.version();
  if (const Version highest = states_.empty() ? 0 : states_.rbegin()->first; version <= highest) {
    expect(version > knew && version >= clock, "the jump to {} is not ahead of what it knew", version);
    expect(highest > clock, "the jump to {} is not ahead of all versions", version);
    throw JumpedBelowUnheard(
        fmt::format("the jump to {} is below {}, of which it had not heard", version, highest));
  }
  may_have_a_rival_ = false;
  for (const auto& [first, branch] : branches_) {
    if (first > version) passed_over_.insert(first);
    may_have_a_rival_ |= first != 0 && !branch.made_from && jump.lineage->point_at(first).none();
  }
  branches_.erase(branches_.upper_bound(version), branches_.end());
  branches_[version] = {version, 0, from};
}

void Auditor::history_rolled_back(Version version) {
  states_.erase(states_.upper_bound(version), states_.end());
  roots_.erase(roots_.upper_bound(version), roots_.end());
  branches_.rbegin()->second = {version, states_.at(version)};
  acknowledged_ = version;
}

}  // namespace tidemark::sim

// Checks what clients are told against the promises. Every call throws Violation if one is broken.
#pragma once

#include <set>

#include "history/position.h"
#include "sim/model/history.h"

namespace tidemark::sim {

// The known issue version-given-twice. No version names one state from there on, so the run must end.
class JumpedBelowUnheard : public Violation {
 public:
  using Violation::Violation;
};

class Auditor {
 public:
  explicit Auditor(const History& history) : history_(history) {}

  // A node answers reads at this label. `state` is what its content was found to be, if it could be read.
  void shown(const std::string& node, const Label& label, std::optional<StateId> state);
  // Some read, perhaps at an old version, found this content.
  void found(Version version, StateId state);
  void found_root(Version version, const Digest& root);
  void acknowledged(Version version, StateId state);
  // The commit failed with an error that says nothing of it happened.
  void refused(StateId state);
  // The primary answers reads at this version. `first` says that it has only just started.
  void primary_serves(Version version, bool first) const;

  // What operators did.

  // A restore or promotion made `jump` out of the content of `from`. `knew` is the highest version that the
  // command could know of, and `clock` what its machine's clock read as it began.
  void history_jumped(std::optional<Version> from, const Position& jump, Version knew, uint64_t clock);
  // The primary's whole machine went back to this version, so later numbers will be used again.
  void history_rolled_back(Version version);
  // After a rotation a primary starts with an empty commit. If it was rolled back with its witness, that
  // gives old content a new version. A restore must follow before any other commit.
  void rotated_primary_rolled_back() {
    for (auto& [first, branch] : branches_) branch.ends_in_old_content = true;  // the copy can predate a jump
  }
  // The primary may take commits back from a follower, which has no ids.
  void log_harmed() { log_harmed_ = true; }
  void node_restored(const std::string& node) {
    nodes_[node].may_restore = true;
    nodes_[node].at_least = 0;
  }
  // A follower that then serves before it has caught up cannot rule out a rollback.
  void follower_rebooted(const std::string& node) { nodes_[node].may_restore = true; }
  // Nor can one whose clock stood still. A freeze excuses one id, once all total over `least`.
  void follower_froze(const std::string& node, Duration span, Duration least) {
    Reader& reader = nodes_[node];
    reader.stopped += span;
    if (reader.stopped > least) ++reader.losses_of_time;
  }
  // With its witness, so it may catch up under a restore id that it had then.
  void follower_rolled_back(const std::string& node) {
    node_restored(node);
    Reader& reader = nodes_[node];
    for (const uint64_t id : std::exchange(reader.restore_ids, {}))
      reader.forgotten_id = std::max(reader.forgotten_id, id);
  }
  // The node cannot know what it showed before, and must next show at least this version.
  void forget(const std::string& node, Version at_least) { nodes_[node] = {.at_least = at_least}; }

  void forget_floor(const std::string& node) { nodes_[node].at_least = 0; }

  [[nodiscard]] Version newest_acknowledged() const { return acknowledged_; }
  [[nodiscard]] std::optional<StateId> state_at(Version version) const {
    return states_.contains(version) ? std::optional(states_.at(version)) : std::nullopt;
  }
  [[nodiscard]] bool has_jumped() const { return branches_.size() > 1; }
  // Whether the newest history lacks a jump that a node has shown, and so may not have heard of it.
  [[nodiscard]] bool may_have_a_rival() const { return may_have_a_rival_; }
  [[nodiscard]] bool may_lack_ids() const { return has_jumped() || log_harmed_; }
  // Of the newest history: whether it is past this commit.
  [[nodiscard]] bool keeps(StateId state) const {
    return history_.leads_to(state, branches_.rbegin()->second.state);
  }

 private:
  // The versions from one jump up to the next, and the newest of them that anyone has seen.
  struct Branch {
    Version version = 0;
    StateId state = 0;
    std::optional<Version> made_from;  // until its content is first seen
    bool ends_in_old_content = false;
  };
  struct Reader {
    std::optional<Label> last;
    std::optional<StateId> state;
    std::set<uint64_t> restore_ids;
    uint64_t forgotten_id = 0;  // the highest that it had before a rollback
    bool may_restore = false;
    Duration stopped{};
    int64_t losses_of_time = 0;
    Version at_least = 0;
  };

  // Returns false if the new id is only for lost time, which rolls nothing back.
  bool check_restore(const std::string& node, Reader& reader, const Label& label) const;

  const History& history_;
  std::map<Version, Branch> branches_{{0, {}}};
  std::map<Version, StateId> states_;
  std::map<Version, Digest> roots_;
  std::set<StateId> refused_;
  std::map<std::string, Reader> nodes_;
  Version acknowledged_ = 0;
  std::set<Version> passed_over_;  // jumps that no node had shown when a later one went lower
  bool may_have_a_rival_ = false;
  bool log_harmed_ = false;
};

}  // namespace tidemark::sim

#include "node/succession.h"

#include <spdlog/spdlog.h>

#include <atomic>

#include "fleet/uplink/peer_catch_up.h"
#include "fleet/uplink/survey.h"
#include "group/leave.h"
#include "group/member_files.h"
#include "node/replica_node.h"
#include "node/running_members.h"
#include "replica/saved_keys.h"
#include "replica/saved_slices.h"

namespace tidemark {
namespace {

// A fetch can take long, so the fleet is asked again after it. Beside a running primary that would never end.
constexpr int kMostFetches = 3;

class Succession {
 public:
  Succession(const FleetAccess& fleet, const NodeOptions& node, const PrimaryKey& key,
             const SuccessionOptions& options)
      : fleet_(fleet),
        node_(node),
        key_(require_current_key(fleet.environment.disk, replica_options(node), key)),
        options_(options) {
    if (!key_.list()) return;
    saved_keys().add(key_.list());
    fleet_.network.use_token(key_.own_token());
  }

  Succeeded promote() {
    const auto inspect = [&] { return plan_promotion(fleet_.environment, replica_, key_.database_key()); };
    const Approval approval = approve(inspect(), inspect);
    keep_list();
    return announce(promote_directory(fleet_.environment, replica_, key_, approval), "promotion");
  }

  Succeeded restore() {
    const bool member = options_.abandon && is_member();
    RestoreChecks checks{.abandon = options_.abandon, .accept_damaged_pages = options_.accept_damage};
    // Only a plan that is approved beforehand can fetch. A backup has none, nor has a member's second try.
    std::optional<Approval> approval;
    checks.approve = [&](const JumpPlan& plan) { return approval ? *approval : approve(plan); };
    if (!options_.backup && member) {
      const auto inspect = [&] { return group::inspect_survivor(fleet_.environment, replica_); };
      if (const auto plan = inspect()) approval = approve(*plan, [&] { return inspect().value_or(*plan); });
    } else if (!options_.backup) {
      const bool verify = !std::exchange(checks.accept_damaged_pages, true);
      approval =
          approve(plan_restore(fleet_.environment, replica_, options_.abandon, verify, options_.verified),
                  [&] { return plan_restore(fleet_.environment, replica_, options_.abandon); });
    }
    const auto restore = member ? group::restore_member : restore_directory;
    const Restored restored =
        restore(fleet_.environment, replica_, options_.backup, options_.verified, checks);
    // Beside a running primary this may be a trial, which must not depose it.
    const bool alone = std::ranges::all_of(findings_.nodes, &std::string::empty, &SurveyedNode::primary);
    return restored.jump && alone && !findings_.nodes.empty() ? announce(restored, "restore")
                                                              : result(restored);
  }

 private:
  [[nodiscard]] SavedKeys saved_keys() const {
    return {fleet_.environment.disk, replica_options(node_), key_.database_key()};
  }

  Succeeded announce(const Restored& jumped, std::string_view what) {
    Succeeded done = result(jumped);
    Findings told = ask_again(jumped.jump);
    if (const std::string untold = told.names_of_unheard(); !untold.empty())
      spdlog::warn("{} may not know of the {}, so start this node soon", untold, what);
    // One that has only called now is no longer unheard.
    findings_.add(std::move(told));
    done.unheard = findings_.names_of_unheard();
    return done;
  }

  // `inspect` reads the directory again after a fetch.
  Approval approve(JumpPlan plan, const std::function<JumpPlan()>& inspect = {}) {
    plan_ = std::move(plan);
    if (!options_.listen.empty()) plan_.known.listen = options_.listen;
    began_at_ = plan_.kept.version;
    std::set<Sought> named;
    for (const std::string& address : options_.peers) named.insert({.address = address});
    const SavedSlices saved_slices(disk_, replica_, saved_keys().ring());
    findings_.slices = saved_slices.read().catalog;
    findings_ = ask({.plan = plan_, .sought = named, .seeks_listed = true, .patience = fleet_.patience});

    for (int fetches = 0; fetches < kMostFetches; ++fetches) {
      const std::vector<SurveyedNode> sources = findings_.sources(plan_);
      if (sources.empty()) break;
      JumpPlan hoped = plan_;
      hoped.kept = Kept::all_of(sources.back().position.value_or(Position()));
      refuse_if_forbidden(hoped);
      fetch(sources);
      const Kept before = std::exchange(plan_.kept, inspect().kept);
      if (plan_.kept.version == before.version) break;
      findings_.add(ask_again());
    }
    refuse_if_forbidden(plan_);
    for (const SurveyedNode& node : findings_.nodes) {
      if (node.position) findings_.slices.learn_from(*node.position, findings_.revoked);
    }
    saved_slices.add(findings_.slices);
    // Nothing proves the list current: another machine may have been the primary since, and a node that
    // answers may have been away, or be the very thief.
    return {findings_.highest_signed(), findings_.revoked, /*hold_tokens=*/true,
            findings_.jumps_besides(plan_.own_try)};
  }

  void refuse_if_forbidden(const JumpPlan& plan) const {
    if (const std::string words = objection(plan, findings_); !words.empty() && !options_.abandon)
      fail(Code::kConflict, "commits after version {} may be lost: {}", plan.kept.version, words);
  }

  [[nodiscard]] Findings ask(Survey::Errand errand) const {
    errand.slices = findings_.slices;
    Findings findings;
    std::atomic<bool> finished = false;
    // It must stop first, and outlive the survey's links.
    struct Running {
      ~Running() { loop->stop(); }
      std::unique_ptr<Executor> loop;
      std::optional<KeyedNetwork> network;
      std::optional<Survey> survey;
    } running{fleet_.scheduler.make_executor("fleet", 1)};
    KeyRing keys = errand.plan.keys;
    running.network.emplace(fleet_.network, fleet_.environment.clock, keys, [&](const KeyListPtr& list) {
      keys.adopt(list);
      finished = true;
    });
    running.survey.emplace(fleet_.environment, *running.network, *running.loop, std::move(errand),
                           [&](Findings found) {
                             findings = std::move(found);
                             finished = true;
                           });
    fleet_.wait_until([&] { return finished.load(); });
    running.loop->stop();
    if (keys.current() == key_.public_key()) return findings;
    saved_keys().add(keys.list());
    fail(Code::kInvalid, "a node has heard that this primary.key was retired; {}", kRetiredKeyRemedy);
  }

  // Briefly, and only those that have answered.
  [[nodiscard]] Findings ask_again(std::optional<Position> jump = {}) const {
    Survey::Errand errand{.plan = plan_,
                          .jump = std::move(jump),
                          .patience = std::min(fleet_.patience, 2 * Survey::kTimeToCall)};
    errand.plan.known.list = findings_.list;
    errand.plan.revoked = findings_.revoked;
    for (const SurveyedNode& node : findings_.nodes) {
      if (node.id != 0 || !node.address.empty()) errand.sought.insert(node);
    }
    return ask(std::move(errand));
  }

  void fetch(const std::vector<SurveyedNode>& sources) const {
    FollowerNodeOptions follower{node_};
    follower.token = key_.own_token().text();
    if (is_member()) group::MemberFiles::note_refilling(disk_, node_.directory);
    // It fetches as a follower, and a primary that is refused after all must keep its own witness.
    const bool was_primary = plan_.fetching == Fetching::kOwnHistory;
    if (was_primary) {
      follower.state_directory /=
          fmt::format("restoring-{:x}", crc32c(disk_.canonical(node_.directory).string()));
      remove_folder(follower.state_directory);  // of an interrupted try
    }
    if (const auto& best = sources.back().position;
        !plan_.last_kept().none() && best && best->includes(plan_.last_kept()))
      sign_directory(fleet_.environment, replica_, key_);

    std::atomic<bool> finished = false;
    auto node =
        catch_up_from_peers(fleet_.environment, fleet_.scheduler, fleet_.network, follower,
                            {sources, plan_.known.listen, std::max(fleet_.patience, Survey::kTimeToCall)},
                            [&] { finished = true; });
    fleet_.wait_until([&] {
      if (options_.fetched) options_.fetched(fleet_.network.wire_bytes().received);
      return finished.load();
    });
    const bool full = node->status(false).state == NodeState::kNoSpace;
    node.reset();
    if (was_primary) remove_folder(follower.state_directory);
    // Only a promotion has a word for abandoning what it could fetch.
    if (full && (was_primary || !options_.abandon)) {
      fail(Code::kNoSpace,
           "{} has no room to catch up with the fleet, so no commit was abandoned. Free some, and try again",
           node_.directory.string());
    }
  }

  void remove_folder(const Path& folder) const {
    if (!disk_.exists(folder)) return;
    for (const std::string& name : disk_.list(folder)) disk_.remove(folder / name);
    disk_.remove(folder);
  }

  // The new primary must know of the followers that joined after this node last heard.
  void keep_list() const {
    KnownFleet known = read_known_fleet(disk_, node_.directory);
    if (std::exchange(known.list, findings_.list) != findings_.list)
      write_known_fleet(disk_, node_.directory, known);
  }

  [[nodiscard]] Succeeded result(const Restored& restored) const {
    return {restored,
            plan_.kept.version != began_at_,
            objection(plan_, findings_),
            findings_.names_of_unheard(),
            findings_.nodes.empty(),
            brings_back_after(plan_, findings_)};
  }

  [[nodiscard]] bool is_member() const { return disk_.exists(node_.directory / kMemberFile); }

  const FleetAccess& fleet_;
  const NodeOptions& node_;
  const PrimaryKey key_;
  const SuccessionOptions& options_;
  Disk& disk_ = fleet_.environment.disk;
  const ReplicaOptions replica_ = replica_options(node_);
  JumpPlan plan_;
  Version began_at_ = 0;
  Findings findings_;
};

}  // namespace

Succeeded promote(const FleetAccess& fleet, const NodeOptions& node, const PrimaryKey& key,
                  const SuccessionOptions& options) {
  return Succession(fleet, node, key, options).promote();
}

Succeeded restore_primary(const FleetAccess& fleet, const NodeOptions& node, const PrimaryKey& key,
                          const SuccessionOptions& options) {
  if (options.abandon) refuse_while_members_run(fleet, replica_options(node), options.peers);
  return Succession(fleet, node, key, options).restore();
}

}  // namespace tidemark

#include "node/succession.h"

#include <spdlog/spdlog.h>

#include <atomic>

#include "fleet/uplink/announcement.h"
#include "fleet/uplink/survey.h"
#include "group/leave.h"
#include "group/member_files.h"
#include "node/replica_node.h"
#include "replica/saved_revocations.h"

namespace tidemark {
namespace {

// Runs a `Work`, made with the loop and then `arguments`, until `finished`.
template <class Work, class... Arguments>
void run_on_a_loop(const FleetAccess& fleet, const std::atomic<bool>& finished, Arguments&&... arguments) {
  struct Running {
    explicit Running(Scheduler& scheduler) : loop(scheduler.make_executor("fleet", 1)) {}
    Running(const Running&) = delete;
    ~Running() { loop->stop(); }

    std::unique_ptr<Executor> loop;
    std::optional<Work> work;
  } running(fleet.scheduler);
  running.work.emplace(fleet.environment, fleet.network, *running.loop,
                       std::forward<Arguments>(arguments)...);
  fleet.wait_until([&] { return finished.load(); });
}

// Returns the error to refuse with, if it ended on a full disk.
std::optional<Error> catch_up(const FleetAccess& fleet, const FollowerNodeOptions& options, Findings findings,
                              const std::function<void(const TransferProgress&)>& progress) {
  std::atomic<bool> finished = false;
  const auto node = catch_up_from_peers(fleet.environment, fleet.scheduler, fleet.network, options,
                                        std::move(findings), fleet.patience, [&] { finished = true; });
  fleet.wait_until([&] {
    if (progress) progress(node->status(false).transfer);
    return finished.load();
  });
  if (node->status(false).state != NodeState::kNoSpace) return std::nullopt;
  return Error(
      Code::kNoSpace,
      fmt::format(
          "{} has no room to catch up with the fleet, so no commit was abandoned. Free some, and try again",
          options.directory.string()));
}

// The new primary must know what happened in the fleet after this node last heard.
void remember(Disk& disk, const ReplicaOptions& options, const JumpPlan& plan, const Findings& findings) {
  SavedRevocations(disk, options, plan.key).add(findings.revoked);
  KnownFleet known = plan.known;
  known.list = findings.list;
  known.outlived_primary = findings.list_is_last;
  if (known != plan.known) write_known_fleet(disk, options.directory, known);
}

// A relay names only the followers that say they have heard. Those of older releases cannot, and get the
// limit on silence to hear it.
void ask_relays_who_was_told(const FleetAccess& fleet, const JumpPlan& plan, Announcement::Outcome& outcome) {
  Clock& clock = fleet.environment.clock;
  const Instant settled = clock.now() + FleetTuning().silence_limit;
  fleet.wait_until([&] { return clock.now() >= settled; });
  // One that knows the relays only from the list tries them seldom.
  while (!outcome.missed.empty() && clock.now() < settled + 2 * FleetTuning().drop_limit) {
    const Instant next = clock.now() + FleetTuning().redial;
    Findings after = survey_fleet(fleet, plan);
    std::ranges::move(after.hearsay, std::back_inserter(outcome.told));
    for (const auto& [id, caller] : after.callers) {
      outcome.missed.erase(id);
      outcome.told.push_back({caller.name, caller.held});
    }
    for (const auto& [address, node] : after.answered) {
      if (node.held.version >= plan.kept.version) outcome.missed.erase(node.id);
      if (node.position) outcome.told.push_back({node.name, node.position->point()});
    }
    fleet.wait_until([&] { return clock.now() >= next; });
  }
}

}  // namespace

Findings survey_fleet(const FleetAccess& fleet, const JumpPlan& plan, std::vector<std::string> peers) {
  Findings findings;
  std::atomic<bool> finished = false;
  run_on_a_loop<Survey>(fleet, finished, FleetTuning(), plan, std::move(peers), fleet.patience,
                        [&](Findings found) {
                          findings = std::move(found);
                          finished = true;
                        });
  return findings;
}

Revocations check_restore(const FleetAccess& fleet, const JumpPlan& plan, std::vector<std::string> peers,
                          bool force) {
  const Findings findings = survey_fleet(fleet, plan, std::move(peers));
  if (const auto error = objection(plan, findings); error && !force) throw Error(*error);
  return findings.revoked;
}

std::string gather_for_survivor(const FleetAccess& fleet, FollowerNodeOptions node,
                                const std::function<void(const TransferProgress&)>& progress,
                                std::vector<std::string> peers) {
  Disk& disk = fleet.environment.disk;
  const ReplicaOptions member = replica_options(node);
  auto survivor = group::inspect_survivor(fleet.environment, member);
  if (!survivor) return {};
  Findings findings = survey_fleet(fleet, survivor->plan, std::move(peers));
  SavedRevocations(disk, member, survivor->plan.key).add(findings.revoked);
  std::vector<Findings::Holder> holders = findings.hearsay;
  for (const auto& [id, caller] : findings.callers) holders.push_back({caller.name, caller.held});
  for (const auto& [address, peer] : findings.answered) holders.push_back({peer.name, peer.held});

  const Kept kept = survivor->plan.kept;
  std::erase_if(findings.answered, [&](const auto& each) {
    const auto& position = each.second.position;
    return !position || !survivor->lacks(position->point()) ||
           position->lineage->latest_jump() != kept.lineage->latest_jump() ||
           !position->includes(kept.lineage->point_at(kept.version));
  });
  if (!findings.answered.empty()) {
    group::MemberFiles::note_copying(disk, node.directory);
    // It catches up as a follower, which must not touch the member's witness.
    node.state_directory /= fmt::format("restoring-{:x}", fleet.environment.random.next());
    const auto full = catch_up(fleet, node, std::move(findings), progress);
    for (const std::string& name : disk.list(node.state_directory)) disk.remove(node.state_directory / name);
    disk.remove(node.state_directory);
    if (full) throw Error(*full);
    survivor = group::inspect_survivor(fleet.environment, member);
    if (!survivor) return {};
  }
  std::erase_if(
      holders, [&](const Findings::Holder& each) { return each.held.none() || !survivor->lacks(each.held); });
  return holders_beyond(survivor->plan.kept, holders);
}

Prepared prepare_promotion(const FleetAccess& fleet, const FollowerNodeOptions& node,
                           const PromotionOptions& options) {
  const ReplicaOptions replica = replica_options(node);
  const PublicKey key = Token::parse(node.token).database_key();
  JumpPlan plan = plan_promotion(fleet.environment, replica, key);
  Findings findings = survey_fleet(fleet, plan, options.peers);
  const auto decide = [&](const JumpPlan& decided) {
    auto error = objection(decided, findings);
    if (error && !options.force) throw Error(*error);
    return error;
  };
  if (const auto ahead = findings.ahead_of(plan.kept); !ahead.empty()) {
    JumpPlan hoped = plan;
    hoped.kept = Kept::all_of(ahead.back().second);
    decide(hoped);
    const auto full = catch_up(fleet, node, findings, options.progress);
    // That can take long, and a peer may have failed.
    plan.kept = plan_promotion(fleet.environment, replica, key).kept;
    if (full && !options.force && !findings.ahead_of(plan.kept).empty()) throw Error(*full);
    findings = survey_fleet(fleet, plan, options.peers);
  }
  auto overruled = decide(plan);
  remember(fleet.environment.disk, replica, plan, findings);
  return {plan.kept.version, std::move(overruled), std::move(findings)};
}

Restored complete_promotion(const FleetAccess& fleet, const ReplicaOptions& options, const PrimaryKey& key,
                            const Prepared& prepared) {
  Promoted promoted = promote_directory(fleet.environment, options, key);
  Announcement::Outcome outcome;
  std::atomic<bool> finished = false;
  const KnownFleet known = read_known_fleet(fleet.environment.disk, options.directory);
  run_on_a_loop<Announcement>(fleet, finished, promoted.jump, known, prepared.findings, fleet.patience,
                              [&](Announcement::Outcome reached) {
                                outcome = std::move(reached);
                                finished = true;
                              });
  // All but its own jump.
  Kept kept = Kept::all_of(promoted.jump);
  kept.followed = promoted.from;
  const bool must_tell_all = prepared.findings.list.synchronous && !prepared.overruled;
  if (must_tell_all && !outcome.missed.empty()) {
    ask_relays_who_was_told(fleet,
                            {.key = key.public_key(),
                             .kept = kept,
                             .known = known,
                             .revoked = prepared.findings.revoked,
                             .jump = promoted.jump},
                            outcome);
  }
  if (const std::string fed = holders_beyond(kept, outcome.told); !fed.empty() && !prepared.overruled) {
    fail(Code::kConflict,
         "{} was promoted at version {}, but the old primary has run again meanwhile, and {}. Stop it, and "
         "promote "
         "that follower with --force to keep those commits; or start this node to abandon them",
         options.directory.string(), promoted.from, fed);
  }
  const size_t untold = outcome.untold + (must_tell_all ? outcome.missed.size() : 0);
  if (untold == 0) return promoted;
  if (must_tell_all) {
    fail(Code::kConflict,
         "{} was promoted at version {}, but {} followers that had answered could not be told, and may still "
         "confirm commits for the old primary. Start them and promote again; or make sure that the old "
         "primary is stopped for good, and start this node",
         options.directory.string(), promoted.from, untold);
  }
  spdlog::warn("{} nodes that had answered could not be told of the promotion, so start this one soon",
               untold);
  return promoted;
}

}  // namespace tidemark

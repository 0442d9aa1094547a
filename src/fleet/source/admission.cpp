// How a Source shapes the tree below it: it gathers the facts for src/fleet/tree, and does what that decides.
#include <spdlog/spdlog.h>

#include "base/printable.h"

#include <algorithm>
#include <set>

#include "fleet/source/source.h"

namespace tidemark {
namespace {

// Of followers. It takes some seconds of a thin link.
constexpr size_t kLongList = 64;

}  // namespace

bool Source::counts_toward_load(const Child& child) const {
  const FleetTuning& tuning = context_.tuning;
  return child.feed && child.slice() == kWholeDatabase &&
         context_.now() - child.heard <=
             tuning.report_interval + tuning.silence_limit + from_millis(child.follower.quiet_ms);
}

unsigned Source::load() const {
  return std::ranges::count_if(children_, [&](const auto& each) { return counts_toward_load(each.second); });
}

FleetTree Source::subtree() const {
  const bool overwhelmed = context_.now() - last_coped_ > context_.tuning.absent_after;
  std::set<uint64_t> free_to_go;
  for (const auto& [serial, child] : children_) {
    if (child.feed && !child.tied && (child.feed->live() || overwhelmed))
      free_to_go.insert(child.follower.row.id);
  }
  const TreeNode self{.id = context_.id,
                      .capacity = context_.tuning.max_children,
                      .load = load(),
                      .round_trip_ms = pulse_.round_trip_ms,
                      .follow_state = pulse_.follow_state,
                      .overwhelmed = overwhelmed};
  return roster_.subtree(self, pulse_.path.size(), [&](const FollowerReport& follower) {
    if (follower.parent == context_.id) return free_to_go.contains(follower.row.id);
    return !follower.anchored && follower.row.state == NodeState::kInStep;
  });
}

Placer& Source::placer() {
  if (!placer_ || placer_->worn()) placer_.emplace(subtree());
  return *placer_;
}

Version Source::version() const {
  const SealedPtr newest = context_.replica.newest();
  return newest ? newest->position.version() : 0;
}

std::optional<Redirect> Source::turn_away(const Child& child, const Hello& hello) {
  const FollowerRow& row = hello.follower.row;
  const SealedPtr of_slice = slices_.latest(child.slice());
  const Version here = of_slice ? of_slice->position.version() : clips_for(child) ? 0 : version();
  Applicant applicant{
      .id = row.id,
      .approach = hello.approach,
      .patient = hello.patient,
      .relays = hello.follower.capacity > 0,
      .has_slice = child.slice() != kWholeDatabase,
      .lack = row.version == 0                                      ? Lack::kSnapshot
              : from_millis(row.lag_ms) > context_.tuning.ring_keep ? Lack::kDelta
                                                                    : Lack::kSteps,
      .round_trip_ms = to_millis(from_millis(hello.follower.round_trip_ms)) + pulse_.round_trip_ms,
      .avoid = hello.avoid,
      .last_source = roster_.source_of(row.id),
      // One whose source is cut off is offline, and one whose source is silent names none.
      .complains = row.state != NodeState::kOffline && std::ranges::count(hello.avoid, row.source) != 0,
      .invited = roster_.destination_of(row.id) == context_.id,
      .feeds_the_source = std::ranges::find(pulse_.path, row.id) != pulse_.path.end(),
      .gains_nothing_now = row.version > here || (row.version == here && !row.source.empty())};
  // One that has nothing of its body yet loses nothing elsewhere, and a crowd of them must not settle here.
  if (const std::optional<Rest> rest = hello.ask.resumed(); rest && (rest->chunk > 0 || rest->byte > 0)) {
    if (applicant.last_source != context_.id) applicant.resumes_at = applicant.last_source;
    if (spools_.resumable(rest->offer, rest->chunk, true)) applicant.resumes_at = context_.id;
  }

  if (applicant.complains) roster_.hear_complaint(row.id);

  const Placement placement = placer().place(applicant);
  if (placement.taken) return std::nullopt;
  Redirect redirect;
  for (const PlacedNode* relay : placement.relays) redirect.addresses.emplace_back(relay->address);
  if (!placement.relays.empty() && !applicant.has_slice) roster_.promise(placement.relays.front()->id);
  return redirect;
}

bool Source::is_clone_in_path(const Hello& hello) {
  const uint64_t id = hello.follower.row.id;
  if (id == context_.id) return hello.run != upstream_.run();
  if (std::ranges::find(pulse_.path, id) == pulse_.path.end()) return false;
  // Only that relay knows its own run. It names any other in its pulses.
  upstream_.take(Question{.challenge = Challenge{hello.run, id}});
  return std::ranges::find(pulse_.clones, hello.run) != pulse_.clones.end();
}

bool Source::joins_where_it_did(const FollowerRow& follower) {
  if (joined_at_.size() >= kMostKnownFollowers) joined_at_.erase(joined_at_.begin());
  const auto [last, is_new] = joined_at_.try_emplace(follower.id);
  return std::exchange(last->second, follower.version) == follower.version && !is_new;
}

void Source::admit(Child& child, Hello& hello) {
  spdlog::info("follower {} joined from {} at version {}", printable(hello.follower.row.name),
               child.link->peer_address(), hello.follower.row.version);
  child.run = hello.run;
  child.tied = hello.approach >= Approach::kTied;
  child.list_held = hello.list_held;
  child.short_contact = !child.promoting && joins_where_it_did(hello.follower.row);
  if (child.promoting) {
    child.follower = hello.follower;
  } else {
    note(child, hello.follower, child.link->age());
  }

  child.link->send(encode_frame(Welcome{.name = context_.name, .revoked = summarize(context_.revoked)}));
  child.link->keep_to_a_window(from_millis(hello.follower.round_trip_ms));
  child.link->set_limits(hello.max_bytes_per_second, hello.credit);
  if (child.short_contact) child.link->send_parcels();
  Pulse pulse = full_pulse();
  if (context_.now() - pulsed_ > 2 * context_.tuning.heartbeat) pulse.heartbeat.reset();
  child.link->send(pulse_for(child, encode_frame(pulse)));
  child.revoked.emplace(context_.revoked).begin(*child.link, hello.revoked);
  child.definitions = slice_file_.exchange_on(*child.link, /*pushes=*/true);
  send_definitions(child);
  send_list(child);
  // A promotion must pass that jump, but may fetch what it abandons.
  if (announced_ && !(child.promoting && hello.ask.want)) child.link->send(announced_);
  if (child.promoting) {
    if (auto own = upstream_.account()) child.link->send(encode_frame(Report{{*own}}));
    if (auto furthest = roster_.furthest(hello.follower.row.id))
      child.link->send(encode_frame(Report{{*furthest}}));
  }

  const auto chain = chain_for(child, from_millis(hello.pace_ms));
  child.feed =
      std::make_unique<Feed>(context_, token_gate_, *child.link, spools_, chain, *chain_for(child, {}), hello,
                             [this, serial = child.serial](Instant when) {
                               context_.loop.post_after(when - context_.now(), [this, serial] {
                                 if (Child* woken = find(serial)) woken->feed->pump();
                               });
                             });
  if (child.short_contact) child.feed->expect_short_contact();
  child.awaits_a_relay = context_.id == 0 && clips_for(child) && hello.approach < Approach::kInsisting;
  if (child.slice() == kWholeDatabase && context_.replica.options().slice == kWholeDatabase)
    child.copies = std::make_unique<CopyFeed>(context_, *child.link, spools_, *live_, hello.follower.row.id);
  count_followers();
  sealed();
  handle(child, hello.ask);
}

void Source::send_list(Child& child) {
  if (child.slice() != kWholeDatabase) return send_own_row(child);
  // Changes add up while the link is stalled, and go as one frame afterwards.
  if (child.link->unsent_bytes() > context_.tuning.window_bytes) return;
  const bool cut_off = pulse_.follow_state == FollowState::kCutOff && !child.promoting;
  // Each ship of a crowd changes the list twice, which on a thin link would hold up the others' data.
  const bool returning = child.list_held.edition != 0 && !child.promoting && child.follower.children == 0 &&
                         from_millis(child.follower.row.lag_ms) > context_.tuning.ring_keep;
  // A long list is lost with its link, and could take the whole of every short contact.
  const bool crowds_out_data = child.short_contact && fleet_list_.known().list.followers.size() > kLongList;
  if ((returning || crowds_out_data) && !cut_off && child.link->age() < context_.tuning.drop_limit) return;
  if (Message frame = fleet_list_.changes_since(child.list_held, cut_off)) {
    // A quiet follower earns the changes to its first list by its pings.
    if (child.follower.quiet_ms != 0 && child.list_held.edition != 0) {
      child.list_waits = frame->size() > child.list_credit;
      if (child.list_waits) return;
      child.list_credit -= frame->size();
    }
    child.list_held = fleet_list_.known().list.revision;
    child.link->send(std::move(frame));
  }
}

void Source::spread_list() {
  for (auto& [serial, child] : children_) {
    if (child.feed && (!child.list_waits || child.follower.quiet_ms == 0)) send_list(child);
  }
}

void Source::set_pace(Child& child, Duration pace) {
  const std::shared_ptr<StepChain> left = child.feed->set_pace(pace, chain_for(child, pace));
  if (left->pace() != Duration() && left.use_count() == 2) left->forget_followers();
  sealed();
}

std::shared_ptr<StepChain> Source::chain_for(const Child& child, Duration pace) {
  pace = chain_pace_for(pace);
  if (clips_for(child)) return slices_.chain(child.slice(), pace);
  if (pace == Duration::zero()) return live_;
  auto& chain = paced_[pace];
  if (!chain) chain = std::make_shared<StepChain>(chain_home_, pace, false, [this] { pump_all(); });
  return chain;
}

void Source::advise() {
  const auto keeps_pace = [&](const auto& each) {
    const FollowerReport& follower = each.second.follower;
    return follower.capacity > 0 &&
           (follower.row.state == NodeState::kInStep || follower.row.state == NodeState::kLoading);
  };
  // With most of these in step, a late relay has a limit of its own.
  const auto gets_every_step = [&](const auto& each) {
    const FollowerRow& row = each.second.follower.row;
    return counts_toward_load(each.second) && row.state == NodeState::kInStep && row.pace_ms == 0;
  };
  if (load() <= context_.tuning.max_children || pulse_.follow_state != FollowState::kInStep ||
      std::ranges::any_of(children_, keeps_pace) ||
      std::ranges::count_if(children_, gets_every_step) > load() / 2)
    last_coped_ = context_.now();
  if (children_.empty() || context_.now() < next_advice_) return;
  next_advice_ = context_.now() + context_.tuning.report_interval;
  send_slices_to_relays();
  for (Advice& advice : reshape(subtree())) {
    roster_.note(advice);
    deliver(Move{advice.follower, {std::move(advice.addresses)}});
  }
}

void Source::deliver(const Move& move) {
  // Reports are not trusted to form a tree.
  uint64_t branch = move.follower;
  for (unsigned hops = 0; hops < 4 * kDeepestRelay && roster_.source_of(branch) != context_.id; ++hops)
    branch = roster_.source_of(branch).value_or(branch);
  for (auto& [serial, child] : children_) {
    if (!child.feed || child.follower.row.id != branch) continue;
    send_unless_stalled(*child.link,
                        branch == move.follower ? encode_frame(move.advice) : encode_frame(move));
  }
}

// A relay may not follow its own follower, so one that is cut off lets go of those that it could learn from.
void Source::shed_children_ahead() {
  if (pulse_.follow_state != FollowState::kCutOff ||
      context_.now() - last_fed_ < context_.tuning.drop_limit / 2)
    return;
  const Version held = version();
  for (auto& [serial, child] : children_) {
    if (child.feed && !child.tied && child.follower.row.version > held) close(child);
  }
}

}  // namespace tidemark

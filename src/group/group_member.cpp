#include "group/group_member.h"

#include <spdlog/spdlog.h>

#include "base/printable.h"

namespace tidemark::group {

GroupMember::GroupMember(GroupContext context, MemberEngine& engine, Coordinator* coordinator,
                         FleetPort& port, Root& root, Contact self)
    : context_(std::move(context)),
      port_(port),
      root_(root),
      core_(context_, engine, *coordinator, std::move(self),
            {.received = [this](GroupMessage& message) { receive(message); },
             .synced =
                 [this] {
                   election_.synced();
                   advance();
                 }}),
      election_(core_, [this] { lead(); }),
      standby_(std::in_place, core_, ids_, context_.now()) {
  Executor& loop = context_.fleet.loop;
  engine.set_listener({.propose =
                           [this, &loop](EntryPtr entry) {
                             loop.post([this, entry = std::move(entry)] {
                               if (leader_) leader_->propose(entry);
                             });
                           },
                       .published =
                           [this, &loop](Index index) {
                             // One at a time, or a long replay would queue them ahead of every message.
                             if (index == 0 || published_.exchange(index) != 0) return;
                             loop.post([this] {
                               core_.note_applied(published_.exchange(0));
                               advance();
                             });
                           }});
  publish_view();
  loop.post([this] { start(); });
}

void GroupMember::start() {
  root_.source().fleet_list().stand_by();
  root_.mender().ask_first(members_to_mend_from());
  port_.open({.take_member = [this](std::unique_ptr<Link> link) { core_.peers.accept(std::move(link)); },
              .turn_away = [this] { return turn_away(); },
              .overhear = [this](const Message& first) { overhear(first); }});
  if (core_.engine.store().current()->version() < core_.log.base().version)
    core_.log.promise([](MemberState& state) { state.copying = true; });
  if (core_.log.state().copying) core_.engine.applier().suspend();
  context_.fleet.repeat(context_.tuning.tick, [this] { tick(); });
}

void GroupMember::tick() {
  core_.tick();
  core_.peers.tick();
  consult_coordinator();
  share_fence();
  review_ids();
  if (leader_) leader_->share_revocations(root_.revocations().names());
  if (leader_) leader_->tick();
  if (leader_ && leader_->should_give_way()) give_way();
  if (standby_ && !core_.log.state().twin) {
    standby_->tick();
    seek_primary();
    election_.tick();
  }
  advance();
  if (leader_) share_fleet();
  const GroupTuning& tuning = context_.tuning;
  // Applied entries only spare others a copy, so they get a quarter of the room that is left.
  const uint64_t room = core_.engine.applier().room().own();
  // A standby keeps less, so that of equal disks the primary's is the first to be short.
  const size_t least = std::max(leader_ ? tuning.window_bytes : 0, tuning.piece_bytes);
  const size_t kept =
      std::min(leader_ ? leader_->kept_bytes() : tuning.kept_bytes, std::max(room / 4, least));
  core_.log.limit_files(std::max(room / 16, MemberRoom::kLeftByDelete));
  if (!core_.log.state().copying)
    core_.log.trim(std::min(core_.applied(), core_.engine.applier().saved()), kept);
  publish_view();
}

void GroupMember::review_ids() {
  ids_.tick();
  // After a founding or an upgrade, it takes its own for the group's.
  if (const auto own = ids_.own(); own && !core_.log.state().ids_since)
    core_.log.note([&](MemberState& state) { state.ids_since = own->since; });
}

void GroupMember::advance() {
  revoke_tokens();
  if (leader_) {
    leader_->advance();
    if (auto successor = leader_->take_successor()) {
      spdlog::info("handing over to {}", printable(successor->member.name));
      if (successor_)
        successor_->done(std::unexpected(Error(Code::kTimeout, "that standby did not take over")));
      successor_ = std::move(successor);
      successor_due_ = context_.now() + context_.tuning.patience;
      step_down(context_.tuning.silence);
      core_.send(successor_->member.fleet_address, TakeOver{successor_->term, core_.log.term()});
    } else if (!serving_ && !core_.engine.stands_by()) {
      spdlog::info("this member is the primary, in term {}", core_.log.term());
      serving_ = true;
      ++takeovers_;
      root_.source().fleet_list().lead(false);
      root_.recall_followers();
      publish_view();
    }
  }
  if (standby_) standby_->advance();
  if (!successor_) return;
  if (standby_ && standby_->primary_serves() && standby_->primary()->id == successor_->member.id) {
    publish_view();
    successor_->done(successor_->member.name);
  } else if (context_.now() > successor_due_) {
    successor_->done(
        std::unexpected(Error(Code::kTimeout, "that standby did not take over; see `tidemark status`")));
  } else {
    return;
  }
  successor_.reset();
}

void GroupMember::lead() {
  if (!standby_) return;
  standby_->stop_copy();
  core_.note_starved(false);
  leader_.emplace(core_, ids_, standby_->current_at());
  standby_.reset();
  next_consultation_ = next_share_ = context_.now() + context_.tuning.silence;
}

void GroupMember::step_down(Duration wait) {
  if (!leader_) return;
  spdlog::info("this member is no longer the primary");
  standby_.emplace(core_, ids_, leader_->current_at());
  leader_->resign(standby_refusal());
  leader_.reset();
  election_.release(wait);
  root_.source().fleet_list().stand_by();
  if (std::exchange(serving_, false)) ++demotions_;
  publish_view();
}

// Unlike a switchover, this needs nothing of its own disk or of the coordinator.
void GroupMember::give_way() {
  const Contact* heir = leader_ ? leader_->heir() : nullptr;
  const std::string address = heir != nullptr ? heir->fleet_address : "";
  step_down(context_.tuning.patience);
  if (!address.empty()) core_.send(address, TakeOver{.released = core_.log.term()});
}

void GroupMember::enter_term(Term term) {
  if (term <= core_.log.term()) return;
  step_down(context_.tuning.retry);
  core_.log.promise([&](MemberState& state) {
    state.term = term;
    state.voted_for = 0;
  });
}

// Whether the primary must not take the sender for the member that it claims to be.
bool GroupMember::refuse_twin(const Contact& from) {
  if (!leader_ || !core_.log.config().has(from.id)) return false;
  const Duration silence = context_.tuning.silence;
  if (from.id == core_.self.id) twins_.judge(core_.self, context_.now(), silence);
  const Twins::Verdict verdict = twins_.judge(from, context_.now(), silence);
  if (verdict == Twins::Verdict::kTwin) {
    core_.send(
        from.fleet_address,
        JoinRefusal{"it is a clone of a member that is running, so it casts no vote; restart it to have it "
                    "join as a new member, with a name of its own unless it replaces that one",
                    true});
  }
  return verdict != Twins::Verdict::kMember;
}

void GroupMember::receive(GroupMessage& message) {
  const Contact& from = message.from;
  const Term term = message.term;
  GroupLog& log = core_.log;
  // So that a wiped member finds its way back while the coordinator is down.
  if (log.state().group == 0 && !log.state().may_found && std::holds_alternative<Append>(message.content))
    log.promise([&](MemberState& state) { state.group = message.group; });
  if (message.group != log.state().group || message.group == 0 || log.state().twin) return;
  if (const auto* refusal = std::get_if<JoinRefusal>(&message.content); refusal != nullptr && refusal->twin) {
    if (!standby_ || log.last() == 0) return;
    // For good, since the original may fall silent only to one side of a partition.
    log.promise([](MemberState& state) { state.twin = true; });
    election_.concede();
    return standby_->take(*refusal);
  }
  if (refuse_twin(from) || from.id == core_.self.id) return;
  core_.note(from);
  if (const auto* append = std::get_if<Append>(&message.content); append != nullptr && append->echo)
    core_.upgraded.insert(from.id);
  if (const auto* answer = std::get_if<Appended>(&message.content); answer != nullptr && answer->could_claim)
    core_.upgraded.insert(from.id);
  std::visit(
      [&]<class T>(T& content) {
        if constexpr (std::same_as<T, Append> || std::same_as<T, VoteRequest> || std::same_as<T, Fence>) {
          take(from, term, content);
        } else if constexpr (std::same_as<T, Vote>) {
          enter_term(term);
          if (standby_) election_.take(from, term, content);
        } else if constexpr (std::same_as<T, Appended>) {
          enter_term(term);
          if (leader_ && term == log.term()) leader_->take(from, content);
          advance();
        } else if constexpr (std::same_as<T, Join> || std::same_as<T, CopyRequest>) {
          if (leader_) leader_->take(from, std::move(content));
        } else if constexpr (std::same_as<T, JoinRefusal> || std::same_as<T, CopyPiece>) {
          if (standby_) standby_->take(std::move(content));
        } else if constexpr (std::same_as<T, PageRequest> || std::same_as<T, PageReply>) {
          take(from, std::move(content));
        } else if constexpr (std::same_as<T, IdRequest>) {
          ids_.take(from, content);
        } else if constexpr (std::same_as<T, IdPiece>) {
          ids_.take(std::move(content));
        } else if constexpr (std::same_as<T, TakeOver>) {
          if (standby_) election_.take(content);
        } else {
          if (standby_ && term == log.term()) take(std::move(content));
        }
      },
      message.content);
}

void GroupMember::take(const Contact& from, Term term, const Append& append) {
  if (append.to != core_.self.id) {
    lead_ = from.fleet_address;
    return;
  }
  // It may have been rolled back to before a later term, which only the coordinator can tell it.
  if (!consulted_) return;
  // The answer's term tells it that it was deposed.
  if (term < core_.log.term()) return core_.send(from.fleet_address, Appended());
  enter_term(term);
  TIDEMARK_CHECK(standby_.has_value());
  election_.concede();
  if (append.stamp != 0) election_.hear_primary();
  const bool served = standby_->primary_serves();
  standby_->take(from, append);
  if (standby_->primary_serves() == served) return;
  publish_view();
  advance();
}

void GroupMember::take(const Contact& from, Term term, const VoteRequest& request) {
  if (!consulted_ || (leader_ ? leader_->in_touch() : !election_.heeds(request))) return;
  if (request.poll == 0) enter_term(term);
  if (request.poll != 0 || term == core_.log.term()) election_.take(from, request);
}

std::optional<Error> GroupMember::not_primary() const {
  return leader_ ? leader_->refusal() : standby_refusal();
}

void GroupMember::switchover(const std::string& to, Done<std::string> done) {
  if (const auto why = not_primary()) return done(std::unexpected(*why));
  if (leader_) leader_->switchover(to, std::move(done));
}

void GroupMember::takeover(bool /*force*/, Done<void> done) {
  if (const auto why = not_primary()) return done(std::unexpected(*why));
  done({});
}

void GroupMember::remove(const std::string& name, Done<void> done) {
  if (const auto why = not_primary()) return done(std::unexpected(*why));
  if (!leader_) return;
  leader_->remove(name, [this, done = std::move(done)](std::expected<void, Error> removed) mutable {
    publish_view();
    done(std::move(removed));
  });
}

void GroupMember::confirm_lead(Done<void> done) {
  if (leader_) return leader_->confirm(std::move(done));
  done(std::unexpected(Error(Code::kLoading, "this member has stopped being the primary; connect again")));
}

void GroupMember::revoke(const std::string& name, Done<void> done) {
  if (const auto why = not_primary()) return done(std::unexpected(*why));
  if (leader_) leader_->revoke(name, std::move(done));
}

}  // namespace tidemark::group

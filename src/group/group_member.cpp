#include "group/group_member.h"

#include <spdlog/spdlog.h>

#include "base/printable.h"
#include "group/kept_entries.h"

namespace tidemark::group {

GroupMember::GroupMember(GroupContext context, MemberEngine& engine, Coordinator* coordinator,
                         FleetPort& port, Root& root, Contact self)
    : context_(std::move(context)),
      port_(port),
      root_(root),
      core_(context_, engine, coordinator, std::move(self),
            {.received = [this](GroupMessage& message) { receive(message); },
             .synced =
                 [this] {
                   election_.synced();
                   advance();
                 }}),
      election_(core_,
                {.standing = [this] { step_down(context_.tuning.retry); },
                 .won = [this](Victory victory, const Voters& polled) { lead(std::move(victory), polled); }}),
      standby_(std::in_place, core_, ids_, context_.now()) {
  if (core_.registry)
    recorder_.emplace(core_, *core_.registry, [this](const GroupRecord& record) { take_record(record); });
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
  root_.source().slice_file().on_change([this] { slices_.review(); });
  root_.source().fleet_list().stand_by();
  const auto holders = [this] {
    const Process* primary = standby_ ? standby_->page_holder() : nullptr;
    if (primary != nullptr) return std::vector<Contact>{*primary};
    return leader_ ? leader_->roster().answering() : std::vector<Contact>();
  };
  root_.mender().ask_first({.count = [=] { return holders().size(); },
                            .ask = [=, this](const RepairRequest& request,
                                             size_t which) { pages_.ask(holders().at(which), request); }});
  port_.open(
      {.take_member = [this](std::unique_ptr<Link> link,
                             const Message& greeting) { core_.peers.accept(std::move(link), greeting); },
       .turn_away = [this] { return turn_away(); },
       .overhear =
           [this](const Message& first, std::unique_ptr<Link>& link) {
             fence_.overhear(first);
             appeal_.offer(link);
           }});
  if (core_.engine.store().current()->version() < core_.log.base().version)
    core_.log.promise([](MemberState& state) { state.refilling = true; });
  if (core_.log.state().refilling) core_.engine.applier().suspend();
  context_.fleet.repeat(context_.tuning.tick, [this] { tick(); });
}

void GroupMember::tick() {
  core_.tick();
  core_.peers.tick();
  core_.peers.keep_in_reach(core_.log.config(), core_.self.id, heard_primary());
  fence_.tick();
  ids_.tick();
  appeal_.tick(leader_.has_value());
  if (leader_) leader_->seats().share_revocations(root_.revocations().names());
  if (leader_) leader_->tick();
  if (leader_ && leader_->should_give_way()) give_way();
  speed_watch_.tick(leader_ ? &*leader_ : nullptr);
  if (leader_) takeover_.tick_as_primary(*leader_);
  if (standby_) {
    standby_->tick();
    if (heard_primary() == nullptr) joining_.seek_primary(standby_->is_called());
    if (standby_->silence() > 3 * context_.tuning.silence) fence_.show_newest_to_seats();
    takeover_.tick_as_standby(heard_primary());
    // A pair's primary answers no poll.
    const bool in_vain = standby_->is_called() && core_.log.config().present() == 2 && !takeover_.ordered();
    if (!in_vain) election_.tick(false);
  }
  advance();
  if (recorder_) recorder_->tick(leader_ ? &*leader_ : nullptr, heard_primary() != nullptr);
  if (leader_ && serving_) fleet_.tell(leader_->roster());
  slices_.review();
  trim_entries(core_, leader_ ? &*leader_ : nullptr, slices_.saved_up_to());
  publish_view();
}

void GroupMember::advance() {
  fleet_.revoke_tokens();
  slices_.take_committed();
  if (leader_) {
    leader_->advance();
    if (auto successor = leader_->switchover().take_successor()) {
      spdlog::info("handing over to {}", printable(successor->member.name));
      if (successor_)
        successor_->done(std::unexpected(Error(Code::kTimeout, "that standby did not take over")));
      successor_ = std::move(successor);
      successor_due_ = context_.now() + context_.tuning.patience + core_.allow_for_disks({});
      step_down(context_.tuning.silence);
      election_.reclaim();
      core_.send(successor_->member.fleet_address, HandOver{successor_->term, core_.log.term()});
    } else if (!serving_ && !core_.engine.stands_by()) {
      spdlog::info("this member is the primary, in term {}", core_.log.term());
      serving_ = true;
      ++takeovers_;
      fleet_.catch_up_on_forgettings();
      root_.source().fleet_list().lead();
      root_.recall_followers();
      publish_view();
    }
  }
  if (standby_) standby_->advance();
  await_successor();
}

// Each look at the standby reads the clock, so a caller must keep the answer.
const Process* GroupMember::serving_primary() const {
  const Process* primary = heard_primary();
  return primary != nullptr && standby_->primary_serves() ? primary : nullptr;
}

void GroupMember::await_successor() {
  if (!successor_) return;
  if (const Process* primary = serving_primary();
      primary != nullptr && primary->id == successor_->member.id) {
    publish_view();
    successor_->done(successor_->member.name);
  } else if (serving_) {
    successor_->done(
        std::unexpected(Error(Code::kTimeout, "that standby did not take over, so the primary stays")));
  } else if (const Process* heard = heard_primary();
             context_.now() >
             successor_due_ + (heard != nullptr && heard->id == successor_->member.id ? 3 : 0) *
                                  context_.tuning.patience) {
    // One that has won may still be applying entries, and gets as long as in a takeover.
    successor_->done(
        std::unexpected(Error(Code::kTimeout, "that standby did not take over; see `tidemark status`")));
  } else {
    return;
  }
  successor_.reset();
}

void GroupMember::lead(Victory victory, const Voters& polled) {
  if (!standby_) return;
  standby_->stop_refill();
  core_.note_starved(false);
  leader_.emplace(core_, ids_, std::move(victory), polled, standby_->current_at());
  standby_.reset();
}

void GroupMember::step_down(Duration wait) {
  if (!leader_) return;
  spdlog::info("this member is no longer the primary");
  standby_.emplace(core_, ids_, leader_->lease().current_at());
  leader_->resign(standby_refusal());
  leader_.reset();
  election_.release(wait);
  root_.source().fleet_list().stand_by();
  serving_ = false;
  publish_view();
}

// Unlike a switchover, this needs nothing of its own disk or of the coordinator.
void GroupMember::give_way() {
  const Contact* heir = leader_ ? leader_->switchover().heir() : nullptr;
  const std::string address = heir != nullptr ? heir->fleet_address : "";
  step_down(context_.tuning.patience);
  if (!address.empty()) core_.send(address, HandOver{.released = core_.log.term()});
}

void GroupMember::enter_term(Term term) {
  if (term <= core_.log.term()) return;
  step_down(context_.tuning.retry);
  core_.log.promise([&](MemberState& state) {
    state.term = term;
    state.voted_for = 0;
    state.stood = false;
  });
}

void GroupMember::take_record(const GroupRecord& record) {
  if (core_.log.last() == 0) founder_.take_record(record);
  enter_term(leader_ && leader_->roster().awaits_record() ? record.term : core_.recorded().term);
}

void GroupMember::receive(GroupMessage& message) {
  const Process& from = message.from;
  if (from.run == core_.self.run || from.run == 0) return;
  const bool same_group = message.group == core_.log.state().group && message.group != 0;
  const auto* append = std::get_if<Append>(&message.content);
  if (same_group) core_.note(from);
  if (same_group) core_.hear_of_version(from, message.committed);
  if (append != nullptr) founder_.take(from, *append);
  if (const auto* join = std::get_if<Join>(&message.content)) {
    core_.callers.note(from, message.group, *join);
    if (join->group_name == context_.name) core_.hear_of_version(from, std::max(join->stored, join->shown));
    take(from, message.group, *join);
  } else if (const auto* seating = std::get_if<Seating>(&message.content)) {
    if (heard_primary() == nullptr) joining_.take(message.group, *seating);
    fence_.show_newest(from.fleet_address);
  } else if (const auto* refusal = std::get_if<JoinRefusal>(&message.content)) {
    if (same_group) core_.hear_committed(refusal->committed);
    if (same_group) fence_.show_newest(from.fleet_address);
    if (standby_) standby_->take(*refusal);
  } else if (const auto* fence = std::get_if<Fence>(&message.content); fence != nullptr && fence->own) {
    const Process* primary = heard_primary();
    fence_.take_shown(*fence, primary != nullptr && primary->run != from.run ? primary : nullptr);
  } else if (append != nullptr && (!same_group || append->to != core_.self.id)) {
    joining_.note_lead(from, message.group);
    fence_.show_newest(from.fleet_address);
  } else if (same_group && from.id != core_.self.id) {
    dispatch(from, message.term, message.content);
  }
}

void GroupMember::dispatch(const Process& from, Term term, Content& message) {
  const GroupLog& log = core_.log;
  std::visit(
      [&]<class T>(T& content) {
        if constexpr (std::same_as<T, Append> || std::same_as<T, Appended> || std::same_as<T, VoteRequest>) {
          take(from, term, content);
        } else if constexpr (std::same_as<T, Fence>) {
          const Process* primary = serving_primary();
          fence_.take(term, content, !standby_ || (primary != nullptr && primary->id != from.id));
        } else if constexpr (std::same_as<T, Vote>) {
          enter_term(term);
          election_.take(from, term, content);
        } else if constexpr (std::same_as<T, RefillRequest>) {
          if (leader_) leader_->take(from, std::move(content));
        } else if constexpr (std::same_as<T, RefillPiece>) {
          if (standby_) standby_->take(std::move(content));
        } else if constexpr (std::same_as<T, PageRequest>) {
          pages_.take(from, content, standby_ && standby_->needs_refill());
        } else if constexpr (std::same_as<T, PageReply>) {
          pages_.take(from, std::move(content));
        } else if constexpr (std::same_as<T, IdRequest>) {
          ids_.take(from, content);
        } else if constexpr (std::same_as<T, IdPiece>) {
          ids_.take(std::move(content));
        } else if constexpr (std::same_as<T, AlreadySent>) {
          ids_.take(content);
          if (standby_) standby_->take(content);
        } else if constexpr (std::same_as<T, NotesPart>) {
          if (standby_ && term == log.term()) fleet_.take(from, content);
        } else if constexpr (std::same_as<T, NotesHeld>) {
          if (leader_ && term == log.term()) fleet_.take(from, content);
        } else if constexpr (std::same_as<T, SpeedRequest> || std::same_as<T, SpeedReport>) {
          if (term == log.term()) speed_watch_.take(from, content);
        } else if constexpr (std::same_as<T, HandOver>) {
          if (standby_) election_.take(content);
        } else if constexpr (std::same_as<T, StandFor>) {
          if (heard_primary() == nullptr && term == log.term()) takeover_.take(from, content);
        } else if constexpr (std::same_as<T, SliceNews>) {
          if (term == log.term()) slices_.take(from, std::move(content));
        } else if constexpr (std::same_as<T, FleetNotes>) {
          if (standby_ && term == log.term()) fleet_.take(std::move(content));
        }
      },
      message);
}

void GroupMember::take(const Process& from, uint64_t group, const Join& join) {
  if (core_.log.last() == 0) {
    if (from.memory != Memory::kNone) joining_.note_lead(from, group);
    return founder_.take(from, join);
  }
  if (heard_primary() != nullptr) return;
  const bool seated = from.memory == Memory::kNone ? joining_.seat(from, group, join, leader_.has_value())
                                                   : group == core_.log.state().group;
  if (seated && leader_) leader_->admit(from);
}

void GroupMember::take(const Process& from, Term term, const Append& append) {
  // It may have been rolled back to before a later term, which only the coordinator can tell it.
  if (!consulted()) return;
  // The answer's term tells it that it was deposed.
  if (term < core_.log.term()) {
    core_.send(from.fleet_address, Appended());
    fence_.show_newest(from.fleet_address);
    return;
  }
  enter_term(term);
  // Only more clones or rollbacks than the group can bear give one term two primaries.
  if (!standby_) return enter_term(term + 1);
  // One of two cannot give way without a vote on its own disk, so the promise to it must run out.
  if (append.seeks_heir && takeover_.ordered() && core_.log.config().present() == 2 &&
      term == core_.log_end().term)
    return;
  election_.concede();
  if (append.stamp != 0) election_.hear_primary();
  const bool served = standby_->primary_serves();
  standby_->take(from, append);
  if (standby_->forked() || standby_->needs_refill()) fence_.show_newest(from.fleet_address);
  if (standby_->primary_serves() == served) return;
  publish_view();
  advance();
}

void GroupMember::take(const Process& from, Term term, const Appended& answer) {
  enter_term(term);
  if (leader_ && term == core_.log.term() && leader_->has_double(answer)) {
    spdlog::error(
        "{} has entries of this term that this primary lacks, as when a machine is resumed from a snapshot",
        printable(from.name));
    enter_term(term + 1);
  }
  if (leader_ && term == core_.log.term() && answer.forked && core_.log.rivals(answer.end)) {
    core_.fence_by_rival(from.name);
    step_down(context_.tuning.retry);
  }
  if (leader_ && term == core_.log.term()) leader_->take(from, answer);
  advance();
}

void GroupMember::take(const Process& from, Term term, const VoteRequest& request) {
  if (!consulted() || (leader_ ? leader_->roster().in_touch() : !election_.may_consider(request))) return;
  // If the answer got through, this primary would have its quorum again.
  const Config& config = core_.log.config();
  if (leader_ && request.poll != 0 && config.present() == 2 && config.is_present(core_.self.id)) return;
  if (request.poll == 0) enter_term(term);
  if (request.poll != 0 || term == core_.log.term()) election_.take(from, request);
}

std::optional<Error> GroupMember::not_primary() const {
  return leader_ ? leader_->refusal() : standby_refusal();
}

void GroupMember::switchover(const std::string& to, Done<std::string> done) {
  if (const auto why = not_primary()) return done(std::unexpected(*why));
  if (leader_) leader_->switch_over(to, std::move(done));
}

void GroupMember::takeover(bool force, Done<void> done) { takeover_.begin(force, std::move(done)); }

void GroupMember::remove(const std::string& name, Done<void> done) {
  if (const auto why = not_primary()) return done(std::unexpected(*why));
  if (!leader_) return;
  leader_->seats().remove(name, [this, done = std::move(done)](std::expected<void, Error> removed) mutable {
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
  if (leader_) leader_->seats().revoke(name, std::move(done));
}

void GroupMember::forget_follower(const std::string& name_or_id, Done<void> done) {
  if (const auto why = not_primary()) return done(std::unexpected(*why));
  if (leader_) fleet_.forget(name_or_id, leader_->seats(), std::move(done));
}

void GroupMember::define(const SignedSlice& definition, Done<void> done) {
  if (const auto why = not_primary()) return done(std::unexpected(*why));
  if (leader_) leader_->seats().define(definition.encode(), std::move(done));
  advance();
}

void GroupMember::settle_slices(Done<Term> done) {
  if (const auto why = not_primary()) return done(std::unexpected(*why));
  slices_.when_agreed(
      [term = core_.log.term(), done = std::move(done)](const std::expected<void, Error>& agreed) mutable {
        agreed ? done(term) : done(std::unexpected(agreed.error()));
      });
}

Error GroupMember::standby_refusal() const {
  if (const std::string fence = core_.fence(); !fence.empty())
    return {Code::kFenced, "this member serves nothing: " + fence};
  const Contact* primary = heard_primary();
  if (primary == nullptr && successor_) primary = &successor_->member;
  if (primary != nullptr)
    return {Code::kReadOnly,
            fmt::format("this is a standby; send that to the primary at {}", primary->client_address)};
  const std::string founding = founder_.trouble();
  return {Code::kReadOnly,
          "this is a standby, and " + (standby_ && founding.empty() ? standby_->trouble() : founding)};
}

Message GroupMember::turn_away() const {
  if (!core_.engine.stands_by()) return nullptr;
  if (const Contact* primary = heard_primary()) return encode_frame(Redirect{{primary->fleet_address}});
  // Not a refusal, after which a follower would wait a second to call again.
  return encode_frame(Redirect{});
}

void GroupMember::publish_view() {
  MemberEngine& engine = core_.engine;
  engine.page_holders().set_members(core_.log.config(), core_.self.id);
  engine.note_full(
      (!core_.log.trouble().empty() && !core_.log.failed()) || core_.starved() ||
      (engine.applier().room().lacks() && (!leader_ || leader_->room().short_of_room().empty())));
  // Taken first, or the lag would leave out any stall of this thread from here on.
  const Instant viewed_at = context_.now();
  MemberView view;
  if (leader_) view = view_of(core_, *leader_, serving_);
  if (standby_) {
    view = view_of(core_, *standby_, founder_);
    engine.applier().close(standby_refusal());
    if (!engine.showing())
      engine.serve_nothing(view.trouble.empty() ? "this member is catching up with the primary"
                                                : view.trouble);
  }
  if (view.trouble.empty() && core_.self.name != core_.asked_name) {
    view.trouble =
        fmt::format("another member is named {}, so this one keeps the name {}; correct its --name",
                    core_.asked_name, core_.self.name);
  }
  view.failed = core_.log.failed();
  view.group.takeovers = takeovers_;
  const std::lock_guard lock(view_mutex_);
  // Under the lock, or a client could be told of a primary after the count that closes its connection.
  if (view_.primary && !view.primary) ++demotions_;
  passes_for_primary_ = view.primary;
  view_ = std::move(view);
  viewed_at_ = viewed_at;
}

MemberView GroupMember::view() const {
  const std::lock_guard lock(view_mutex_);
  MemberView view = view_;
  if (view.primary) return view;
  // The loop may have stood still since, as in a suspend.
  const Duration age = context_.now() - viewed_at_;
  view.lag += age;
  view.silence += age;
  return view;
}

}  // namespace tidemark::group

#include "fleet/source/source.h"

#include <spdlog/spdlog.h>

#include "base/printable.h"
#include "io/address.h"

namespace tidemark {
namespace {

constexpr size_t kMaxEvidence = 4;

// A follower whose base a rotation has abandoned is fed as one that has no data.
bool forget_false_base(Ask& ask, const Sealed& newest, const FleetContext& context) {
  const Position& base = *ask.want->base;
  const SlicePtr slice =
      newest.position.slice ? newest.position.slice : context.slices.find(slice_id_of(base.slice));
  if (newest.position.includes(base.point()) && !supersedes(base.slice, slice)) return false;
  std::optional<Partial> part = std::move(ask.want->partial);
  ask.want = Want();
  if (part && part->offer.base.none()) ask.want->partial = std::move(part);
  ask.held = 0;
  return true;
}

}  // namespace

Source::Source(const FleetContext& context, RevocationFile& revocations, Upstream& upstream)
    : context_(context),
      revocations_(revocations),
      upstream_(upstream),
      roster_(context),
      fleet_list_(context, [this] { spread_list(); }),
      spools_(context, [this] { pump_all(); }),
      live_(std::make_shared<StepChain>(chain_home_, Duration::zero(), context.id != 0,
                                        [this] { pump_all(); })) {
  revocations.on_growth([this] { refuse_revoked(); });
  slice_file_.on_change([this] { spread_definitions(); });
}

std::string Source::listen(const std::string& address) {
  listening_ = true;
  listener_ = context_.network.listen(address, context_.loop,
                                      [this](std::unique_ptr<Link> link) { accept(std::move(link)); });
  fleet_list_.note_listening(listener_->address());
  return listener_->address();
}

void Source::accept(std::unique_ptr<Link> link) {
  if (link->outdated()) {
    const bool may_stay = !revocations_.covers(link->peer());
    return outdated_.accept(std::move(link), may_stay);
  }
  if (taker_) return taker_(std::move(link));
  const uint64_t serial = next_serial_++;
  Child& child = children_[serial];
  child.serial = serial;
  child.parcels.emplace(scraps_, link->peer().name + "/" + link->peer().slice_name);
  child.link = std::make_unique<MeteredLink>(context_, std::move(link));
  child.heard = context_.now();
  child.link->start({
      .received =
          [this, serial](const Message& message) {
            if (Child* sender = find(serial)) receive(*sender, message);
          },
      .drained =
          [this, serial] {
            Child* drained = find(serial);
            if (drained == nullptr || !drained->feed) return;
            drained->feed->pump();
            if (drained->copies) drained->copies->pump();
          },
      .closed =
          [this, serial](const Error& error) {
            Child* gone = find(serial);
            if (gone == nullptr) return;
            if (gone->feed)
              spdlog::info("follower {} left: {}", printable(gone->follower.row.name), error.what());
            close(*gone);
          },
  });
  if (const auto revoked = token_gate_.revocation(child.link->peer())) close(child, *revoked);
}

Source::Child* Source::find(uint64_t serial) {
  const auto found = children_.find(serial);
  return found == children_.end() || found->second.closing ? nullptr : &found->second;
}

void Source::receive(Child& child, const Message& arrived) try {
  child.heard = context_.now();
  if (const auto revoked = token_gate_.revocation(child.link->peer())) return close(child, *revoked);
  const Message message = child.feed ? arrived : child.parcels->take(arrived, *child.link);
  if (!message) return;
  child.bytes_heard = child.link->wire_bytes().received;
  child.next_sign_of_life.reset();
  Frame frame = decode_frame(*message);
  if (child.refusal) {
    if (const auto* known = std::get_if<Revoked>(&frame)) return revocations_.merge(known->list);
    return close(child, *child.refusal);
  }
  if (std::holds_alternative<Hello>(frame) == (child.feed != nullptr)) {
    fail(Code::kCorrupt, "a link must begin with exactly one hello");
  }
  std::visit(
      [&]<class T>(T& record) {
        if constexpr (requires { this->handle(child, record); }) {
          handle(child, record);
        } else if constexpr (std::same_as<T, Ack> || std::same_as<T, Prints>) {
          child.feed->take(record);
        } else if constexpr (requires { child.copies->take(record); }) {
          if (!child.copies) fail(Code::kCorrupt, "the follower of a slice asked for a copy");
          child.copies->take(record);
        } else if constexpr (std::same_as<T, RepairReply>) {
          if (child.slice() == kWholeDatabase) upstream_.take(std::move(record));
        } else if constexpr (std::same_as<T, Revoked>) {
          child.revoked->take([&] { revocations_.merge(record.list); });
        } else {
          fail(Code::kCorrupt, "a follower sent a frame that only a source sends");
        }
      },
      frame);
} catch (const Error& error) {
  spdlog::warn("closed the fleet link from {}: {}", child.link->peer_address(), error.what());
  close(child, Refusal{error.code(), error.what()});
}

void Source::handle(Child& child, Hello& hello) {
  child.promoting = hello.approach == Approach::kPromoting;
  // A base of this node's own history is no evidence, and a caller that is sent on need not prove it.
  const std::optional<Position> base = hello.ask.want ? hello.ask.want->base : std::nullopt;
  const SealedPtr newest = context_.replica.newest();
  const bool familiar = base && !base->slice && newest && newest->position.includes(base->point());
  const bool judged = familiar || take_evidence(hello.ask, hello.question);
  handle(child, hello.question);
  // An Inquiry gets only a position, which a replaced primary must hear of even during a hold.
  auto refusal = hello.follower.row.id == 0 ? upstream_.refusal() : refusal_of(child, judged);
  // A fenced primary may be the only node that knows of one.
  if (refusal || hello.follower.row.id == 0) revocations_.send_to_caller(*child.link, hello.revoked);
  if (refusal && hello.follower.row.id != 0 && token_gate_.asks_for_revocations(hello.run)) {
    child.refusal = std::move(refusal);
    return child.link->send(
        encode_frame(Welcome{.name = context_.name, .revoked = summarize(context_.revoked)}));
  }
  if (refusal) return close(child, std::move(*refusal));
  if (auto unfit = slice_refusal(child, hello)) return close(child, std::move(*unfit));
  if (hello.follower.row.id == 0) return close(child, answer(hello.ask));  // an Inquiry
  for (auto& [serial, other] : children_) {
    if (other.feed && other.run == hello.run && other.follower.row.id == hello.follower.row.id) close(other);
  }
  if (hello.approach != Approach::kPromoting && is_clone_in_path(hello)) {
    child.link->send(encode_frame(Welcome{.name = context_.name}));
    return close(child, Pulse{.clones = {hello.run}});
  }
  auto redirect = turn_away(child, hello);
  if (!redirect && familiar) take_evidence(hello.ask, hello.question);
  if (!redirect) return admit(child, hello);
  note_if_ahead(child, hello.follower);
  close(child, std::move(*redirect));
}

void Source::handle(Child& child, Ask& ask) {
  Question question;
  const bool judged = take_evidence(ask, question);
  handle(child, question);
  if (auto refusal = refusal_of(child, judged)) return close(child, std::move(*refusal));
  if (child.link->unsent_bytes() > kMaxMessageBytes) fail(Code::kIo, "the follower asks but does not read");
  child.link->send(encode_frame(answer(ask)));
  child.feed->take(std::move(ask));
}

// No follower would take what it has, or has ready to send.
bool Source::awaits_the_new_key() {
  const KeyRing& keys = context_.replica.keys();
  const KeyListPtr list = keys.list();
  if (list == fed_under_) return false;
  const SealedPtr newest = context_.replica.newest();
  if (!newest) return false;
  // Bodies end at the head, which trails the newest version while a step is being encoded.
  const SealedPtr& head = live_->head();
  if (!newest->position.authentic(keys) || (head && !head->position.authentic(keys))) return true;
  fed_under_ = list;
  forget_forwarded();
  for (auto& [pace, chain] : paced_) chain->forget_steps();
  slices_.forget_versions();
  heartbeats_.clear();
  announced_.reset();
  if (pulse_.heartbeat && !pulse_.heartbeat->signed_by(keys)) pulse_.heartbeat.reset();
  return false;
}

std::optional<Refusal> Source::refusal_of(const Child& child, bool base_is_judged) {
  // A promotion must hear how far it has got all the same.
  if ((awaits_the_new_key() || !base_is_judged) && !child.promoting && !upstream_.refusal())
    return Refusal{Code::kLoading, "it has no version yet that the database's new key has signed"};
  return upstream_.refusal().or_else([&] { return token_gate_.refusal(child.link->peer()); });
}

Answer Source::answer(const Ask& ask) const {
  const SealedPtr newest = context_.replica.newest();
  return {ask.serial, newest ? std::optional(newest->position) : std::nullopt};
}

// Proves the follower's base. One that this node's history lacks is for the primary to judge.
bool Source::take_evidence(Ask& ask, Question& question) {
  if (!ask.want || !ask.want->base) return true;
  const Position& base = *ask.want->base;
  if (!base.authentic(context_.replica.keys().for_hints())) {
    fail(Code::kCorrupt, "the follower's base is not signed by this database's key");
  }
  learn_slice_from(base);
  const SealedPtr newest = context_.replica.newest();
  const bool overruled = is_overruled(base.header, context_.replica.keys());
  const bool judged = !overruled || (newest && newest->position.authentic(context_.replica.keys()));
  if (newest && overruled && forget_false_base(ask, *newest, context_)) return judged;
  if (newest && newest->position.includes(base.point())) return judged;
  question.evidence.push_back(base.header);
  upstream_.hear_of(base);
  return judged;
}

void Source::handle(Child& child, Question& question) {
  if (question.evidence.size() > kMaxEvidence) fail(Code::kCorrupt, "a follower sent too many headers");
  if (context_.id != 0 && question.challenge && question.challenge->follower_id == context_.id) {
    if (question.challenge->nonce != upstream_.run()) clones_.name(question.challenge->nonce);
    question.challenge.reset();
  }
  if (question.challenge) clones_.see(*question.challenge);
  if (question.challenge && routes_.size() < kMostKnownFollowers) {
    routes_[question.challenge->nonce] = {child.serial, context_.now()};
  }
  if (child.link->peer().is_primary) return upstream_.take_from_rival(question);
  upstream_.keep_evidence(question);
  if (question.challenge || !question.evidence.empty()) upstream_.take(question);
}

void Source::deliver(const Voucher& voucher) {
  const auto route = routes_.extract(voucher.nonce);
  if (Child* child = route ? find(route.mapped().child) : nullptr) {
    send_unless_stalled(*child->link, encode_frame(voucher));
  }
}

void Source::handle(Child& child, Report& report) {
  const Duration age = report.date ? child.clock.age(*report.date, context_.now()) : time_unread();
  for (FollowerReport& follower : report.followers) {
    if (follower.row.id == child.follower.row.id) {
      note(child, std::move(follower), age);
      continue;
    }
    if (follower.row.id == 0 || !believes(follower)) continue;
    if (child.slice() != kWholeDatabase) {
      // Those are the only whole followers whose ids it is told.
      if (std::ranges::count(pulse_.path, follower.row.id) != 0) continue;
      follower.row.slice = child.link->peer().slice_name;
      follower.slice_id = child.slice();
    }
    follower.row.last_contact_ms = to_millis(from_millis(follower.row.last_contact_ms) + age);
    clones_.see(follower);
    if (follower.takes_patches && follower.row.state != NodeState::kAbsent) live_->patches()->expect_a_need();
    if (roster_.update(follower)) upstream_.take(follower);
    fleet_list_.note_reporter(follower.row.id, child.link->peer().name, child.follower.row.id);
  }
}

bool Source::believes(const FollowerReport& follower) {
  if (reporters_.believes(follower)) return true;
  clones_.name(follower.run);
  return false;
}

// What a source knows of its own follower better than that follower does.
void Source::note(Child& child, FollowerReport follower, Duration age) {
  follower.parent = context_.id;
  follower.round_trip_ms = to_millis(from_millis(follower.round_trip_ms)) + pulse_.round_trip_ms;
  follower.row.token = child.link->peer().name;
  follower.row.slice = child.link->peer().slice_name;
  follower.slice_id = child.slice();
  follower.row.source = context_.name;
  follower.row.link = child.link->figures();
  follower.row.depth = pulse_.path.size() + 1;
  follower.row.relay = dialable(follower.row.relay, child.link->peer_address()).substr(0, kMaxLabelBytes);
  follower.row.last_contact_ms = to_millis(age);
  if (follower.takes_patches) live_->patches()->expect_a_need();
  child.follower = std::move(follower);
  if (child.feed) child.feed->take(child.follower);
  if (child.feed) tell_if_redundant(child);
  if (!believes(child.follower)) return;
  clones_.see(child.follower);
  if (roster_.update(child.follower)) upstream_.take(child.follower);
  fleet_list_.note_reporter(child.follower.row.id, child.link->peer().name, child.follower.row.id);
}

Duration Source::time_unread() {
  const Instant now = context_.now();
  const FleetTuning& tuning = context_.tuning;
  if (const Instant awake = std::exchange(awake_, now); now - awake > tuning.report_interval) {
    if (awake - resumed_ > 2 * tuning.heartbeat) stalled_ = awake;
    resumed_ = now;
  }
  return now - resumed_ <= 2 * tuning.heartbeat && resumed_ != Instant() ? now - stalled_ : Duration();
}

// With the primary gone, it may alone hold acknowledged commits, which a promotion must hear of.
void Source::note_if_ahead(const Child& caller, FollowerReport follower) {
  if (pulse_.follow_state != FollowState::kCutOff || follower.row.version <= version() || !believes(follower))
    return;
  follower.parent = 0;
  follower.row.token = caller.link->peer().name;
  follower.row.last_contact_ms = to_millis(caller.link->age());
  roster_.update(follower);
}

// The child is removed later, since a caller may be using it.
void Source::close(Child& child, const std::optional<Frame>& farewell) {
  if (std::exchange(child.closing, true)) return;
  child.link->give_up_waiting();
  if (farewell) child.link->send(encode_frame(*farewell));
  if (child.feed) {
    // The link of a run that has ended can close long after the next run has joined.
    const uint64_t id = child.follower.row.id;
    const bool back = std::ranges::any_of(children_, [&](const auto& other) {
      return other.first > child.serial && other.second.feed && other.second.follower.row.id == id;
    });
    if (const auto absent =
            back || !reporters_.believes(child.follower) ? std::nullopt : roster_.mark_absent(id))
      upstream_.take(*absent);
    upstream_.follower_left(*child.link);
    child.feed.reset();
    child.copies.reset();
    count_followers();
  }
  context_.loop.post([this, serial = child.serial] { children_.erase(serial); });
}

// Buffers hide from a follower whether its long hello or Ask is getting through, so it is told.
void Source::hear_bytes(Child& child) {
  const uint64_t bytes = child.link->wire_bytes().received;
  if (std::exchange(child.bytes_heard, bytes) == bytes || child.closing) return;
  const Instant now = child.heard = context_.now();
  if (child.next_sign_of_life && now < *child.next_sign_of_life) return;
  if (child.next_sign_of_life) send_unless_stalled(*child.link, encode_frame(Waiting{}));
  child.next_sign_of_life = now + 2 * context_.tuning.heartbeat;
}

// A link that has long been silent is kept in case it is only stalled, but its follower is likely elsewhere.
bool Source::is_silent(const Child& child) const {
  return context_.now() - child.heard > context_.tuning.drop_limit + from_millis(child.follower.quiet_ms);
}

void Source::count_followers() {
  counts_.followers = std::ranges::count_if(
      children_, [&](const auto& each) { return each.second.feed && !is_silent(each.second); });
}

void Source::refuse_revoked() {
  for (auto& [serial, child] : children_) {
    if (child.feed) child.revoked->tell(*child.link);
    const auto revoked = token_gate_.revocation(child.link->peer());
    if (!revoked) continue;
    if (child.feed)
      spdlog::info("cut off follower {}, whose token has been revoked", printable(child.follower.row.name));
    close(child, *revoked);
  }
}

void Source::pump_all() {
  spools_.note_churn(live_->churn_bytes());
  std::vector<Feed*> feeds;
  for (auto& [serial, child] : children_) {
    if (child.feed) feeds.push_back(child.feed.get());
  }
  // A free encoder goes to the first that asks, so they ask in the order of the queue.
  std::ranges::stable_sort(feeds, {}, &Feed::queued_at);
  for (Feed* feed : feeds) feed->pump();
  for (auto& [serial, child] : children_) {
    if (child.feed) date_data(child);
    if (child.copies) child.copies->pump();
  }
  counts_.bodies_copied = spools_.bodies_copied();
  counts_.bodies_encoded = spools_.bodies_begun();
  counts_.spool_bytes = spools_.budget().spool_bytes();
}

void Source::sealed() {
  if (!listening_) return;
  SealedPtr newest = context_.replica.newest();
  if (newest && newest->position.point() == withheld_) newest.reset();
  // A chain's other owners are the feeds that follow it.
  live_->advance(newest, live_.use_count() > 1);
  for (auto& [pace, chain] : paced_) chain->advance(newest, chain.use_count() > 1);
  // A forwarded step that this node has long had and not applied means that bodies are starving its readers.
  spools_.set_yielding(live_->lateness() > context_.tuning.heartbeat);
}

void Source::lift_paces() {
  for (auto& [pace, chain] : paced_) chain->lift_pace();
  for (auto& [serial, child] : children_) {
    if (child.feed) child.feed->lift_pace();
  }
  sealed();
  pump_all();
}

void Source::withhold(const Point& abandoned) {
  withheld_ = abandoned;
  spools_.retire_all();
  sealed();
}

void Source::announce(const Position& jump) {
  announced_ = encode_frame(Answer{kUnasked, jump});
  for (auto& [serial, child] : children_) {
    if (child.feed && !child.promoting) child.link->send(announced_);
  }
}

void Source::forward(LiveStep step) {
  if (listening_) live_->add(std::move(step));
}

void Source::forward(const StepPatches& patches) {
  if (!children_.empty()) live_->add(patches);
}

void Source::forward(const BodyStart* start) {
  signings_.head_for(start != nullptr ? start->offer.target.version() : 0);
  // These fit only what this node holds, has staged or has lost.
  if (!listening_ || (start != nullptr && (start->own || start->repair || start->offer.builds_on_partial)))
    start = nullptr;
  // Followers may be sent here while a snapshot arrives, but none is while this relay is behind.
  copier().receive(start != nullptr && (start->offer.base.none() || !children_.empty()) ? start : nullptr);
}

void Source::forward(const Piece& piece) { copier().receive(piece); }

void Source::forget_forwarded() {
  live_->forget_steps();
  spools_.retire_all();
}

void Source::broadcast(const Pulse& pulse) {
  copier().set_follow_state(pulse);
  const bool news = pulse.follow_state != pulse_.follow_state || pulse.hurry != pulse_.hurry;
  if (pulse.heartbeat && listening_) remember(*pulse.heartbeat);
  pulse_ = pulse;
  placer_.reset();
  clones_.name_in(pulse_);
  pulsed_ = context_.now();
  if (pulse.follow_state != FollowState::kCutOff) last_fed_ = pulsed_;
  if (children_.empty()) return;
  // Pulses are much of what a narrow link carries, so only one for each ping has everything.
  const Message brief = encode_frame(pulse_);
  const Message full = encode_frame(full_pulse());
  const Version sealed = version();
  const bool unsealed = context_.id == 0 && pulse.heartbeat && pulse.heartbeat->newest.version > sealed;
  for (auto& [serial, child] : children_) {
    const bool pinged = !awaits_proof(child) && std::exchange(child.pinged, false);
    if (child.feed && (pinged || news || child.follower.quiet_ms == 0))
      send_unless_stalled(*child.link, pulse_for(child, pinged ? full : brief));
    // With a long --seal-interval it would otherwise take the link for broken.
    if (child.feed && pinged && unsealed && child.follower.row.version == sealed)
      send_unless_stalled(*child.link, encode_frame(Waiting{}));
  }
}

Pulse Source::full_pulse() const {
  Pulse pulse = pulse_;
  pulse.stamp = to_millis(context_.now().time_since_epoch());
  pulse.list_news = fleet_list_.news();
  return pulse;
}

bool Source::send_to_one(const Frame& frame, uint64_t turn) {
  std::vector<Link*> links;
  for (auto& [serial, child] : children_) {
    if (counts_toward_load(child)) links.push_back(child.link.get());
  }
  if (links.empty()) return false;
  send_unless_stalled(*links[turn % links.size()], encode_frame(frame));
  return true;
}

void Source::drop_row(uint64_t id) {
  roster_.erase(id);
  absentees_.erase(id);
}

void Source::review_absentees() {
  for (FollowerRow& row : roster_.take_absent()) absentees_.add(std::move(row));
  absentees_.erase_if([&](uint64_t id, Duration age) {
    return fleet_list_.known().list.forgotten.contains(id) ||
           (age > context_.tuning.absent_after / 2 && fleet_list_.accounts_for(id));
  });
}

// A follower leaves a source that has newer versions, and sends neither them nor a reason.
void Source::excuse_slow_work() {
  if (children_.empty()) return;
  const uint64_t pages = context_.replica.status().store.pages_read;
  if (std::exchange(pages_read_, pages) != pages) last_disk_read_ = context_.now();
  for (auto& [serial, child] : children_) {
    if (child.feed) child.feed->excuse_slow_work(*live_, last_disk_read_);
  }
}

void Source::tick() {
  time_unread();
  fleet_list_.tick();
  reporters_.tick(fleet_list_.known().list);
  review_slices();
  if (!listening_) return;
  outdated_.tick();
  spread_list();
  const Instant now = context_.now();
  const bool refuses = !children_.empty() && (upstream_.refusal() || token_gate_.shut());
  for (auto& [serial, child] : children_) {
    if (const auto refusal = refuses && child.feed ? refusal_of(child) : std::nullopt) close(child, *refusal);
    if (child.feed && pulse_.follow_state == FollowState::kCutOff) child.feed->source_cut_off(last_fed_);
    hear_bytes(child);
    if (child.feed) child.feed->set_silent(is_silent(child));
    if (child.feed) roster_.note_reason(child.follower.row.id, child.feed->reason());
    const Duration limit = child.feed ? context_.tuning.stall_limit : context_.tuning.drop_limit;
    if (now - child.heard <= limit + from_millis(child.follower.quiet_ms)) continue;
    if (child.feed) spdlog::info("follower {} has gone silent", printable(child.follower.row.name));
    close(child);
  }
  count_followers();
  std::erase_if(routes_,
                [&](const auto& route) { return now - route.second.asked > context_.tuning.drop_limit; });
  std::erase_if(paced_, [](const auto& chain) {
    return chain.second.use_count() == 1 && !chain.second->serves_the_absent();
  });
  spools_.tick();
  sealed();
  pump_all();
  excuse_slow_work();
  advise();
  shed_children_ahead();
}

}  // namespace tidemark

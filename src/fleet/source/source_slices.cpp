// What a Source does for the followers of slices, and for the relays below it that feed some.
#include "fleet/source/source.h"

namespace tidemark {
namespace {

constexpr size_t kMostAdviceAtOnce = 32;

}  // namespace

bool Source::clips_for(const Child& child) const {
  return child.slice() != kWholeDatabase && context_.replica.options().slice == kWholeDatabase;
}

std::optional<Refusal> Source::slice_refusal(const Child& child, const Hello& hello) const {
  const bool inquires = hello.follower.row.id == 0 || hello.approach == Approach::kPromoting;
  if (inquires && child.slice() == kWholeDatabase) return std::nullopt;
  // It would be told of other followers.
  if (hello.approach == Approach::kPromoting && hello.follower.row.id != 0)
    return Refusal{Code::kNoAuth, "the follower of a slice cannot be promoted"};
  if (const SliceId own = context_.replica.options().slice; own != kWholeDatabase && own != child.slice())
    return Refusal{Code::kInvalid, "it holds only a slice, and feeds only followers of that slice"};
  if (inquires || !clips_for(child) || slices_.latest(child.slice())) return std::nullopt;
  if (!context_.slices.find(child.slice()))
    return Refusal{
        Code::kLoading,
        "it has not heard of that slice yet; if a restore or a promotion has lost it, ask for a new token"};
  if (context_.id == 0 || pulse_.signs_slices) return std::nullopt;
  return Refusal{Code::kLoading,
                 "it cannot get a slice signed: that needs a way to the primary on which no node has a pace"};
}

// What is ready for the earlier definition must go before that follower is fed.
void Source::learn_slice_from(const Position& base) {
  const KeyRing& keys = context_.replica.keys();
  if (base.slice && keys.list() && !SignedSlice{base.slice, base.header}.signed_by(keys)) return;
  if (slice_file_.learn_from(base)) slices_.review(head());
  if (base.slice) upstream_.hear_of_slice(base);
}

void Source::handle(Child& child, SignRequest& request) {
  if (child.slice() != kWholeDatabase) fail(Code::kCorrupt, "the follower of a slice asked for signatures");
  if (request.slices.empty() && !pulse_.signs_slices) upstream_.lift_pace();
  std::erase_if(request.slices, [&](SliceId id) { return !context_.slices.find(id); });
  child.slices_requested.insert(request.slices.begin(), request.slices.end());
  child.last_sign_request = context_.now();
  if (!request.slices.empty()) sign_requests_.take(request);
}

void Source::handle(Child& child, SliceNews& news) { slice_file_.take(child.definitions, std::move(news)); }

// Under a rate they take at most half of it, and none of a spent budget's reserve unless it is a relay's.
void Source::send_definitions(Child& child) {
  MeteredLink& link = *child.link;
  if (link.rate() == 0) return slice_file_.tell(child.definitions, link);
  const Instant now = context_.now();
  const FollowerRow& row = child.follower.row;
  const bool due = now >= child.next_definitions && (!row.budget_spent || !row.relay.empty());
  const Instant before = std::max(link.next_send(), now);
  slice_file_.tell(child.definitions, link, due ? link.rate() / 10 + 1 : 0);
  if (const Instant after = link.next_send(); due && after > before)
    child.next_definitions = after + (after - before);
}

void Source::spread_definitions() {
  for (auto& [serial, child] : children_) {
    if (child.feed) send_definitions(child);
  }
}

void Source::deliver(const SigningStart& start) {
  const SealedPtr whole = context_.id == 0 ? head() : context_.replica.newest();
  signings_.take(start, whole);
  const Message message = encode_frame(start);
  for (auto& [serial, child] : children_) {
    // One that still needs them would have asked again.
    if (context_.now() - child.last_sign_request > context_.tuning.drop_limit) child.slices_requested.clear();
    child.in_signing = child.feed && !child.slices_requested.empty();
    if (!child.in_signing) continue;
    send_unless_stalled(*child.link, message);
    child.signed_at = start.point;
    if (whole && whole->position.point() == start.point) child.feed->offer_signed(whole);
  }
}

void Source::reach(const SealedPtr& version) {
  signings_.reach(version);
  for (auto& [serial, child] : children_) {
    if (child.feed && child.signed_at == version->position.point()) child.feed->offer_signed(version);
  }
}

bool Source::awaits(const Point& point) const {
  return signings_.awaits(point) || std::ranges::any_of(children_, [&](const auto& each) {
           return each.second.feed && each.second.signed_at == point && each.second.feed->may_need_a_body();
         });
}

void Source::deliver(const SliceSignatures& signatures) {
  signings_.take(signatures);
  for (auto& [serial, child] : children_) {
    if (!child.feed || child.slices_requested.empty()) continue;
    SliceSignatures own{signatures.whole};
    SignRequest again;
    for (const SliceSignature& each : signatures.signatures) {
      if (!child.slices_requested.contains(each.slice)) continue;
      own.signatures.push_back(each);
      again.slices.push_back(each.slice);
    }
    if (std::exchange(child.in_signing, false)) {
      // Any signing may be the one that a late relay reaches, so the requests to it stand.
      if (!slices_.late()) {
        for (const SliceId id : again.slices) child.slices_requested.erase(id);
      }
      send_unless_stalled(*child.link, encode_frame(std::move(own)));
    } else if (!again.slices.empty()) {
      sign_requests_.take(again);
    }
  }
}

void Source::review_slices() {
  slice_file_.tick();
  spread_definitions();
  slices_.set_late(signings_.body_target() > version() || pulse_.follow_state == FollowState::kCatchingUp);
  sign_requests_.review(slices_.late());
  for (auto& [serial, child] : children_) {
    if (!child.feed || !clips_for(child)) continue;
    if (child.feed->needs_the_newest()) slices_.hurry(child.slice());
    if (slices_.overdue(child.slice()) && pulse_.follow_state == FollowState::kInStep && pulse_.signs_slices)
      child.feed->wait_for_body();
  }
  if (pulse_.hurry != 0) slices_.lift_paces();
  slices_.review(head());
  if (!slices_.awaits_any()) signings_.forget();
}

void Source::pump_slice(SliceId id) {
  for (auto& [serial, child] : children_) {
    if (child.feed && child.slice() == id) child.feed->pump();
  }
}

void Source::seal_slice(SliceId id, Done<SealedPtr> done) {
  await_slice(id, version(), context_.now() + context_.tuning.absent_after, std::move(done));
}

void Source::await_slice(SliceId id, Version least, Instant deadline, Done<SealedPtr> done) {
  // A node above may not lift its pace, for its budget or its release, and only the deadline tells.
  const bool signs = pulse_.signs_slices || (context_.now() < deadline && upstream_.lift_pace());
  slices_.hurry(id);
  slices_.review(head());
  SealedPtr latest = slices_.latest(id);
  const bool relays = context_.id != 0;
  const bool cut_off =
      relays ? !signs || pulse_.follow_state == FollowState::kCutOff : upstream_.refusal().has_value();
  const bool may_come = !cut_off && context_.now() < deadline;
  // What a standby has is from its time as the primary.
  if (latest && (cut_off ? relays : latest->position.version() >= least)) return done(std::move(latest));
  if (!may_come) {
    return done(std::unexpected(
        Error(Code::kLoading, "this node cannot get that slice signed by the primary now; ask the primary")));
  }
  context_.loop.post_after(context_.tuning.tick, [=, this, done = std::move(done)]() mutable {
    await_slice(id, least, deadline, std::move(done));
  });
}

// The primary takes the follower of a slice only for want of a relay, as just after its start.
void Source::send_slices_to_relays() {
  std::optional<Placer> placer;
  size_t advised = 0;
  for (auto& [serial, child] : children_) {
    if (!child.feed || !child.awaits_a_relay || !child.feed->live()) continue;
    if (!placer) placer.emplace(subtree());
    Redirect advice;
    const Applicant applicant{
        .id = child.follower.row.id, .has_slice = true, .round_trip_ms = child.follower.round_trip_ms};
    for (const PlacedNode* relay : placer->choose_slice_sources(applicant))
      advice.addresses.emplace_back(relay->address);
    if (advice.addresses.empty()) continue;
    child.awaits_a_relay = false;
    child.link->send(encode_frame(std::move(advice)));
    if (++advised == kMostAdviceAtOnce) return;
  }
}

// The primary's trouble can name keys.
Message Source::pulse_for(const Child& child, Message pulse) const {
  if (child.slice() == kWholeDatabase) return pulse;
  Pulse own = std::get<Pulse>(decode_frame(*pulse));
  own.list_news.reset();
  if (const SlicePtr slice = context_.slices.find(child.slice()))
    own.slice_number = std::max(own.slice_number, slice->number());
  if (!own.trouble.empty()) own.trouble = "a page of the primary is damaged, which may hold this follower up";
  return encode_frame(own);
}

// A slice's follower learns nothing of the fleet but its own relay, which it dials if the primary is down.
void Source::send_own_row(Child& child) {
  const ListRevision revision{.edition = context_.id, .serial = 1};
  const auto& followers = fleet_list_.known().list.followers;
  const auto own = followers.find(context_.id);
  if (own == followers.end() || std::exchange(child.list_held, revision) == revision) return;
  ListChanges changes{.fleet = {.list = {revision}}};
  changes.fleet.list.followers[context_.id] = {.name = own->second.name, .address = own->second.address};
  child.link->send(encode_frame(std::move(changes)));
}

}  // namespace tidemark

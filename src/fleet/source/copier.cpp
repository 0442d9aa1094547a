#include "fleet/source/copier.h"

namespace tidemark {
namespace {

// How many chunks may be on their way while there is room for them.
constexpr uint64_t kChunksInFlight = 16;

}  // namespace

Copier::Copier(const FleetContext& context, Keep keep, std::function<void()> answered)
    : context_(context), keep_(std::move(keep)), answered_(std::move(answered)) {}

void Copier::attach(Link* link) {
  link_ = link;
  for (const auto& [serial, copy] : std::exchange(copies_, {})) adrift_.push_back({copy.body});
  asked_.clear();
  context_.loop.post([this] {
    review();
    answered_();
  });
}

void Copier::set_follow_state(const Pulse& pulse) {
  route_.cut_off = pulse.follow_state == FollowState::kCutOff;
  route_.round_trip_ms = pulse.round_trip_ms;
  if (link_ != nullptr && !route_.cut_off) route_.last_fed = context_.now();
}

CopyRoute Copier::route() const {
  CopyRoute route = route_;
  route.linked = link_ != nullptr;
  route.has_blind_deltas = link_ != nullptr && link_->speaks_0_6();
  route.takes_requests = !asked_.empty() || copies_.size() < kMostCopies;
  return route;
}

void Copier::ask(CopyRequest request, CopyWait& wait, bool long_body) {
  if (link_ == nullptr || asked_.size() + copies_.size() >= kMostCopies ||
      std::ranges::any_of(asked_, [&](const auto& each) { return each.second.answer == wait.answer; }))
    return;
  request.serial = ++serial_;
  Asked& asked = asked_[serial_] = {
      std::make_shared<CopyAnswer>(), context_.now() + patience_for_copy(long_body, route_, context_.tuning),
      request.blind ? Packing::kColumns : std::min(request.packing, packing_of_link())};
  wait.answer = asked.answer;
  if (request.blind) return link_->send(encode_frame(BlindCopyRequest{request}));
  link_->send(asked.packing == Packing::kColumns ? encode_frame(ColumnCopyRequest{request})
                                                 : encode_frame(request));
}

Packing Copier::packing_of_link() const {
  return link_ == nullptr || link_->speaks_0_6() ? Packing::kColumns : Packing::kTables;
}

void Copier::settle(uint64_t serial) {
  const auto asked = asked_.extract(serial);
  if (!asked) return;
  *asked.mapped().answer = kNoBodyId;
  context_.loop.post([this] {
    review();
    answered_();
  });
}

std::shared_ptr<Body> Copier::take_up(const CopyStart& start) {
  for (auto each = adrift_.begin(); each != adrift_.end(); ++each) {
    auto body = each->body.lock();
    if (!body || !body->open() || body->id() != start.body_id || body->added() != start.first_chunk) continue;
    adrift_.erase(each);
    return body;
  }
  return nullptr;
}

void Copier::take(CopyStart& start, std::optional<Version> last_base) {
  if (link_ == nullptr || copies_.contains(start.serial)) fail(Code::kCorrupt, "a copy begins out of place");
  const auto asked = asked_.extract(start.serial);
  if (!asked) return link_->send(encode_frame(CopyEnd{start.serial}));
  if (!start.target.authentic(context_.replica.keys()))
    fail(Code::kCorrupt, "the target of a copy is not signed");
  std::shared_ptr<Body> body = take_up(start);
  if (!body) {
    body = keep_(
        {.id = start.body_id,
         .target = std::move(start.target),
         .floors = start.builds_on ? start.builds_on->floors : Floors(start.floor),
         .first_chunk = start.first_chunk,
         .bytes_before = start.bytes_before,
         .packing = asked.mapped().packing,
         .last_base = last_base,
         .rest_of = start.builds_on ? Transfer::Built{start.builds_on->offer.body_id, start.builds_on->chunks}
                                    : Transfer::Built()},
        Origin::kCopied);
  }
  copies_[start.serial].body = body;  // without one, review() ends the copy
  *asked.mapped().answer = start.body_id;
  review();
  answered_();
}

void Copier::take(const CopyPiece& piece) {
  const auto found = copies_.find(piece.serial);
  const auto body = found == copies_.end() ? nullptr : found->second.body.lock();
  if (!body || !body->open()) return;
  if (body->added() >= found->second.until) fail(Code::kCorrupt, "it sent more of a copy than was asked for");
  add_piece(found->second, *body, piece.piece);
  if (!body->open()) copies_.erase(found);
}

void Copier::take(const CopyEnd& end) {
  settle(end.serial);
  if (const auto copy = copies_.extract(end.serial)) cut(copy.mapped(), "the source has no more of it");
}

void Copier::review() {
  for (auto next = asked_.begin(); next != asked_.end();) {
    if (const auto asked = next++; context_.now() > asked->second.due) settle(asked->first);
  }
  adrift_.remove_if([&](Adrift& copy) {
    const auto body = copy.body.lock();
    if (!body || !body->open()) return true;
    const Offer offer{.target = body->target(), .body_id = body->id()};
    const CopyRequest rest{.round_trip_ms = route_.round_trip_ms,
                           .resumed = offer,
                           .chunk = body->added(),
                           .packing = body->transfer().packing};
    if (awaits_copy(rest, copy.wait, true, route(), context_.tuning, context_.now())) {
      ask(rest, copy.wait, true);
      return false;
    }
    body->cut("this relay lost its source");
    return true;
  });
  for (auto each = copies_.begin(); each != copies_.end();) {
    auto& [serial, copy] = *each;
    const auto body = copy.body.lock();
    if (!body || !body->open()) {
      link_->send(encode_frame(CopyEnd{serial}));
      each = copies_.erase(each);
      continue;
    }
    const bool room = body->has_room() && body->packing() < kChunksInFlight;
    const uint64_t until =
        room ? body->added() + kChunksInFlight : std::min(body->wanted(), body->added() + kChunksInFlight);
    if (until >= copy.until + (room ? kChunksInFlight / 4 : 1))
      link_->send(encode_frame(CopyCredit{serial, copy.until = until}));
    ++each;
  }
}

void Copier::receive(const BodyStart* start) {
  cut(std::exchange(own_, {}), "this relay no longer receives it");
  if (start == nullptr) return;
  const Offer& offer = start->offer;
  if (!offer.target.authentic(context_.replica.keys())) return;
  own_.body = keep_({.id = offer.body_id,
                     .target = offer.target,
                     .floors = Floors(offer.base.version),
                     .first_chunk = start->first_chunk,
                     .bytes_before = start->bytes_before,
                     .packing = packing_of_link()},
                    Origin::kReceived);
  answered_();
}

void Copier::receive(const Piece& piece) {
  const auto body = own_.body.lock();
  if (!body || !body->open()) return;
  // This node does not hold itself back for its followers.
  if (piece.ends_chunk && !body->has_room() && body->added() >= body->wanted() + 2)
    return body->cut("this relay has no room for it");
  if (!body->suits_any_link()) return body->cut("it suits only a fast link");
  add_piece(own_, *body, piece);
}

void Copier::add_piece(Incoming& incoming, Body& body, const Piece& piece) {
  if (incoming.chunk.size() + piece.bytes.size() > kMaxChunkBytes)
    fail(Code::kCorrupt, "a chunk is too large");
  incoming.chunk += piece.bytes;
  if (!piece.ends_chunk) return;
  const size_t size = incoming.chunk.size();
  const ChunkInfo info{.last = piece.ends_body,
                       .permille = piece.permille,
                       .has_stored_leaves = has_stored_leaves(incoming.chunk)};
  body.add(info, size, [packed = std::exchange(incoming.chunk, {})]() mutable { return std::move(packed); });
}

void Copier::cut(const Incoming& incoming, std::string_view why) {
  if (const auto body = incoming.body.lock()) body->cut(why);
}

}  // namespace tidemark

#include "fleet/source/copier.h"

namespace tidemark {
namespace {

// How many chunks may be on their way while there is room for them.
constexpr uint64_t kChunksInFlight = 16;
constexpr uint64_t kRoundTripSlackMs = 20;

}  // namespace

Copier::Copier(const FleetContext& context, Keep keep, std::function<void()> answered)
    : context_(context), keep_(std::move(keep)), answered_(std::move(answered)) {}

void Copier::attach(Link* link) {
  link_ = link;
  for (const auto& [serial, copy] : std::exchange(copies_, {})) cut(copy, "this relay lost its source");
  settle();
}

void Copier::set_follow_state(const Pulse& pulse) {
  cut_off_ = pulse.follow_state == FollowState::kCutOff;
  round_trip_ms_ = pulse.round_trip_ms;
}

bool Copier::awaits(CopyRequest request, bool& asked) {
  // A relay on a ship serves those on board faster than its own link could.
  const bool nearer = round_trip_ms_ <= to_millis(from_millis(request.round_trip_ms)) + kRoundTripSlackMs;
  if (link_ == nullptr || !nearer || (cut_off_ && !request.resumed)) return false;
  if (answer_due_) return true;
  if (std::exchange(asked, true) || copies_.size() >= kMostCopies) return false;
  request.serial = ++serial_;
  answer_due_ = context_.now() + context_.tuning.silence_limit + 4 * from_millis(round_trip_ms_);
  link_->send(encode_frame(std::move(request)));
  return true;
}

void Copier::settle() {
  if (std::exchange(answer_due_, std::nullopt)) context_.loop.post([this] { answered_(); });
}

void Copier::take(CopyStart& start) {
  if (link_ == nullptr || copies_.contains(start.serial)) fail(Code::kCorrupt, "a copy begins out of place");
  if (!answer_due_ || start.serial != serial_) return link_->send(encode_frame(CopyEnd{start.serial}));
  if (!start.target.authentic(context_.replica.database_key()))
    fail(Code::kCorrupt, "the target of a copy is not signed");
  copies_[start.serial].body = keep_(
      {start.body_id, std::move(start.target), Floors(start.floor), start.first_chunk, start.bytes_before},
      Origin::kCopied);
  answer_due_.reset();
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
  if (end.serial == serial_) settle();
  if (const auto copy = copies_.extract(end.serial)) cut(copy.mapped(), "the source has no more of it");
}

void Copier::review() {
  if (answer_due_ && context_.now() > *answer_due_) settle();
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
  // These fit only what this node holds, has staged or has lost.
  if (start == nullptr || start->own || start->repair || start->offer.builds_on_partial) return;
  const Offer& offer = start->offer;
  if (!offer.target.authentic(context_.replica.database_key())) return;
  own_.body = keep_(
      {offer.body_id, offer.target, Floors(offer.base.version), start->first_chunk, start->bytes_before},
      Origin::kReceived);
  answered_();
}

void Copier::receive(const Piece& piece) {
  const auto body = own_.body.lock();
  if (!body || !body->open()) return;
  // This node does not hold itself back for its followers.
  if (piece.ends_chunk && !body->has_room() && body->added() >= body->wanted() + 2)
    return body->cut("this relay has no room for it");
  add_piece(own_, *body, piece);
}

void Copier::add_piece(Incoming& incoming, Body& body, const Piece& piece) {
  if (incoming.chunk.size() + piece.bytes.size() > kMaxChunkBytes)
    fail(Code::kCorrupt, "a chunk is too large");
  incoming.chunk += piece.bytes;
  if (!piece.ends_chunk) return;
  const size_t size = incoming.chunk.size();
  body.add({.last = piece.ends_body, .permille = piece.permille}, size,
           [packed = std::exchange(incoming.chunk, {})]() mutable { return std::move(packed); });
}

void Copier::cut(const Incoming& incoming, std::string_view why) {
  if (const auto body = incoming.body.lock()) body->cut(why);
}

}  // namespace tidemark

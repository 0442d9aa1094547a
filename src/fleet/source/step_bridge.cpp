#include "fleet/source/step_bridge.h"

namespace tidemark {

void StepBridge::begin(const BodyStart* start) {
  offer_.reset();
  chunks_ = {""};
  bytes_ = 0;
  if (start != nullptr && !start->offer.base.none() && start->first_chunk == 0 && start->first_byte == 0)
    offer_ = start->offer;
}

std::optional<LiveStep> StepBridge::take(const Piece& piece) {
  if (!offer_) return std::nullopt;
  bytes_ += piece.bytes.size();
  chunks_.back() += piece.bytes;
  // Steps go to followers of any release. A body in columns leads over the gap as a stored one.
  if (bytes_ > most_bytes_ || chunks_.size() > kMaxListItems || is_in_columns(chunks_.back())) {
    begin(nullptr);
    return std::nullopt;
  }
  if (!piece.ends_chunk) return std::nullopt;
  if (!piece.ends_body) {
    chunks_.emplace_back();
    return std::nullopt;
  }
  const Offer offer = *std::exchange(offer_, std::nullopt);
  const Step step{offer.base, offer.target.header, std::move(chunks_)};
  LiveStep live = LiveStep::of(step, offer.target.lineage, encode_frame(step), offer.target.slice);
  live.was_a_body = true;
  return live;
}

}  // namespace tidemark

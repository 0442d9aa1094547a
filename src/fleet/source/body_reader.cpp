#include "fleet/source/body_reader.h"

namespace tidemark {

BodyReader::BodyReader(const FleetContext& context, std::shared_ptr<Body> body, uint64_t follower,
                       uint64_t first_chunk, bool narrow, uint64_t best_speed)
    : context_(context),
      body_(std::move(body)),
      bookmark_(body_->add_bookmark({.follower = follower,
                                     .needed = first_chunk,
                                     .next = first_chunk,
                                     .narrow = narrow,
                                     .best_speed = best_speed})) {}

std::optional<Piece> BodyReader::next(size_t most_bytes, bool idle) {
  const Body::Part* part = body_->part(bookmark_->next);
  if (part == nullptr) {
    if (idle && !std::exchange(waited_, true) && bookmark_->ahead < body_->most_ahead()) {
      bookmark_->ahead = std::min(2 * bookmark_->ahead, body_->most_ahead());
      body_->reader_moved();
    }
    return std::nullopt;
  }
  const size_t size = std::min<uint64_t>(most_bytes, part->size - offset_);
  const bool ends_chunk = offset_ + size == part->size;
  Piece piece{ends_chunk, ends_chunk && part->last, part->permille, body_->total_bytes()};
  auto bytes = body_->read(*part, offset_, size);
  if (!bytes) return std::nullopt;
  piece.bytes = std::move(*bytes);
  offset_ = ends_chunk ? 0 : offset_ + size;
  if (ends_chunk) {
    ++bookmark_->next;
    waited_ = false;
    body_->reader_moved();
  }
  return piece;
}

}  // namespace tidemark

#include "fleet/source/body_reader.h"

namespace tidemark {
namespace {

// A search reads its chunk on the loop. Only the changes to what the follower has built come before the
// value.
constexpr uint64_t kMostSearchedChunks = 16;

}  // namespace

BodyReader::BodyReader(const FleetContext& context, std::shared_ptr<Body> body, uint64_t follower,
                       uint64_t first_chunk, bool narrow, uint64_t best_speed)
    : context_(context),
      body_(std::move(body)),
      bookmark_(body_->add_bookmark({.follower = follower,
                                     .needed = first_chunk,
                                     .next = first_chunk,
                                     .narrow = narrow,
                                     .best_speed = best_speed})) {}

void BodyReader::reuse(LeftoverPrint leftover) {
  leftover_ = std::move(leftover);
  unsearched_ = chunk();
  search_end_ = chunk() + kMostSearchedChunks;
}

void BodyReader::look_for_leftover(const Body::Part& part) {
  unsearched_ = chunk() + 1;
  const auto bytes = body_->read(part, 0, part.size);
  const auto run = bytes ? leftover_->find_in(*bytes) : std::nullopt;
  if (!run) return;
  search_end_ = 0;
  if (const size_t begin = std::max(run->begin, offset_); begin < run->end) run_ = {begin, run->end};
}

std::optional<Piece> BodyReader::next(size_t most_bytes, bool idle) {
  // First, since a read that fails loses the body.
  if (chunk() >= unsearched_ && chunk() < search_end_ && body_->part(chunk()) != nullptr)
    look_for_leftover(*body_->part(chunk()));
  const Body::Part* part = body_->part(bookmark_->next);
  if (part == nullptr) {
    if (idle && !std::exchange(waited_, true) && bookmark_->ahead < body_->most_ahead()) {
      bookmark_->ahead = std::min(2 * bookmark_->ahead, body_->most_ahead());
      body_->reader_moved();
    }
    return std::nullopt;
  }
  if (run_ && run_->begin == offset_) {
    const auto [begin, end] = *std::exchange(run_, std::nullopt);
    offset_ = end;
    return Piece{false, false, part->permille, body_->total_bytes(), leftover_->tail, end - begin};
  }
  const size_t size = std::min<uint64_t>(most_bytes, (run_ ? run_->begin : part->size) - offset_);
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

// One follower's way through a body, a piece at a time. Its bookmark is kept for a while after it is
// destroyed.
#pragma once

#include "fleet/frames.h"
#include "fleet/source/body.h"

namespace tidemark {

class BodyReader {
 public:
  BodyReader(const FleetContext& context, std::shared_ptr<Body> body, uint64_t follower, uint64_t first_chunk,
             bool narrow, uint64_t best_speed = 0);
  BodyReader(const BodyReader&) = delete;
  ~BodyReader() { bookmark_->left = context_.now(); }

  // The follower has this much of the first chunk, which must be ready and longer.
  void skip(uint64_t bytes) { offset_ = bytes; }
  // What the follower has of a lost body is left out, if one of the next chunks has it.
  void reuse(LeftoverPrint leftover);
  // For the chunks that are yet to be made.
  void want_stored_leaves(bool wanted) { bookmark_->wants_stored_leaves = wanted; }
  // Nothing if the chunk is not ready yet, or is lost(). `idle` says that the link has nothing else to carry.
  std::optional<Piece> next(size_t most_bytes, bool idle);
  [[nodiscard]] bool lost() const { return !body_->has_or_awaits(bookmark_->next); }
  // Whether that is because its link held up the fast lane.
  [[nodiscard]] bool evicted() const { return bookmark_->evicted; }
  // The follower no longer needs the chunks up to and including this one.
  void pass(uint64_t chunk) { body_->pass(bookmark_, chunk); }
  // The follower will not come back to this body.
  void give_up() { body_->give_up(bookmark_); }

  // The chunk that the next piece is of.
  [[nodiscard]] uint64_t chunk() const { return bookmark_->next; }
  [[nodiscard]] Rest rest() const {
    return {{.target = body_->target(), .body_id = body_->id()}, chunk(), offset_};
  }
  [[nodiscard]] bool between_chunks() const { return offset_ == 0; }
  [[nodiscard]] Body& body() const { return *body_; }

 private:
  void look_for_leftover(const Body::Part& part);

  const FleetContext& context_;
  const std::shared_ptr<Body> body_;
  const Body::BookmarkPtr bookmark_;
  uint64_t offset_ = 0;
  std::optional<LeftoverPrint> leftover_;
  uint64_t unsearched_ = 0;  // the first such chunk
  uint64_t search_end_ = 0;
  std::optional<LeftoverPrint::Run> run_;  // in the present chunk, and not before `offset_`
  bool waited_ = true;  // for this chunk. Every link is idle at first, which says nothing about its speed.
};

}  // namespace tidemark

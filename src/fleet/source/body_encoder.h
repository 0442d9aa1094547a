// Makes a body's chunks from this node's own tree, and holds the target for as long as that takes. If the
// old pages that this keeps are needed back, the body is cut short.
#pragma once

#include "fleet/source/body.h"
#include "fleet/source/body_target.h"
#include "fleet/source/cache_budget.h"
#include "transfer/encoder.h"
#include "transfer/stoppable_tree.h"

namespace tidemark {

class BodyEncoder : public std::enable_shared_from_this<BodyEncoder> {
 public:
  // `walked` is called after each walk.
  BodyEncoder(const FleetContext& context, std::shared_ptr<Body> body, std::shared_ptr<BodyTarget> target,
              ChunkLimits limits, std::function<void()> walked);
  ~BodyEncoder() { *stopped_ = true; }

  // As in Encoder.
  void borrow_from(Lender lender) { encoder_->borrow_from(std::move(lender)); }
  void patch_with(EditSeries edits) { encoder_->patch_with(std::move(edits)); }
  // For a blind delta, whose chunks it then signs.
  void join_patches(const ChangeRuns& runs, const PrimaryKey& key, const CacheBudget& budget);
  // Walks the tree for one more chunk, with that many threads to help read it.
  void walk(unsigned helpers);
  // As Encoder::rest, unless it is walking.
  void rest();
  // Reads its target from where that is now kept, unless it is walking.
  void follow_target();
  [[nodiscard]] bool walking() const { return walking_; }
  [[nodiscard]] const std::shared_ptr<BodyTarget>& target() const { return target_; }

 private:
  [[nodiscard]] TargetTree tree() const { return stoppable(target_->tree(), stopped_); }
  void charge_joins();
  void pack_chunk(Chunk chunk);

  const FleetContext& context_;
  const std::shared_ptr<Body> body_;
  const std::shared_ptr<BodyTarget> target_;
  const std::function<void()> walked_;
  const StopFlag stopped_ = std::make_shared<std::atomic<bool>>();
  const std::shared_ptr<Encoder> encoder_;
  const bool for_a_far_slice_;
  const PageSource* pages_ = target_->tree().pages.get();  // that the encoder reads
  const std::shared_ptr<void> hold_;
  const PrimaryKey* key_ = nullptr;
  std::optional<Charge> joins_;
  const CacheBudget* budget_ = nullptr;
  uint64_t joining_bytes_ = 0;  // after the last walk, and so likely during the next
  bool walking_ = false;
  bool rested_ = true;
};

}  // namespace tidemark

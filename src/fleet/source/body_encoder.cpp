#include "fleet/source/body_encoder.h"

#include <spdlog/spdlog.h>

#include "fleet/source/encoding.h"
#include "replica/signed_patches.h"
#include "transfer/clipped_tree.h"

namespace tidemark {
namespace {

// The best effort is some thirty times slower, and the target is held meanwhile.
constexpr uint64_t kMostBestChunks = 64;

// A clipped tree can take megabytes, so a body that waits for its link keeps none.
Chunk next_clipped_chunk(Encoder& encoder, const TargetTree& whole, const Slice& slice,
                         SpareThreads threads) {
  encoder.move_to(clip(whole, slice.ranges()));
  Chunk chunk = encoder.next(threads);
  encoder.move_to(whole);
  return chunk;
}

}  // namespace

BodyEncoder::BodyEncoder(const FleetContext& context, std::shared_ptr<Body> body,
                         std::shared_ptr<BodyTarget> target, ChunkLimits limits, std::function<void()> walked)
    : context_(context),
      body_(std::move(body)),
      target_(std::move(target)),
      walked_(std::move(walked)),
      encoder_(std::make_shared<Encoder>(tree(), body_->floors(), limits)),
      for_a_far_slice_(body_->target().slice && limits.first_bytes <= limits.bytes / 4),
      hold_(context.hold(target_->position().version(), [this] { body_->let_go(); })) {}

void BodyEncoder::join_patches(const ChangeRuns& runs, const PrimaryKey& key, const CacheBudget& budget) {
  encoder_->join_patches(runs, body_->transfer().last_base.value());
  key_ = &key;
  budget_ = &budget;
  joins_.emplace(budget.joins);
}

void BodyEncoder::rest() {
  if (walking_ || std::exchange(rested_, true)) return;
  encoder_->rest();
  if (joins_) joins_->set(0);
}

void BodyEncoder::charge_joins() {
  joins_->set(joining_bytes_ = encoder_->joining_bytes());
  if (budget_->joins.bytes() > budget_->memory_for_joins()) rest();
}

void BodyEncoder::follow_target() {
  const PageSource* pages = target_->tree().pages.get();
  if (!walking_ && std::exchange(pages_, pages) != pages) encoder_->move_to(tree());
}

void BodyEncoder::walk(unsigned helpers) {
  rested_ = false;
  walking_ = true;
  encoder_->send_stored_leaves(body_->choose_stored_leaves());
  if (joins_) joins_->set(joining_bytes_);
  context_.offload(
      context_.workers,
      [&replica = context_.replica, encoder = encoder_, threads = SpareThreads{&context_.workers, helpers},
       tree = tree(), slice = body_->target().slice] {
        if (slice_id_of(slice) == replica.options().slice) return next_chunk(*encoder, replica, threads);
        return noting_damage(replica, [&] { return next_clipped_chunk(*encoder, tree, *slice, threads); });
      },
      [weak = weak_from_this()](std::expected<Chunk, Error> chunk) {
        const auto self = weak.lock();
        if (!self) return;
        self->walking_ = false;
        self->follow_target();
        if (self->joins_) self->charge_joins();
        if (chunk) {
          self->pack_chunk(std::move(*chunk));
        } else {
          spdlog::warn("cannot encode version {}: {}", self->body_->target().version(), chunk.error().what());
          self->body_->cut("it cannot be encoded");
        }
        self->walked_();
      });
}

void BodyEncoder::pack_chunk(Chunk chunk) {
  // A link is often idle while the workers get going.
  const bool hurried = body_->take_hurry() && body_->added() > body_->most_ahead();
  // Such a body is over before its link has shown how narrow it is. The first chunk covers the time for the
  // rest.
  const bool likely_narrow = for_a_far_slice_ && body_->added() > 0;
  const bool best = (body_->narrow() || likely_narrow) && body_->added() < kMostBestChunks;
  const Effort effort =
      best ? (hurried ? Effort::kNormal : Effort::kBest) : (hurried ? Effort::kFast : Effort::kNormal);
  const size_t raw_bytes = chunk.raw.size();
  body_->add(chunk, raw_bytes,
             [raw = std::move(chunk.raw), effort, packing = body_->transfer().packing,
              key = chunk.patched != 0 ? key_ : nullptr, target = body_->target().header]() mutable {
               if (key != nullptr) sign_blind_chunk(*key, target, raw);
               return pack(std::exchange(raw, {}), effort, packing);
             });
}

}  // namespace tidemark

// Makes a body's chunks from this node's own tree, and holds the target for as long as that takes. If the
// old pages that this keeps are needed back, the body is cut short.
#pragma once

#include "fleet/source/body.h"
#include "transfer/encoder.h"

namespace tidemark {

class BodyEncoder : public std::enable_shared_from_this<BodyEncoder> {
 public:
  // `walked` is called after each walk.
  BodyEncoder(const FleetContext& context, std::shared_ptr<Body> body, SealedPtr target,
              std::function<void()> walked);

  // Walks the tree for one more chunk, with that many threads to help read it.
  void walk(unsigned helpers);
  // As Encoder::rest, unless it is walking.
  void rest();
  [[nodiscard]] bool walking() const { return walking_; }
  [[nodiscard]] const SealedPtr& target() const { return target_; }

 private:
  void pack_chunk(Chunk chunk);

  const FleetContext& context_;
  const std::shared_ptr<Body> body_;
  const SealedPtr target_;
  const std::function<void()> walked_;
  const std::shared_ptr<Encoder> encoder_;
  std::shared_ptr<void> hold_;
  bool walking_ = false;
  bool rested_ = true;
};

}  // namespace tidemark

// A delta that is rebuilt in memory as it arrives, and ends as one step in the log. Its pages are compressed
// by a later checkpoint, once the version is shown. Until its end, none of it is durable here.
#pragma once

#include "replica/logged_step.h"
#include "replica/offer.h"
#include "transfer/rebuilder.h"

namespace tidemark {

// The pages' worth of memory that they take, if so many of them are pending leaves.
uint64_t pages_in_memory(uint64_t pages, uint64_t pending);

// After any error it is good only for take_chunks().
class BodyInMemory {
 public:
  BodyInMemory(Store& store, const Offer& offer);
  BodyInMemory(const BodyInMemory&) = delete;
  ~BodyInMemory() { store_.steps().discard(); }

  // It trusts patched leaves. Takes `packed` unless it throws, as Rebuilder::apply does.
  void apply(Bytes raw, std::string& packed);
  // Logs the step, and moves the tip to it. Throws kCorrupt if the root is not the signed one.
  void finish(const std::function<std::string(const LoggedChunks&)>& encode, const Label& label);
  std::vector<std::string> take_chunks() { return std::move(chunks_); }

  [[nodiscard]] uint64_t packed_bytes() const { return packed_bytes_; }
  // As Rebuilder::floors, were this body abandoned now.
  [[nodiscard]] Floors floors(const Floors& base) const {
    return rebuilder_.floors_if_abandoned(target_.point.version, base);
  }

 private:
  Store& store_;
  const SignedHeader target_;
  Rebuilder rebuilder_;
  std::vector<std::string> chunks_;
  uint64_t packed_bytes_ = 0;
  uint64_t pages_ = 0;
};

}  // namespace tidemark

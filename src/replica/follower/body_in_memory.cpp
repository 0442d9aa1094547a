#include "replica/follower/body_in_memory.h"

namespace tidemark {

uint64_t pages_in_memory(uint64_t pages, uint64_t pending) {
  // Most take a sixteenth of a page, or less.
  constexpr uint64_t kPendingLeavesPerPage = 8;
  return pages - std::min(pages, pending) + pending / kPendingLeavesPerPage;
}

BodyInMemory::BodyInMemory(Store& store, const Offer& offer)
    : store_(store), target_(offer.target.header), rebuilder_(store.steps().open()) {
  rebuilder_.trust_patches();
}

void BodyInMemory::apply(Bytes raw, std::string& packed) {
  const ChunkInfo info = describe_chunk(raw);
  store_.steps().reserve(pages_ += pages_in_memory(info.pages, info.patched));
  rebuilder_.apply(raw);
  packed_bytes_ += packed.size();
  chunks_.push_back(std::move(packed));
}

void BodyInMemory::finish(const std::function<std::string(const LoggedChunks&)>& encode, const Label& label) {
  require_signed_root(rebuilder_.root(), target_);
  store_.steps().finish(encode({{chunks_.begin(), chunks_.end()}, true}), {rebuilder_.root(), label});
}

}  // namespace tidemark

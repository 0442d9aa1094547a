// The leaf patches of a live step, with which a follower applies it blind: without reading the leaves that it
// changes. The root's hash proves the hashes in them, but not that they make those leaves. So the primary
// signs them, and no relay can have a follower show a version that it cannot serve.
#pragma once

#include <span>

#include "history/signed_header.h"

namespace tidemark {

struct SignedPatches {
  // What they belong to.
  struct Step {
    const Point& base;
    const SignedHeader& target;
    std::span<const std::string> chunks;
  };

  std::vector<std::string> packed;  // for each chunk
  Signature signature{};

  void sign(const PrimaryKey& key, const Step& step);
  [[nodiscard]] bool signed_by(const KeyRing& keys, const Step& step) const;
};

// The same for a raw chunk of a blind delta that has patched leaves. It names its bases itself.
void sign_blind_chunk(const PrimaryKey& key, const SignedHeader& target, std::string& raw);
[[nodiscard]] bool is_signed_blind_chunk(const KeyRing& keys, const SignedHeader& target, Bytes raw);

}  // namespace tidemark

#include "replica/signed_patches.h"

namespace tidemark {
namespace {

constexpr std::string_view kPurpose = "leaf patches";

std::string signed_bytes(const SignedPatches& patches, const SignedPatches::Step& step) {
  std::string out;
  put_fixed(out, step.base);
  step.target.encode(out);
  for (size_t i = 0; i < step.chunks.size(); ++i) {
    put_fixed(out, sha256({step.chunks[i]}));
    put_fixed(out, sha256({patches.packed.at(i)}));
  }
  return out;
}

}  // namespace

void SignedPatches::sign(const PrimaryKey& key, const Step& step) {
  signature = key.sign(kPurpose, signed_bytes(*this, step));
}

bool SignedPatches::signed_by(const KeyRing& keys, const Step& step) const {
  return packed.size() == step.chunks.size() && keys.verify(kPurpose, signed_bytes(*this, step), signature);
}

}  // namespace tidemark

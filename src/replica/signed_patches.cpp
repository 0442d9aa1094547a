#include "replica/signed_patches.h"

#include "transfer/chunk.h"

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

constexpr std::string_view kBlindChunkPurpose = "blind chunk";
static_assert(sizeof(Signature) == kChunkSignatureBytes);

std::string signed_bytes(const SignedHeader& target, Bytes raw) {
  std::string out;
  target.encode(out);
  put_fixed(out, sha256({raw.substr(0, raw.size() - sizeof(Signature))}));
  return out;
}

}  // namespace

void SignedPatches::sign(const PrimaryKey& key, const Step& step) {
  signature = key.sign(kPurpose, signed_bytes(*this, step));
}

bool SignedPatches::signed_by(const KeyRing& keys, const Step& step) const {
  return packed.size() == step.chunks.size() && keys.verify(kPurpose, signed_bytes(*this, step), signature);
}

void sign_blind_chunk(const PrimaryKey& key, const SignedHeader& target, std::string& raw) {
  store_fixed(&raw.at(raw.size() - sizeof(Signature)),
              key.sign(kBlindChunkPurpose, signed_bytes(target, raw)));
}

bool is_signed_blind_chunk(const KeyRing& keys, const SignedHeader& target, Bytes raw) {
  return raw.size() >= sizeof(Signature) &&
         keys.verify(kBlindChunkPurpose, signed_bytes(target, raw),
                     load_fixed<Signature>(raw.data() + raw.size() - sizeof(Signature)));
}

}  // namespace tidemark

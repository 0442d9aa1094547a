#include "fleet/source/signings.h"

#include <spdlog/spdlog.h>

#include "base/printable.h"
#include "fleet/source/encoding.h"

namespace tidemark {
namespace {

// A relay that is late with its steps gathers them.
constexpr size_t kMostOpen = 64;

using Claims = std::vector<std::pair<SlicePtr, Signature>>;

std::vector<SealedPtr> authentic_slices(Replica& replica, const Sealed& whole, const Claims& claims) {
  std::vector<SealedPtr> slices;
  if (!whole.position.authentic(replica.keys())) return slices;
  for (const auto& [slice, signature] : claims) {
    auto sliced = try_slice(replica, whole, slice);
    if (!sliced) continue;
    sliced->position.header.signature = signature;
    if (sliced->position.header.signed_by(replica.keys())) {
      slices.push_back(std::make_shared<const Sealed>(std::move(*sliced)));
    } else {
      spdlog::warn("the signature that came for slice {} at version {} is not the primary's",
                   printable(slice->name()), whole.position.version());
    }
  }
  return slices;
}

}  // namespace

void Signings::take(const SigningStart& start, const SealedPtr& whole) {
  // The primary ends one before it begins the next.
  std::erase_if(open_, [](const auto& each) { return !each.second.signatures; });
  if (!slices_.awaits_any() && !slices_.late()) return;
  // Steps will reach the oldest, and the next body will end at one of the newest.
  if (open_.size() == kMostOpen) {
    const auto middle = std::next(open_.begin(), kMostOpen / 2);
    open_.erase(middle->first == body_target_ ? std::next(middle) : middle);
  }
  open_.emplace(start.point.version, Signing());
  if (whole) reach(whole);
}

void Signings::take(const SliceSignatures& signatures) {
  const auto found = std::ranges::find_if(open_, [](const auto& each) { return !each.second.signatures; });
  if (found == open_.end() || found->first != signatures.whole.point.version) {
    for (const SliceSignature& missed : signatures.signatures) slices_.defer_request(missed.slice, {});
    return;
  }
  found->second.signatures = signatures;
  if (found->second.whole) check(std::move(open_.extract(found).mapped()));
}

void Signings::forget() {
  std::erase_if(open_, [](const auto& each) { return each.second.whole != nullptr; });
}

void Signings::reach(const SealedPtr& whole) {
  const Version version = whole->position.version();
  for (auto next = open_.begin(); next != open_.end() && next->first <= version;) {
    const auto each = next++;
    Signing& signing = each->second;
    if (each->first == version) signing.whole = whole;
    if (!signing.whole) {
      open_.erase(each);  // a body has passed over it
    } else if (signing.signatures) {
      check(std::move(open_.extract(each).mapped()));
    }
  }
}

void Signings::check(Signing signing) {
  Claims claims;
  for (const auto& [id, number, signature] : signing.signatures->signatures) {
    SlicePtr slice = context_.slices.find(id);
    if (!slice || slice->number() != number || !slices_.awaits(id)) continue;
    slices_.defer_request(id, Instant::max());
    claims.emplace_back(std::move(slice), signature);
  }
  if (claims.empty()) return;
  // Another run of the primary may have signed the same version with another header.
  const Sealed whole{signing.whole->snapshot, {signing.signatures->whole, signing.whole->position.lineage}};
  context_.offload(
      context_.workers,
      [&replica = context_.replica, whole, claims] { return authentic_slices(replica, whole, claims); },
      [this, claims](const std::expected<std::vector<SealedPtr>, Error>& slices) {
        for (const auto& [slice, signature] : claims)
          slices_.defer_request(slice->id(), context_.now() + context_.tuning.report_interval);
        if (slices) slices_.take(*slices);
      });
}

}  // namespace tidemark

#include "fleet/source/slice_signer.h"

#include "fleet/source/encoding.h"
#include "replica/primary/primary.h"

namespace tidemark {
namespace {

// Signing takes this part of a core at most, over ten report intervals...
constexpr int kShareOfACore = 7;
constexpr int kReportsOfCredit = 10;
// ...unless requests would then wait for longer than this many.
constexpr int kMostReportsOfRest = 5;

}  // namespace

void SliceSigner::take(const SignRequest& request) {
  requested_.insert(request.slices.begin(), request.slices.end());
  schedule();
}

void SliceSigner::schedule() {
  if (requested_.empty() || std::exchange(busy_, true)) return;
  context_.loop.post_after(std::max(next_ - context_.now(), Duration()), [this] { sign(); });
}

void SliceSigner::sign() {
  std::vector<SlicePtr> slices;
  for (const SliceId id : std::exchange(requested_, {})) {
    if (names_.overruled().contains(id)) continue;
    if (SlicePtr slice = context_.slices.find(id); slice && slices.size() < kMaxListItems)
      slices.push_back(std::move(slice));
  }
  const SealedPtr whole = source_.head();
  busy_ = whole && !slices.empty() && !context_.slices_in_doubt && !source_.token_gate().shut();
  if (!busy_) return;
  next_ = context_.now() + context_.tuning.tick / 2;
  source_.deliver(SigningStart{whole->position.point()});
  context_.workers.post([this, whole, slices = std::move(slices)] {
    const Instant began = context_.now();
    SliceSignatures made{whole->position.header};
    for (const SlicePtr& slice : slices) {
      auto sliced = try_slice(context_.replica, *whole, slice);
      if (!sliced) continue;
      sliced->position.header.sign(primary_.key());
      made.signatures.push_back({slice->id(), slice->number(), sliced->position.header.signature});
    }
    context_.loop.post([this, made = std::move(made), cost = context_.now() - began] { finish(made, cost); });
  });
}

void SliceSigner::finish(const SliceSignatures& signed_slices, Duration cost) {
  const Instant now = context_.now();
  const Duration report = context_.tuning.report_interval;
  paid_ = std::max(paid_, now - kReportsOfCredit * report) + kShareOfACore * cost;
  next_ = std::max(next_, std::min(paid_, now + kMostReportsOfRest * report));
  // Requests were repeated meanwhile. Whoever missed the start asks again on delivery.
  for (const SliceSignature& each : signed_slices.signatures) requested_.erase(each.slice);
  source_.deliver(signed_slices);
  busy_ = false;
  schedule();
}

}  // namespace tidemark

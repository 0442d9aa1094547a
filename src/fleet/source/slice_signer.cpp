#include "fleet/source/slice_signer.h"

#include "fleet/source/encoding.h"
#include "replica/primary/primary.h"

namespace tidemark {
namespace {

// A queue takes this part of a core at most, over ten report intervals...
constexpr int kShareOfACore = 7;
constexpr int kReportsOfCredit = 10;
// ...unless requests would then wait for longer than this many.
constexpr int kMostReportsOfRest = 5;
// About a tenth of a second of clipping.
constexpr size_t kLeastRangesInAPart = 8192;
// Clipping so few takes little longer than the signature.
constexpr size_t kFewRanges = 8;
// Each part is at another version, which relays must hold.
constexpr size_t kMostParts = 8;

}  // namespace

void SliceSigner::take(const SignRequest& request) {
  const Instant lately = context_.now() - 2 * context_.tuning.report_interval;
  for (const SliceId id : request.slices) {
    const auto has_it = [&](const Queue& queue) {
      return queue.waiting.contains(id) || queue.round.contains(id);
    };
    if (std::ranges::any_of(queues_, has_it)) continue;
    const auto last = signed_at_.find(id);
    const bool often = last != signed_at_.end() && last->second >= lately;
    queues_[ranges_in({id}) <= kFewRanges ? kSmall : often ? kSignedLately : kOther].waiting.insert(id);
  }
  schedule();
}

void SliceSigner::schedule() {
  Instant due = Instant::max();
  for (const Queue& queue : queues_) {
    if (!queue.round.empty()) due = next_;
    if (!queue.waiting.empty()) due = std::min(due, std::max(next_, queue.rested));
  }
  if (busy_ || due == Instant::max() || std::exchange(wake_, due) == due) return;
  context_.loop.post_after(std::max(due - context_.now(), Duration()), [this, due] {
    if (wake_ != due) return;
    wake_ = Instant::max();
    sign();
  });
}

size_t SliceSigner::ranges_in(const std::set<SliceId>& ids) const {
  size_t ranges = 0;
  for (const SliceId id : ids) {
    if (const SlicePtr slice = context_.slices.find(id)) ranges += slice->ranges().ranges().size();
  }
  return ranges;
}

void SliceSigner::take_part(Queue& queue, std::vector<SlicePtr>& slices) {
  size_t& ranges = queue.ranges_being_signed;
  while (!queue.round.empty() && ranges < queue.part_ranges && slices.size() < kMaxListItems) {
    const SliceId id = queue.round.extract(queue.round.begin()).value();
    SlicePtr slice = context_.slices.find(id);
    if (!slice || names_.overruled().contains(id)) continue;
    ranges += slice->ranges().ranges().size();
    slices.push_back(std::move(slice));
  }
}

void SliceSigner::sign() {
  size_t ranges = 0;
  for (Queue& queue : queues_) {
    if (queue.round.empty() && context_.now() >= queue.rested) {
      queue.round.swap(queue.waiting);
      queue.part_ranges = std::max(kLeastRangesInAPart, ranges_in(queue.round) / kMostParts + 1);
    }
    queue.ranges_being_signed = 0;
    ranges += ranges_in(queue.round);
  }
  std::vector<SlicePtr> slices;
  for (size_t turns = 0; turns < kKinds && (slices.empty() || ranges < kLeastRangesInAPart); ++turns) {
    turn_ = (turn_ + 1) % kKinds;
    take_part(queues_[turn_], slices);
  }

  const SealedPtr whole = source_.head();
  busy_ = whole && !slices.empty() && !context_.slices_in_doubt && !source_.token_gate().shut();
  if (!busy_) return schedule();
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
  double ranges = 0;
  for (const Queue& queue : queues_) ranges += static_cast<double>(queue.ranges_being_signed);
  for (Queue& queue : queues_) {
    if (queue.ranges_being_signed == 0) continue;
    const auto its_cost =
        std::chrono::round<Duration>(cost * (static_cast<double>(queue.ranges_being_signed) / ranges));
    queue.paid = std::max(queue.paid, now - kReportsOfCredit * report) + kShareOfACore * its_cost;
    queue.rested = std::min(queue.paid, now + kMostReportsOfRest * report);
  }
  std::erase_if(signed_at_, [&](const auto& each) { return now - each.second > 2 * report; });
  for (const SliceSignature& each : signed_slices.signatures) {
    signed_at_[each.slice] = now;
    // Requests were repeated meanwhile. Whoever missed the start asks again on delivery.
    for (Queue& any : queues_) any.waiting.erase(each.slice);
  }
  source_.deliver(signed_slices);
  busy_ = false;
  schedule();
}

}  // namespace tidemark

#include "fleet/uplink/id_fetcher.h"

namespace tidemark {
namespace {

constexpr int kRestPerRequest = 3;
constexpr Duration kShortestPause = std::chrono::milliseconds(200);
constexpr Duration kLongestPause = std::chrono::minutes(5);

}  // namespace

void IdFetcher::attach(Link* link) {
  link_ = link != nullptr && link->protocol() >= 3 ? link : nullptr;
  pause_ = kShortestPause;
  if (link_ != nullptr) ask(context_.replica.shared_ids().beyond());
}

void IdFetcher::take(const IdBatches& arrived) {
  if (link_ != nullptr) link_->send(encode_frame(IdAck{}));
  for (const std::string& batch : arrived.batches) context_.replica.shared_ids().take(batch);
  if (!arrived.requested || !asked_) return tick();
  const Duration rest = kRestPerRequest * (context_.now() - *asked_);
  asked_.reset();
  next_ask_ = context_.now() + rest;
  if (!arrived.batches.empty()) {
    before_ = IdRange().before;
    pause_ = kShortestPause;
  }
  context_.loop.post_after(rest, [this] { tick(); });
}

void IdFetcher::tick() {
  if (link_ == nullptr || asked_ || context_.now() < next_ask_) return;
  if (const auto gap = context_.replica.shared_ids().gap_before(before_)) return ask(*gap);
  if (std::exchange(before_, IdRange().before) == IdRange().before) return;
  round_ended_ = true;
  // A relay may still be fetching them itself.
  next_ask_ = context_.now() + pause_;
  pause_ = std::min(2 * pause_, kLongestPause);
}

bool IdFetcher::busy() const {
  return link_ != nullptr && (asked_ || (!round_ended_ && context_.replica.shared_ids().gap_before(before_)));
}

void IdFetcher::ask(const IdRange& range) {
  asked_ = context_.now();
  round_ended_ = false;
  before_ = range.before;
  link_->send(encode_frame(IdRequest{range}));
}

}  // namespace tidemark

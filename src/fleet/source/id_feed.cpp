#include "fleet/source/id_feed.h"

namespace tidemark {
namespace {

constexpr size_t kLargestWindow = 256 << 10;
// A quarter of a second at 15,000 commits a second.
constexpr size_t kAheadBytes = 64 << 10;
constexpr size_t kRequestedBytes = 8 << 10;
constexpr size_t kTrickleBytesPerSecond = 512;
constexpr size_t kShareOfCap = 8;
// Of TLS and TCP, so that even an empty frame says something of the link.
constexpr size_t kFrameOverhead = 64;
constexpr Duration kLongestDelay = std::chrono::seconds(1);  // that ids should add to the data behind them
// For this long after a wait has run out, the data goes without one.
constexpr Duration kSlowSpell = std::chrono::seconds(30);

}  // namespace

IdFeed::IdFeed(const FleetContext& context, Link& link, Flow& flow, const Hello& hello,
               std::function<bool()> confirming)
    : context_(context),
      link_(link),
      flow_(flow),
      paced_(hello.pace_ms != 0),
      cap_(hello.max_bytes_per_second),
      confirming_(std::move(confirming)),
      longest_wait_(kLongestDelay + 4 * flow.round_trip()),
      joined_at_(hello.follower.row.version),
      sent_{hello.follower.row.version, UINT64_MAX} {}

size_t IdFeed::rate() const {
  const size_t share = cap_ != 0 ? std::max<size_t>(cap_ / kShareOfCap, 1) : SIZE_MAX;
  return paced_ || flow_.lately_narrow(context_.now()) ? std::min(share, kTrickleBytesPerSecond) : share;
}

bool IdFeed::may_send() const {
  return link_.protocol() >= 3 && context_.now() >= next_send_ && (in_flight_.empty() || bytes_ < window_);
}

bool IdFeed::send_up_to(Version version) {
  if (send_in_order(version)) return false;
  send_newest(version);
  return true;
}

bool IdFeed::send_in_order(Version version) {
  const Instant now = context_.now();
  if (link_.protocol() < 3 || rate() <= kTrickleBytesPerSecond || now < slow_until_ || !confirming_()) {
    wait_.reset();
    return false;
  }
  for (;;) {
    auto batches =
        context_.replica.shared_ids().oldest(sent_, version, std::min({kAheadBytes, room(), rate()}));
    if (batches.empty()) {
      if (wait_ && version >= wait_->version) wait_.reset();
      return false;
    }
    if (!may_send()) break;
    sent_ = IdBatch::head_of(batches.back()).mark;
    send({.batches = std::move(batches)});
  }
  setback_.joined_at = joined_at_;
  if (!wait_) wait_ = Wait{now, version};
  if (now - wait_->since < longest_wait_) return true;
  wait_.reset();
  slow_until_ = now + kSlowSpell;
  return false;
}

void IdFeed::send_newest(Version version) {
  const auto newest = [&](const IdRange& range, size_t most) {
    return context_.replica.shared_ids().newest(range, version, std::min({most, room(), rate()}));
  };
  if (!may_send()) return;
  if (auto batches = newest({.after = sent_}, kAheadBytes); !batches.empty()) {
    sent_ = IdBatch::head_of(batches.back()).mark;
    if (fits_cap(batches)) send({.batches = std::move(batches)});
  }
  if (!request_ || !may_send()) return;
  auto batches = newest(std::exchange(request_, std::nullopt).value_or(IdRequest()).range, kRequestedBytes);
  if (!fits_cap(batches)) batches.clear();
  send({.batches = std::move(batches), .requested = true});
}

// One batch always goes whole, and under a tiny cap the data would wait so long that the follower leaves.
bool IdFeed::fits_cap(const std::vector<std::string>& batches) const {
  return batches.empty() || flow_.cap_allows(batches.back().size(), kLongestDelay / 2);
}

void IdFeed::take(const IdRequest& request) { request_ = request; }

void IdFeed::take(const IdAck& /*ack*/) {
  if (in_flight_.empty()) return;
  const InFlight frame = in_flight_.front();
  in_flight_.pop_front();
  bytes_ -= frame.bytes;
  const Duration took = std::max<Duration>(context_.now() - frame.sent, std::chrono::microseconds(100));
  const Duration allowed = kLongestDelay + 2 * flow_.round_trip();
  const double fits = static_cast<double>(frame.bytes_with_earlier) * to_seconds(allowed) / to_seconds(took);
  const auto window = static_cast<size_t>(std::min<double>(fits, kLargestWindow));
  window_ = took > allowed ? window : std::max(window_, window);
}

void IdFeed::take(const Setback& earlier) {
  const bool gained_nothing = earlier.joined_at == joined_at_;
  slow_until_ = setback_.slow_until = gained_nothing ? context_.now() + kSlowSpell : earlier.slow_until;
}

std::optional<IdFeed::Setback> IdFeed::setback() const {
  if (!setback_.joined_at && context_.now() >= setback_.slow_until) return std::nullopt;
  return Setback{setback_.joined_at, setback_.slow_until, context_.now()};
}

void IdFeed::send(IdBatches batches) {
  Message frame = encode_frame(std::move(batches));
  const Instant now = context_.now();
  const size_t bytes = frame->size() + kFrameOverhead;
  bytes_ += bytes;
  in_flight_.push_back({now, bytes, bytes_});
  flow_.count_against_cap(frame->size(), now);
  next_send_ = now + from_millis(1000 * frame->size() / rate());
  link_.send(std::move(frame));
}

}  // namespace tidemark

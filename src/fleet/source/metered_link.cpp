#include "fleet/source/metered_link.h"

namespace tidemark {
namespace {

// What TLS, TCP and acknowledgements add, and what pulses and proofs take, so that a rate holds on the wire.
constexpr double kWireOverhead = 1.05;
constexpr double kPulseBytesPerSecond = 800;
constexpr uint64_t kLeastPart = 3 << 10;
constexpr uint64_t kPartsPerSecond = 4;

bool is_routine(const Message& message) { return is_one_of<Pulse, Ping, Proof, Waiting>(message); }

}  // namespace

double MeteredLink::seconds_per_byte() const {
  const auto rate = static_cast<double>(rate_);
  return rate_ == 0 ? 0 : kWireOverhead / std::max(rate - kPulseBytesPerSecond, rate / 2);
}

Duration MeteredLink::time_for(size_t bytes) const {
  const std::chrono::duration<double> time(static_cast<double>(bytes) * seconds_per_byte());
  return std::chrono::duration_cast<Duration>(time);
}

// What was sent ahead of the old rate is paid for at the higher of the two.
void MeteredLink::set_limits(uint64_t bytes_per_second, std::optional<uint64_t> credit) {
  const double before = seconds_per_byte();
  rate_ = bytes_per_second;
  credit_ = rate_ != 0 && credit ? *credit : UINT64_MAX;
  if (const Instant now = context_.now(); next_send_ > now) {
    next_send_ = now + std::chrono::duration_cast<Duration>((next_send_ - now) *
                                                            std::min(seconds_per_byte() / before, 1.0));
  }
  send_what_is_due();
}

void MeteredLink::give_up_waiting() {
  revocations_.clear();
  waiting_.clear();
  offset_ = waiting_bytes_ = 0;
  sends_parcels_ = false;
  parcel_.reset();
  set_limits(0, std::nullopt);
}

void MeteredLink::pass_on(Message message) {
  sent_ += message->size();
  link_->send(std::move(message));
}

void MeteredLink::send(Message message) {
  if (!queues() || is_routine(message)) return pass_on(std::move(message));
  if (waiting_bytes_ == 0) next_excuse_ = context_.now() + context_.tuning.excuse_interval;
  waiting_bytes_ += message->size();
  std::deque<Message>& queue = is_one_of<Revoked>(message) ? revocations_ : waiting_;
  queue.push_back(std::move(message));
  send_what_is_due();
}

void MeteredLink::send_together(std::vector<Message> messages) {
  if (queues() && !std::ranges::all_of(messages, is_routine)) return Link::send_together(std::move(messages));
  for (const Message& message : messages) sent_ += message->size();
  link_->send_together(std::move(messages));
}

void MeteredLink::notify_when_drained(size_t bytes) {
  if (waiting_bytes_ == 0) return link_->notify_when_drained(bytes);
  drain_at_ = bytes;
}

void MeteredLink::take(const Lacking& lacking) {
  if (!parcel_) fail(Code::kCorrupt, "a follower answered a manifest that it was not sent");
  const std::vector<Message> scraps = parcel_->scraps_for(lacking);
  parcel_.reset();
  waiting_.insert(waiting_.begin(), scraps.begin(), scraps.end());
  for (const Message& scrap : scraps) waiting_bytes_ += scrap->size();
  send_what_is_due();
}

Message MeteredLink::take_next() {
  std::deque<Message>& queue = revocations_.empty() ? waiting_ : revocations_;
  Message message = queue.front();
  if (sends_parcels_ && &queue == &waiting_ && offset_ == 0) {
    parcel_ = Parcel::of(message);
    if (parcel_) {
      queue.pop_front();
      waiting_bytes_ -= message->size();
      return parcel_->manifest();
    }
  }
  const uint64_t most = rate_ == 0 ? kMaxMessageBytes / 2
                                   : std::max(kLeastPart, std::min(rate_ / kPartsPerSecond, credit_left()));
  if (&queue == &revocations_ || (offset_ == 0 && message->size() <= most)) {
    queue.pop_front();
    waiting_bytes_ -= message->size();
    return message;
  }
  Part part{.bytes = message->substr(offset_, most)};
  waiting_bytes_ -= part.bytes.size();
  offset_ += part.bytes.size();
  part.last = offset_ == message->size();
  if (part.last) {
    queue.pop_front();
    offset_ = 0;
  }
  return encode_frame(std::move(part));
}

void MeteredLink::send_what_is_due() {
  const Instant now = context_.now();
  timer_.reset();
  while (waiting_bytes_ > 0 && next_send_ <= now && may_go_on()) {
    Message message = take_next();
    next_send_ = std::max(next_send_, now - context_.tuning.tick) + time_for(message->size());
    pass_on(std::move(message));
  }
  if (waiting_bytes_ == 0) {
    if (const auto bytes = std::exchange(drain_at_, {})) link_->notify_when_drained(*bytes);
    return;
  }
  // Or the follower would leave a source that has newer versions and sends none.
  if (now >= next_excuse_) {
    next_excuse_ = now + context_.tuning.excuse_interval;
    if (!is_stalled(*link_)) pass_on(encode_frame(Waiting{}));
  }
  timer_ = std::make_shared<bool>();
  const Instant next = may_go_on() ? std::min(next_send_, next_excuse_) : next_excuse_;
  context_.loop.post_after(next - now, [this, timer = std::weak_ptr(timer_)] {
    if (!timer.expired()) send_what_is_due();
  });
}

}  // namespace tidemark

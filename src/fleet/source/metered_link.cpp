#include "fleet/source/metered_link.h"

#include <cmath>
#include <utility>

namespace tidemark {
namespace {

// What TLS and TCP add, so that a rate holds on the wire.
constexpr double kWireOverhead = 1.05;
// The same for a frame in a packet of its own, with its acknowledgement and what the follower says in turn.
constexpr size_t kLoneFrameOverhead = 200;
constexpr uint64_t kLeastPart = 3 << 10;
// What forwarded replies may run ahead of a rate: the last part of data, and a tunnel's handshake.
constexpr uint64_t kRepliesLead = 2 * kLeastPart;
constexpr uint64_t kPartsPerSecond = 4;
constexpr size_t kFullPacket = 1500;
constexpr Duration kLongestPause = std::chrono::seconds(2);
// A mark and its return take about 200 bytes of a budget.
constexpr uint64_t kLeastMarked = 32 << 10;

bool is_routine(const Message& message) { return is_one_of<Pulse, Ping, Proof, Waiting>(message); }

}  // namespace

double MeteredLink::seconds_per_byte() const {
  return rate_ == 0 ? 0 : kWireOverhead / static_cast<double>(rate_);
}

Duration MeteredLink::time_for(size_t bytes) const {
  const std::chrono::duration<double> time(static_cast<double>(bytes) * seconds_per_byte());
  return std::chrono::duration_cast<Duration>(time);
}

Instant MeteredLink::next_turn() const {
  return next_send_ - time_for(tunnelled_.empty() ? 0 : kRepliesLead);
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
  tunnelled_.clear();
  waiting_.clear();
  window_.reset();
  offset_ = waiting_bytes_ = 0;
  sends_parcels_ = false;
  parcel_.reset();
  set_limits(0, std::nullopt);
}

void MeteredLink::keep_to_a_window(Duration round_trip) {
  if (speaks_0_6()) window_.emplace(kLeastMarked, std::max(age(), round_trip));
}

// A link that paces itself sees what arrives behind a lost packet, which marks cannot. So it gets no window.
MeteredLink::Room MeteredLink::room() const {
  if (!window_) return {};
  if (const std::optional<double> pace = link_->own_pace()) {
    if (std::isinf(*pace)) return {};
    const auto part = std::max(kFullPacket, static_cast<size_t>(*pace / 12));
    return {.part_bytes = part, .most_unsent = part};
  }
  return {.open = window_->is_open(),
          .part_bytes = window_->part_bytes(),
          .most_unsent = window_->is_thin() ? window_->part_bytes() : SIZE_MAX};
}

bool MeteredLink::fits_window(size_t bytes) const {
  const Room left = room();
  return left.open && bytes <= left.part_bytes && link_->unsent_bytes() <= left.most_unsent;
}

// A tunnel has a window of its own.
bool MeteredLink::may_go_on() const {
  return !revocations_.empty() ||
         (credit_left() > 0 &&
          (!tunnelled_.empty() || (!parcel_ && context_.now() >= paused_until_ && fits_window(0))));
}

void MeteredLink::pass_on(std::vector<Message> messages) {
  const uint64_t before = sent_;
  for (const Message& message : messages) {
    sent_ += message->size();
    if (is_routine(message)) routine_bytes_ += message->size() + kLoneFrameOverhead;
  }
  if (window_ && !link_->own_pace()) {
    window_->count(sent_ - before);
    if (const auto mark = window_->take_mark(context_.now()))
      sent_ += messages.emplace_back(encode_frame(Receipt{*mark}))->size();
  }
  if (!messages.empty()) link_->send_together(std::move(messages));
}

void MeteredLink::take(const Receipt& receipt) {
  if (!window_) return;
  window_->confirm(receipt.mark, context_.now());
  pass_on({});
  if (waiting_bytes_ > 0) send_what_is_due();
}

void MeteredLink::send(Message message) {
  if (is_routine(message) || (!queues() && fits_window(message->size())))
    return pass_on({std::move(message)});
  if (rate_ != 0 && message->size() > kLeastPart && is_one_of<Tunnelled>(message)) return send_cut(message);
  if (waiting_bytes_ == 0) next_excuse_ = context_.now() + context_.tuning.excuse_interval;
  waiting_bytes_ += message->size();
  std::deque<Message>& queue = is_one_of<Revoked>(message)     ? revocations_
                               : is_one_of<Tunnelled>(message) ? tunnelled_
                                                               : waiting_;
  queue.push_back(std::move(message));
  send_what_is_due();
}

// Parts of two frames cannot mix, but a tunnel's bytes may be cut anywhere.
void MeteredLink::send_cut(const Message& tunnelled) {
  constexpr size_t kCut = kLeastPart - 32;
  const auto whole = std::get<Tunnelled>(decode_frame(*tunnelled));
  for (size_t at = 0; at < whole.bytes.size(); at += kCut)
    send(encode_frame(Tunnelled{whole.number, whole.signal, whole.bytes.substr(at, kCut)}));
}

void MeteredLink::send_together(std::vector<Message> messages) {
  const auto may_pass = [this](const Message& each) {
    return is_routine(each) || (!queues() && fits_window(each->size()));
  };
  if (!std::ranges::all_of(messages, may_pass)) return Link::send_together(std::move(messages));
  pass_on(std::move(messages));
}

void MeteredLink::notify_when_drained(size_t bytes) {
  drain_at_ = bytes;
  if (waiting_bytes_ == 0) link_->notify_when_drained(bytes);
}

void MeteredLink::start(LinkEvents events) {
  events.drained = [this, drained = std::move(events.drained)] {
    if (!drain_at_ || waiting_bytes_ > 0 || link_->unsent_bytes() > *drain_at_) return send_what_is_due();
    drain_at_.reset();
    drained();
  };
  link_->start(std::move(events));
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
  std::deque<Message>& queue = !revocations_.empty() ? revocations_
                               : !tunnelled_.empty() ? tunnelled_
                                                     : waiting_;
  Message message = queue.front();
  if (sends_parcels_ && &queue == &waiting_ && offset_ == 0) {
    parcel_ = Parcel::of(message);
    if (parcel_) {
      queue.pop_front();
      waiting_bytes_ -= message->size();
      return parcel_->manifest();
    }
  }
  uint64_t most = rate_ == 0 ? kMaxMessageBytes / 2
                             : std::max(kLeastPart, std::min(rate_ / kPartsPerSecond, credit_left()));
  most = std::min<uint64_t>(most, room().part_bytes);
  if (&queue != &waiting_ || (offset_ == 0 && message->size() <= most)) {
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

// A tunnel's first request takes two round trips. The second finds the link empty.
void MeteredLink::note_tunnelled(const Message& message) {
  paused_until_ = {};
  if (room().most_unsent == SIZE_MAX) return;
  const auto frame = std::get<Tunnelled>(decode_frame(*message));
  if (frame.number <= newest_tunnel_ || frame.signal == TunnelSignal::kEnd) return;
  newest_tunnel_ = frame.number;
  if (!waiting_.empty()) paused_until_ = context_.now() + kLongestPause;
}

void MeteredLink::send_what_is_due() {
  const Instant now = context_.now();
  timer_.reset();
  while (waiting_bytes_ > 0 && next_turn() <= now && may_go_on()) {
    Message message = take_next();
    // Pulses and the like take at most half of the rate, or they could starve all else.
    const size_t routine = std::min(std::exchange(routine_bytes_, 0), message->size());
    next_send_ = std::max(next_send_, now - context_.tuning.tick) + time_for(message->size() + routine);
    if (is_one_of<Tunnelled>(message)) note_tunnelled(message);
    // Data needs no excuse beside it, and one would have the follower blame its source for a slow link.
    if (speaks_0_6() && is_one_of<Piece, Part, Step>(message))
      next_excuse_ = now + context_.tuning.excuse_interval;
    pass_on({std::move(message)});
  }
  if (waiting_bytes_ == 0) {
    if (drain_at_) link_->notify_when_drained(*drain_at_);
    return;
  }
  if (const size_t most = room().most_unsent; link_->unsent_bytes() > most) link_->notify_when_drained(most);
  // Or the follower would leave a source that has newer versions and sends none.
  if (now >= next_excuse_) {
    next_excuse_ = now + context_.tuning.excuse_interval;
    if (!is_stalled(*link_)) pass_on({encode_frame(Waiting{})});
  }
  timer_ = std::make_shared<bool>();
  const Instant next = may_go_on() ? std::min(next_turn(), next_excuse_) : next_excuse_;
  context_.loop.post_after(next - now, [this, timer = std::weak_ptr(timer_)] {
    if (!timer.expired()) send_what_is_due();
  });
}

}  // namespace tidemark

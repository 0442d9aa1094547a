#include "fleet/send_window.h"

#include "fleet/context.h"

namespace tidemark {
namespace {

constexpr uint64_t kMarksPerWindow = 4;
constexpr uint64_t kPacketBytes = 1500;
// With a mark, and the headers of frames and of TLS, a part of this size just fills them.
constexpr uint64_t kTwoPackets = 2850;
constexpr double kHandshakeBytes = 1500;
constexpr uint64_t kLeastWindow = kMarksPerWindow * kPacketBytes;
constexpr uint64_t kLargestWindow = uint64_t{32} << 20;
constexpr double kFastestGrowth = 8;  // in one round trip
// Above this, a queue of seconds is rare, and a short window would cost more than it saves.
constexpr double kThinBytesPerSecond = 32 << 10;

// How long a mark may take. More for a lossy link would overflow its queue, and so cause more losses.
double seconds_allowed(Duration round_trip, double bytes_per_second) {
  if (bytes_per_second > kThinBytesPerSecond) return 5 * to_seconds(round_trip) + 1;
  // The bytes behind the last mark count as under way, so with less than a third to spare the link would
  // idle.
  const double seconds = to_seconds(round_trip);
  return seconds + std::max(0.45, 0.35 * seconds);
}

}  // namespace

SendWindow::SendWindow(uint64_t least_marked, Duration handshake)
    : least_marked_(least_marked),
      bytes_per_second_(kHandshakeBytes / std::max(to_seconds(handshake), 1e-6)),
      window_(
          std::clamp(static_cast<uint64_t>(bytes_per_second_ * seconds_allowed(handshake, bytes_per_second_)),
                     2 * kLeastWindow, kLargestWindow)) {}

bool SendWindow::is_thin() const { return bytes_per_second_ <= kThinBytesPerSecond; }

size_t SendWindow::part_bytes() const {
  if (!is_thin()) return window_ / kMarksPerWindow;
  return kTwoPackets;
}

std::optional<Instant> SendWindow::unanswered_since() const {
  return marks_.empty() ? std::nullopt : std::optional(marks_.front().sent.time);
}

std::optional<uint64_t> SendWindow::take_mark(Instant now) {
  // The first goes at once, to time the link while it is empty.
  if (!marked_) {
    confirmed_ = {{0, now}, now};
  } else if (const uint64_t unmarked = sent_ - marked_->bytes;
             unmarked < window_ / kMarksPerWindow &&
             (unmarked < least_marked_ || now - marked_->time < std::chrono::seconds(1))) {
    return std::nullopt;
  }
  marked_ = {sent_, now};
  marks_.push_back({*marked_, confirmed_});
  return sent_;
}

void SendWindow::confirm(uint64_t mark, Instant now) {
  const auto found = std::ranges::find(marks_, mark, [](const Mark& each) { return each.sent.bytes; });
  if (found == marks_.end()) return;
  const auto [sent, before] = *found;
  marks_.erase(marks_.begin(), found + 1);

  const Duration delay = now - sent.time;
  round_trip_ = std::min(round_trip_, delay);
  const auto carried = static_cast<double>(mark - before.sent.bytes);
  // Marks that a loss has held up come back together, faster than they were sent.
  const Duration taken = std::max(now - before.returned, sent.time - before.sent.time);
  const double rate = carried / std::max(to_seconds(taken), 1e-6);
  confirmed_ = {sent, now, std::max(confirmed_.best_rate, rate)};
  // TCP finds a link's rate only if it is given more than it has carried so far.
  const bool speeds_up = rate > 1.15 * before.best_rate;
  const double allowed = seconds_allowed(round_trip_, rate) + (speeds_up ? 2 * to_seconds(round_trip_) : 0);
  const auto fitting = static_cast<uint64_t>(std::min(rate * allowed, kFastestGrowth * carried));
  // A sender that had little to send says nothing against a larger window.
  if (to_seconds(delay) <= allowed) {
    if (fitting > window_) bytes_per_second_ = rate;
    window_ = std::clamp(fitting, window_, kLargestWindow);
    return;
  }
  // So little can hardly have queued, so the route has grown longer.
  if (window_ == kLeastWindow && carried <= 2 * kLeastWindow) round_trip_ = delay;
  // One late mark may come of a loss or a pause, so it leaves half of what was under way.
  window_ = std::clamp(std::max(fitting, (mark - before.sent.bytes) / 2), kLeastWindow, window_);
  bytes_per_second_ = static_cast<double>(window_) / allowed;
}

}  // namespace tidemark

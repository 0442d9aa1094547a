#include "server/forwarding/guest.h"

#include "base/printable.h"
#include "server/connection.h"

namespace tidemark::server {
namespace {

// A token that has been quiet may send this much of its rate at once.
constexpr Duration kBurst = std::chrono::milliseconds(100);

class ChannelStream final : public Stream {
 public:
  ChannelStream(std::unique_ptr<TunnelChannel> channel, std::string token)
      : channel_(std::move(channel)), token_(std::move(token)) {}

  void watch(Loop& loop, Connection& connection, Interest /*interest*/) override {
    budget_ = &loop.context().budget;
    claim_.emplace(*budget_);
    channel_->watch([this, queue = loop.task_queue(), weak = connection.weak_from_this()] {
      queue->post([this, weak] {
        const auto alive = weak.lock();
        if (!alive || !channel_) return;
        count_memory();
        // Its credit has been given, so its bytes cannot be refused in any other way.
        const bool overdraws =
            budget_->used() > budget_->limit() * 3 / 2 && channel_->unread() > kAllowanceBytes;
        // What it has sent is not run any more, since its token may have been revoked.
        channel_->ended() || overdraws ? alive->close() : alive->on_ready({.read = true}, false);
      });
    });
  }
  [[nodiscard]] std::string peer() const override { return "a follower with the token " + token_; }
  Moved read(std::span<char> into) override {
    const size_t size = channel_->read(into);
    count_memory();
    return {size, size == 0 ? Stop::kNeedsRead : Stop::kNone};
  }
  Moved write(Bytes bytes) override {
    size_t taken = 0;
    for (; taken < bytes.size() && !channel_->is_full();
         taken += std::min(kChannelWindow, bytes.size() - taken))
      channel_->write(bytes.substr(taken, kChannelWindow));
    written_ += taken;
    count_memory();
    return {taken, taken < bytes.size() ? Stop::kNeedsWrite : Stop::kNone};
  }
  [[nodiscard]] bool has_buffered() const override { return channel_ && channel_->unread() > 0; }
  [[nodiscard]] size_t queued_bytes() const override { return written_ - channel_->sent(); }
  void end_writing() override { channel_->finish(); }
  void close() override { channel_.reset(); }

 private:
  void count_memory() { claim_->set(channel_->unread() + queued_bytes()); }

  std::unique_ptr<TunnelChannel> channel_;
  const std::string token_;
  uint64_t written_ = 0;
  Budget* budget_ = nullptr;
  std::optional<Claim> claim_;
};

SliceRanges shared_by(const SliceRanges& one, const SliceRanges& other) {
  std::vector<KeyRange> shared;
  auto first = one.ranges().begin();
  auto second = other.ranges().begin();
  while (first != one.ranges().end() && second != other.ranges().end()) {
    const bool first_ends = second->high.empty() || first->ends_by(second->high);
    shared.push_back({std::max(first->low, second->low), (first_ends ? first : second)->high});
    ++(first_ends ? first : second);
  }
  return SliceRanges(shared);
}

}  // namespace

bool TokenRate::allows(Instant now) const {
  return paid_until_.load(std::memory_order_relaxed) <= now + kBurst;
}

void TokenRate::charge(double requests, Instant now) {
  const auto cost = std::chrono::duration_cast<Duration>(requests * per_request_);
  Instant until = paid_until_;
  while (!paid_until_.compare_exchange_weak(until, std::max(until, now) + cost)) {
  }
}

Guest GuestBook::admit(ChannelCall call) {
  Greeting greeting = Greeting::decode(call.greeting);
  const User& own = greeting.user;
  greeting.user = {.name = fmt::format("{} with the token {}",
                                       printable(own.name.substr(0, kLongestTokenName)), call.token),
                   .rights = static_cast<uint8_t>(
                       own.rights & rights_of(Right::kRead, Right::kWrite, Right::kEraseRanges)),
                   .readable = shared_by(own.readable, call.readable),
                   .writable = shared_by(own.writable, call.writable)};
  std::shared_ptr<TokenRate>& rate = rates_[call.token];
  if (!rate) rate = std::make_shared<TokenRate>(requests_per_second_);
  return {std::move(greeting), rate, std::make_unique<ChannelStream>(std::move(call.channel), call.token)};
}

}  // namespace tidemark::server

#include "server/forwarding/guest.h"

#include "base/printable.h"
#include "server/connection.h"

namespace tidemark::server {
namespace {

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

GuestBook::~GuestBook() {
  for (const auto& [token, share] : shares_) {
    share->short_reads.drop_waiting();
    share->long_reads.drop_waiting();
  }
}

size_t GuestBook::connections_of(const std::string& token) const {
  const auto found = shares_.find(token);
  return found == shares_.end() ? 0 : found->second->connections.load();
}

Guest GuestBook::admit(ChannelCall call) {
  Greeting greeting = Greeting::decode(call.greeting);
  const User& own = greeting.user;
  greeting.user = {.name = fmt::format("{} with the token {}",
                                       printable(own.name.substr(0, kLongestTokenName)), call.token),
                   .rights = static_cast<uint8_t>(
                       own.rights & rights_of(Right::kRead, Right::kWrite, Right::kEraseRanges)),
                   .readable = shared_by(own.readable, call.readable),
                   .writable = shared_by(own.writable, call.writable),
                   .readable_but_for_slice = own.readable};
  TokenSharePtr& share = shares_[call.token];
  if (!share) share = std::make_shared<TokenShare>(requests_per_second_);
  ++share->connections;
  return {std::move(greeting), TokenSharePtr(share.get(), [share](TokenShare*) { --share->connections; }),
          std::make_unique<ChannelStream>(std::move(call.channel), call.token)};
}

}  // namespace tidemark::server

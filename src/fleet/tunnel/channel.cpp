#include "fleet/tunnel/channel.h"

#include <utility>

namespace tidemark {
namespace {

constexpr size_t kLeastCredit = kChannelWindow / 4;

}  // namespace

bool ChannelState::has_turn() const {
  return (unsent() > 0 ? credit_ > 0 : closing_) || uncredited_ >= kLeastCredit;
}

void ChannelState::wake_tunnel() {
  if (wake_tunnel_ && has_turn() && !std::exchange(tunnel_woken_, true)) wake_tunnel_();
}

void ChannelState::wake_user() {
  if (wake_user_) wake_user_();
}

void ChannelState::attach(std::function<void()> wake) {
  const std::lock_guard lock(mutex_);
  wake_tunnel_ = std::move(wake);
  tunnel_woken_ = true;
  wake_tunnel_();
}

ChannelState::Turn ChannelState::take_turn(size_t most_bytes) {
  const std::lock_guard lock(mutex_);
  const bool was_full = unsent() >= kChannelWindow;
  Turn turn{.bytes = outgoing_.substr(outgoing_from_, std::min(most_bytes, credit_))};
  outgoing_from_ += turn.bytes.size();
  sent_ += turn.bytes.size();
  credit_ -= turn.bytes.size();
  if (outgoing_from_ >= unsent()) outgoing_ = outgoing_.substr(std::exchange(outgoing_from_, 0));
  if (uncredited_ >= kLeastCredit) turn.credit = std::exchange(uncredited_, 0);
  turn.closes = closing_ && unsent() == 0;
  tunnel_woken_ = turn.has_more = !turn.closes && has_turn();
  backlog_to_report_ |= was_full || unsent() > 0;
  if ((was_full && unsent() < kChannelWindow) || (unsent() == 0 && std::exchange(backlog_to_report_, false)))
    wake_user();
  return turn;
}

void ChannelState::receive(Bytes bytes) {
  const std::lock_guard lock(mutex_);
  if (incoming_.size() + uncredited_ + bytes.size() > kChannelWindow)
    fail(Code::kCorrupt, "the peer sent more than a channel has room for");
  if (ended_) return;
  incoming_ += bytes;
  wake_user();
}

void ChannelState::add_credit(uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  if (bytes > kChannelWindow - credit_) fail(Code::kCorrupt, "the peer has read more than a channel sent");
  credit_ += bytes;
  wake_tunnel();
}

void ChannelState::end(const std::string& why) {
  const std::lock_guard lock(mutex_);
  wake_tunnel_ = nullptr;
  if (ended_) return;
  ended_ = why;
  wake_user();
}

TunnelChannel::~TunnelChannel() {
  give_up("its client has left");
  const std::lock_guard lock(state_->mutex_);
  state_->wake_user_ = nullptr;
  std::string().swap(state_->incoming_);
}

void TunnelChannel::watch(std::function<void()> wake) {
  const std::lock_guard lock(state_->mutex_);
  state_->wake_user_ = std::move(wake);
  state_->wake_user();
}

void TunnelChannel::write(Bytes bytes) {
  const std::lock_guard lock(state_->mutex_);
  if (state_->ended_) return;
  state_->outgoing_ += bytes;
  state_->wake_tunnel();
}

bool TunnelChannel::is_full() const {
  const std::lock_guard lock(state_->mutex_);
  return state_->unsent() >= kChannelWindow;
}

uint64_t TunnelChannel::sent() const {
  const std::lock_guard lock(state_->mutex_);
  return state_->sent_;
}

size_t TunnelChannel::read(std::span<char> into) {
  const std::lock_guard lock(state_->mutex_);
  const size_t size = state_->incoming_.copy(into.data(), into.size());
  state_->incoming_ = state_->incoming_.substr(size);
  state_->uncredited_ += size;
  state_->wake_tunnel();
  return size;
}

size_t TunnelChannel::unread() const {
  const std::lock_guard lock(state_->mutex_);
  return state_->incoming_.size();
}

void TunnelChannel::finish() {
  const std::lock_guard lock(state_->mutex_);
  state_->closing_ = true;
  state_->wake_tunnel();
}

void TunnelChannel::give_up(const std::string& why) {
  const std::lock_guard lock(state_->mutex_);
  if (!state_->ended_) state_->ended_ = why;
  std::string().swap(state_->outgoing_);
  state_->outgoing_from_ = 0;
  state_->closing_ = true;
  state_->wake_tunnel();
}

std::optional<std::string> TunnelChannel::ended() const {
  const std::lock_guard lock(state_->mutex_);
  return state_->ended_;
}

}  // namespace tidemark

#include "server/forwarding/forwarder.h"

#include "base/attempt.h"

namespace tidemark::server {
namespace {

// Beside its bytes, so that a connection has a few thousand under way at most.
constexpr size_t kBytesPerCall = 1024;

Error loss_of(Errand errand, bool sent, const std::string& why) {
  if (!sent) return {Code::kOffline, fmt::format("this follower did not send it to the primary: {}", why)};
  return {Code::kTimeout, fmt::format("the primary's reply did not reach this follower: {}{}", why,
                                      errand == Errand::kWrite ? "; the commit may have happened" : "")};
}

}  // namespace

size_t Forwarder::send(Errand errand, Bytes requests, size_t replies) {
  const size_t held = requests.size() + kBytesPerCall;
  channel_->write(requests);
  calls_.push_back({errand, replies, written_ += requests.size(), held});
  claim_.set((held_bytes_ += held) + input_.capacity());
  ++progress_;
  return held;
}

bool Forwarder::receive_run() {
  while (true) {
    Bytes rest = Bytes(input_).substr(taken_);
    const auto head = RepliesHead::take(rest);
    if (head && head->bytes <= rest.size()) {
      head_ = *head;
      taken_ = input_.size() - rest.size();
      return true;
    }
    if (head && head->bytes > 4 * kMaxReplyBytes) fail(Code::kCorrupt, "the reply is too long");
    input_.erase(0, std::exchange(taken_, 0));
    if (input_.empty() && input_.capacity() > kAllowanceBytes) std::string().swap(input_);
    const size_t had = input_.size();
    const size_t arrived = channel_->unread();
    const size_t needed = std::max(had + arrived, head ? had - rest.size() + head->bytes : 0);
    // Small replies are never refused.
    needed <= kChannelWindow ? claim_.set(held_bytes_ + needed) : claim_.require(held_bytes_ + needed);
    if (arrived == 0) return false;
    input_.reserve(needed);
    input_.resize(had + arrived);
    channel_->read(std::span(input_).subspan(had));
    ++progress_;
  }
}

std::optional<Bytes> Forwarder::next_reply() {
  if (garbled_ || (head_.bytes == 0 && !receive_run())) return std::nullopt;
  const Bytes run = Bytes(input_).substr(taken_, head_.bytes);
  // HTTP has one request under way at a time.
  const size_t size = dialect_ == Dialect::kHttp ? run.size() : resp::ReplyParser().parse(run, parsed_);
  if (size > kAllowanceBytes) parsed_ = {};
  if (size == 0 || calls_.empty())
    fail(Code::kCorrupt, "the primary sent what is not a whole reply to a request");
  taken_ += size;
  head_.bytes -= size;
  return run.substr(0, size);
}

std::optional<Forwarder::Answer> Forwarder::next_answer() {
  // Asked first, since replies may come until then.
  std::optional<std::string> ended = channel_->ended();
  while (true) {
    const auto reply = attempt([this] { return next_reply(); });
    if (!reply) {
      garbled_ = true;
      channel_->give_up(*(ended = reply.error().what()));
    }
    if (!reply || !*reply) break;
    Call& call = calls_.front();
    if (--call.replies == 0) return finish_first(call.refused ? Bytes(first_error_) : **reply);
    if ((*reply)->starts_with('-') && !std::exchange(call.refused, true)) first_error_ = **reply;
  }
  if (!ended || calls_.empty()) return std::nullopt;
  const bool sent = calls_.front().end <= channel_->sent();
  Answer answer = finish_first(std::unexpected(loss_of(calls_.front().errand, sent, *ended)));
  answer.sent = sent;
  return answer;
}

Forwarder::Answer Forwarder::finish_first(std::expected<Bytes, Error> reply) {
  const Call call = calls_.front();
  calls_.pop_front();
  held_bytes_ -= call.held_bytes;
  return {.errand = call.errand, .reply = std::move(reply), .head = head_, .held_bytes = call.held_bytes};
}

Duration Forwarder::stillness(Instant now) {
  const uint64_t progress = progress_ + channel_->sent();
  if (std::exchange(progress_seen_, progress) != progress) moved_at_ = now;
  return now - moved_at_;
}

}  // namespace tidemark::server

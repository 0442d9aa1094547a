// One client's requests that a follower has sent on to the primary, in one channel. Each gets one answer, in
// order: the primary's reply, or an error that says whether it can have arrived.
#pragma once

#include <deque>
#include <expected>

#include "fleet/tunnel/channel.h"
#include "io/environment.h"
#include "resp/reply_parser.h"
#include "server/budget.h"
#include "server/forwarding/messages.h"

namespace tidemark::server {

// Why a request goes to the primary.
enum class Errand : uint8_t { kWrite, kWatch, kLatestRead, kReadOfOwnWrite };

class Forwarder {
 public:
  struct Answer {
    Errand errand;
    std::expected<Bytes, Error> reply;  // valid until the next call
    RepliesHead head;                   // of a reply
    bool sent = true;
    size_t held_bytes = 0;  // as send() returned
  };

  Forwarder(std::unique_ptr<TunnelChannel> channel, Dialect dialect, Budget& budget, Instant now)
      : channel_(std::move(channel)), dialect_(dialect), claim_(budget), moved_at_(now) {}

  // `requests` have so many replies. The answer is the first error among them, or else the last.
  // Returns the memory that it is taken to hold.
  size_t send(Errand errand, Bytes requests, size_t replies);
  std::optional<Answer> next_answer();
  [[nodiscard]] bool idle() const { return calls_.empty(); }
  [[nodiscard]] bool ended() const { return channel_->ended().has_value(); }
  // How long nothing has moved. It counts only as exactly as this is called.
  Duration stillness(Instant now);
  void note_progress() { ++progress_; }
  void give_up(const std::string& why) { channel_->give_up(why); }

 private:
  struct Call {
    Errand errand;
    size_t replies;
    uint64_t end;  // in the channel
    size_t held_bytes;
    bool refused = false;  // with first_error_
  };

  // Both throw Error if the channel cannot go on.
  bool receive_run();
  std::optional<Bytes> next_reply();
  Answer finish_first(std::expected<Bytes, Error> reply);

  const std::unique_ptr<TunnelChannel> channel_;
  const Dialect dialect_;
  Claim claim_;
  std::deque<Call> calls_;
  uint64_t written_ = 0;
  size_t held_bytes_ = 0;
  std::string input_;
  size_t taken_ = 0;  // of that
  RepliesHead head_;  // of the present run, with the bytes that are left of it
  bool garbled_ = false;
  std::string first_error_;
  resp::Reply parsed_;
  uint64_t progress_ = 0;
  uint64_t progress_seen_ = 0;
  Instant moved_at_;
};

}  // namespace tidemark::server

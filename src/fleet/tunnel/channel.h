// One client's bytes through a tunnel, both ways. A server's thread holds the TunnelChannel, and the tunnel,
// on the fleet's loop, holds its ChannelState.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "transfer/slice_ranges.h"

namespace tidemark {

// The most that one end may have sent and the other not read.
constexpr size_t kChannelWindow = 256 << 10;

class ChannelState {
 public:
  // What the tunnel is to send.
  struct Turn {
    std::string bytes;
    size_t credit = 0;
    bool closes = false;
    bool has_more = false;
  };

  // `wake` is called, on any thread, when take_turn() has something. It is called once at first.
  void attach(std::function<void()> wake);
  Turn take_turn(size_t most_bytes);
  // Both throw Error(kCorrupt) if the peer has gone past the window.
  void receive(Bytes bytes);
  void add_credit(uint64_t bytes);
  // Nothing more is sent or received. Only the first reason counts.
  void end(const std::string& why);

 private:
  friend class TunnelChannel;

  [[nodiscard]] size_t unsent() const { return outgoing_.size() - outgoing_from_; }
  [[nodiscard]] bool has_turn() const;
  void wake_tunnel();
  void wake_user();

  std::mutex mutex_;
  std::function<void()> wake_tunnel_;
  std::function<void()> wake_user_;
  bool tunnel_woken_ = false;
  std::string outgoing_;
  size_t outgoing_from_ = 0;
  uint64_t sent_ = 0;
  size_t credit_ = kChannelWindow;
  std::string incoming_;
  size_t uncredited_ = 0;  // read, and not yet given back to the peer
  bool backlog_to_report_ = false;
  bool closing_ = false;
  std::optional<std::string> ended_;
};

class TunnelChannel {
 public:
  explicit TunnelChannel(std::shared_ptr<ChannelState> state) : state_(std::move(state)) {}
  TunnelChannel(const TunnelChannel&) = delete;
  // Drops what is unsent.
  ~TunnelChannel();

  // `wake` is called, on any thread and under a lock, when input has come, a full channel has room again, a
  // backlog is gone, or it has ended. It is called once at first.
  void watch(std::function<void()> wake);
  // Queues without limit.
  void write(Bytes bytes);
  [[nodiscard]] bool is_full() const;
  // Of those written, the bytes that have left for a link. Final once it has ended.
  [[nodiscard]] uint64_t sent() const;
  size_t read(std::span<char> into);
  [[nodiscard]] size_t unread() const;
  // Ends it once all has been sent.
  void finish();
  // Ends it now.
  void give_up(const std::string& why);
  // Why, if it has. What came before can still be read.
  [[nodiscard]] std::optional<std::string> ended() const;

 private:
  const std::shared_ptr<ChannelState> state_;
};

// A channel that a follower has opened, with what its token allows.
struct ChannelCall {
  std::unique_ptr<TunnelChannel> channel;
  std::string greeting;
  std::string token;
  SliceRanges readable;
  SliceRanges writable;
};

}  // namespace tidemark

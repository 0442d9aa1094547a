// Sends one link's messages over several connections, where TCP takes every loss for congestion. One such
// connection carries about 1.4 Mbit/s at 100 ms and 1% loss, whatever the link. Thread-safe.
#pragma once

#include <deque>
#include <map>

#include "net/note.h"
#include "net/tls_connection.h"

namespace tidemark {

class Spreader : public std::enable_shared_from_this<Spreader> {
 public:
  // The least round trip from which an accepted link needs one.
  static Duration needed_from(TlsConnection& main);
  // For a side connection that has just been accepted.
  static void greet(TlsConnection& side);

  Spreader(TlsConnection& main, std::shared_ptr<Mailbox> mailbox, std::shared_ptr<LinkMeter> meter);
  ~Spreader();

  void add(Message message);
  // A RouteMeter has timed the link, and found room on it.
  void take_route(Duration round_trip);
  // Whether it keeps to one connection because the link seems full.
  bool doubts_its_route();
  // No message follows.
  void finish();
  // Closes every connection.
  void close(const Error& reason);
  // What the connection is to send next. If that is nothing, it is woken when there is more.
  void fill(TlsConnection& connection, std::string& out);

 private:
  class Side;
  struct Member {
    std::weak_ptr<TlsConnection> connection;
    uint32_t packets_resent = 0;
    size_t packets_in_flight = 0;
    bool idle = false;
    bool retired = false;
  };

  bool join(TlsConnection& side);
  void leave(TlsConnection& side, const Error& reason);
  void wake_one();
  [[nodiscard]] bool is_queued(const TcpReading& reading) const;
  void discount_congestion(const TcpReading& reading);
  void invite_if_held_back(const TcpReading& reading, std::string& out);
  void judge_period();

  ConnectionContext& context_;
  const TlsConnection* const main_;
  const std::shared_ptr<Mailbox> mailbox_;
  const std::shared_ptr<LinkMeter> meter_;
  const uint64_t id_;
  std::mutex mutex_;  // guards all below
  std::map<const TlsConnection*, Member> members_;
  std::deque<const TlsConnection*> idle_;
  FrameWriter writer_;
  uint64_t next_segment_ = 0;
  size_t invited_ = 0;         // and not yet joined
  Duration least_round_trip_;  // a connection that began behind a queue cannot know it
  Instant next_invitation_;
  size_t most_packets_ = 0;  // in flight in this period
  Instant congested_until_;
  Instant period_start_ = std::chrono::steady_clock::now();
  uint64_t bytes_in_period_ = 0;
  bool lost_packets_ = false;  // since the last invitation, in this period
  bool has_room_ = false;      // by a RouteMeter's word, in this period
  bool quiet_ = false;         // in the last period
  bool end_is_due_ = false;
  bool closed_ = false;
};

}  // namespace tidemark

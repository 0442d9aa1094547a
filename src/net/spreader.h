// Sends one link's messages over several connections, where TCP takes every loss for congestion. One such
// connection carries about 1.4 Mbit/s at 100 ms and 1% loss, whatever the link. Thread-safe.
#pragma once

#include <list>

#include "net/narrow_pace.h"
#include "net/note.h"
#include "net/send_meter.h"
#include "net/tls_connection.h"

namespace tidemark {

class Spreader : public std::enable_shared_from_this<Spreader> {
 public:
  // Whether an accepted link needs one, by its connection's reading and whether that has just lost a packet.
  static bool may_help(const TlsConnection& main, const TcpReading& reading, bool lost);
  // For a side connection that has just been accepted.
  static void greet(TlsConnection& side);

  Spreader(TlsConnection& main, std::shared_ptr<Mailbox> mailbox, std::shared_ptr<LinkMeter> meter);
  ~Spreader();

  void add(Message message);
  // No message follows.
  void finish();
  // Closes every connection.
  void close(const Error& reason);
  // What the connection is to send next. If that is nothing, it is woken when there is more.
  void fill(TlsConnection& connection, std::string& out);

 private:
  class Side;
  struct Member {
    [[nodiscard]] bool can_send() const;

    const TlsConnection* key;
    std::weak_ptr<TlsConnection> connection;
    SendMeter sending;
    bool due = false;  // to call fill()
    bool retired = false;
    std::optional<Instant> filler_due;
    std::optional<double> rate;  // that its socket is limited to
  };

  bool join(TlsConnection& side);
  void leave(TlsConnection& side, const Error& reason);
  std::list<Member>::iterator find(const TlsConnection& connection);
  static void wake(Member& member);
  [[nodiscard]] bool data_waits() const { return !writer_.empty() || end_is_due_; }
  void read(Member& member, Instant now);
  void read_all(Instant now);
  void report_pace();
  [[nodiscard]] size_t packets_in_flight() const;
  [[nodiscard]] size_t room_on_link() const;
  [[nodiscard]] bool is_spread() const;
  Member* next_sender();
  void write_segment(Member& member, std::string& out);
  [[nodiscard]] bool owes_filler(const Member& member, Instant now) const;
  [[nodiscard]] bool needs_watching() const;
  void pass_on();
  void look_again();
  [[nodiscard]] size_t connections_wanted() const;
  void invite(size_t wanted, std::string& out);
  void judge_period(Instant now);

  ConnectionContext& context_;
  const std::shared_ptr<Mailbox> mailbox_;
  const std::shared_ptr<LinkMeter> meter_;
  const uint64_t id_;
  std::mutex mutex_;           // guards all below
  std::list<Member> members_;  // the main connection, then the others as they joined
  LinkWindow window_;
  NarrowPace pace_;
  LinkWindow::Progress progress_;  // that it has yet to be told
  Instant next_reading_;
  bool alarm_is_set_ = false;
  FrameWriter writer_;
  uint64_t next_segment_ = 0;
  size_t invited_ = 0;  // and not yet joined
  Instant invited_at_;
  uint64_t bytes_sent_ = 0;
  uint64_t sent_at_invitation_ = 0;
  Instant period_start_ = std::chrono::steady_clock::now();
  uint64_t bytes_in_period_ = 0;
  Duration waited_in_period_{};
  bool lost_packets_;   // since the last invitation, in this period
  bool quiet_ = false;  // in the last period
  bool finished_ = false;
  bool end_is_due_ = false;
  bool closed_ = false;
};

}  // namespace tidemark

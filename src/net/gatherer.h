// The far end of a Spreader: opens the side connections that it is asked for, and puts the segments in order.
// All of it runs on the main connection's thread.
#pragma once

#include <map>
#include <set>

#include "net/note.h"
#include "net/tls_connection.h"

namespace tidemark {

class Gatherer : public std::enable_shared_from_this<Gatherer> {
 public:
  Gatherer(TlsConnection& main, std::shared_ptr<Mailbox> mailbox, std::shared_ptr<LinkMeter> meter)
      : main_(main.weak_from_this()), mailbox_(std::move(mailbox)), meter_(std::move(meter)) {}

  // As TlsConnection::Owner::noted.
  bool take(TlsConnection& from, const Note& note);
  // The mailbox has room again.
  void resume();
  // Closes the side connections.
  void close(const Error& reason);

 private:
  class Side;

  void open_sides(const Note& invitation);
  bool take_segment(TlsConnection& from, const Note& segment);
  void deliver(Bytes bytes);
  void resume_readers();
  void end_link(const Error& reason);

  const std::weak_ptr<TlsConnection> main_;
  const std::shared_ptr<Mailbox> mailbox_;
  const std::shared_ptr<LinkMeter> meter_;
  std::set<std::shared_ptr<TlsConnection>> sides_;
  std::multimap<uint64_t, std::weak_ptr<TlsConnection>> paused_;  // by the last segment that each brought
  std::map<uint64_t, std::string> early_;
  size_t early_bytes_ = 0;
  uint64_t next_segment_ = 0;
  FrameReader reader_;
  bool mailbox_full_ = false;
};

}  // namespace tidemark

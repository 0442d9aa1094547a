// Carries a link's events from its transport to its executor, by the rules of fleet/network.h.
#pragma once

#include <deque>
#include <mutex>
#include <optional>

#include "fleet/network.h"

namespace tidemark {

class Mailbox : public std::enable_shared_from_this<Mailbox> {
 public:
  // The transport stops reading while this much waits.
  static constexpr size_t kFullBytes = size_t{1} << 20;

  Mailbox(Executor& executor, std::string address) : executor_(&executor), address_(std::move(address)) {}

  // For the transport, on any thread.

  // `dialled` says whether the link's user awaits an `opened` event.
  void open(Identity peer, std::string address, bool dialled, PeerRelease release);
  // Without it, as in a simulation, the link has no age.
  void set_began(Instant began);
  // Returns whether there is room for more. If not, `on_room` is called on the executor once there is.
  bool receive(Message message);
  void set_on_room(std::function<void()> on_room) { on_room_ = std::move(on_room); }
  void count_sent(size_t bytes);
  void set_wire_bytes(WireBytes bytes);
  void set_figures(LinkFigures figures);
  void set_own_pace(std::optional<double> bytes_per_second);
  void close(const Error& reason);

 private:
  friend class MailboxLink;

  [[nodiscard]] bool drain_is_due() const { return drain_at_ && unsent_bytes_ <= *drain_at_; }
  void schedule_delivery();
  void deliver();
  bool deliver_one(std::unique_lock<std::mutex>& lock, const LinkEvents& events);

  std::function<void()> on_room_;  // set before the link is used
  mutable std::mutex mutex_;       // guards all below
  Executor* executor_;             // null once no event may come
  std::shared_ptr<const LinkEvents> events_;
  Identity peer_;
  PeerRelease release_ = PeerRelease::kCurrent;
  std::optional<Instant> began_;
  std::string address_;
  WireBytes wire_bytes_;
  LinkFigures figures_;
  std::optional<double> own_pace_;
  std::deque<Message> received_;
  size_t received_bytes_ = 0;
  size_t unsent_bytes_ = 0;
  std::optional<size_t> drain_at_;
  std::optional<Error> closed_;
  bool open_is_due_ = false;
  bool paused_ = false;
  bool transport_waits_ = false;
  bool scheduled_ = false;
};

// All of a Link but the sending itself.
class MailboxLink : public Link {
 public:
  explicit MailboxLink(std::shared_ptr<Mailbox> mailbox) : mailbox_(std::move(mailbox)) {}
  ~MailboxLink() override;

  void start(LinkEvents events) final;
  void send(Message message) final;
  [[nodiscard]] size_t unsent_bytes() const final;
  void notify_when_drained(size_t bytes) final;
  void pause_reading() final;
  void resume_reading() final;
  [[nodiscard]] const Identity& peer() const final { return mailbox_->peer_; }
  [[nodiscard]] PeerRelease release() const final;
  [[nodiscard]] Duration age() const final;
  [[nodiscard]] std::string peer_address() const final;
  [[nodiscard]] WireBytes wire_bytes() const final;
  [[nodiscard]] LinkFigures figures() const final;
  [[nodiscard]] std::optional<double> own_pace() const final;

 private:
  // The transport then reports the message's bytes to Mailbox::count_sent as they leave.
  virtual void transmit(Message message) = 0;

  std::shared_ptr<Mailbox> mailbox_;
};

}  // namespace tidemark

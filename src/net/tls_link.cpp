#include "net/tls_link.h"

#include "net/bbr_watch.h"
#include "net/gatherer.h"
#include "net/spreader.h"

namespace tidemark {
namespace {

constexpr Duration kReadingInterval = std::chrono::milliseconds(5);

// The owner of a link's first connection, which is usually its only one.
class MainEnd final : public TlsConnection::Owner {
 public:
  MainEnd(std::shared_ptr<Mailbox> mailbox, std::shared_ptr<LinkMeter> meter)
      : mailbox_(std::move(mailbox)), meter_(std::move(meter)) {}

  void send(TlsConnection& main, Message message) {
    if (spreader_) return spreader_->add(std::move(message));
    writer_.add(std::move(message));
    main.write();
  }
  void resume(TlsConnection& main) { gatherer_ ? gatherer_->resume() : main.resume_reading(); }
  void finish(TlsConnection& main) {
    may_spread_ = false;
    if (spreader_) spreader_->finish();
    main.linger();
  }

  void opened(TlsConnection& main) override {
    may_spread_ = !main.dialled() && main.protocol() > 1;
    spread_if_needed(main);
    mailbox_->set_began(main.began());
    mailbox_->open(main.peer(), main.peer_address(), main.dialled(), main.protocol());
  }
  bool received(Message message) override { return mailbox_->receive(std::move(message)); }
  bool noted(TlsConnection& main, const Note& note) override {
    if (!main.dialled()) fail(Code::kCorrupt, "the peer sent a note that is out of place");
    if (!gatherer_) gatherer_ = std::make_shared<Gatherer>(main, mailbox_, meter_);
    return gatherer_->take(main, note);
  }
  void fill(TlsConnection& main, std::string& out) override {
    if (being_written_ > 0) mailbox_->count_sent(std::exchange(being_written_, 0));
    spread_if_needed(main);
    if (spreader_ && writer_.empty()) {
      spreader_->fill(main, out);
    } else {
      being_written_ = writer_.fill(out, TlsConnection::kRecordBytes);
    }
  }
  void closed(TlsConnection& /*main*/, const Error& reason) override {
    if (spreader_) std::exchange(spreader_, {})->close(reason);
    if (gatherer_) std::exchange(gatherer_, {})->close(reason);
    writer_ = {};
    mailbox_->close(reason);
  }

 private:
  // A tunnel can move from a port's network to a satellite while the connection lasts.
  void spread_if_needed(TlsConnection& main) {
    if (!may_spread_ || spreader_) return;
    const Instant now = std::chrono::steady_clock::now();
    if (now < next_reading_) return;
    next_reading_ = now + kReadingInterval;
    const TcpReading reading = main.read_tcp();
    const bool lost = std::exchange(packets_resent_, reading.packets_resent) != reading.packets_resent;
    if (!Spreader::may_help(main, reading, lost)) return restart_bbr_if_stalled(main, reading, now);
    spreader_ = std::make_shared<Spreader>(main, mailbox_, meter_);
    // A message that has begun is finished first, without segments.
    for (Message& message : writer_.take_unbegun()) spreader_->add(std::move(message));
  }

  // Linux forgets what an algorithm has learnt only when another is chosen, and every host allows Reno.
  void restart_bbr_if_stalled(TlsConnection& main, const TcpReading& reading, Instant now) {
    const std::string name = main.congestion_control();
    if (!name.starts_with("bbr") || !bbr_watch_.needs_restart(reading, now)) return;
    main.choose_congestion_control("reno");
    main.choose_congestion_control(name);
  }

  const std::shared_ptr<Mailbox> mailbox_;
  const std::shared_ptr<LinkMeter> meter_;
  Instant next_reading_;
  uint32_t packets_resent_ = 0;
  bool may_spread_ = false;
  BbrWatch bbr_watch_;
  FrameWriter writer_;
  size_t being_written_ = 0;
  std::shared_ptr<Spreader> spreader_;
  std::shared_ptr<Gatherer> gatherer_;
};

class UserEnd final : public MailboxLink {
 public:
  UserEnd(std::shared_ptr<TlsConnection> connection, const std::shared_ptr<Mailbox>& mailbox)
      : MailboxLink(mailbox), connection_(std::move(connection)) {
    const auto meter = std::make_shared<LinkMeter>(mailbox);
    end_ = std::make_shared<MainEnd>(mailbox, meter);
    connection_->set_meter(meter);
    connection_->set_owner(end_);
    // Called only while this exists.
    mailbox->set_on_room(
        [this] { connection_->post([end = end_](TlsConnection& main) { end->resume(main); }); });
  }
  ~UserEnd() override {
    connection_->post([end = end_](TlsConnection& main) { end->finish(main); });
  }

 private:
  void transmit(Message message) override {
    connection_->post([end = end_, message = std::move(message)](TlsConnection& main) mutable {
      if (!main.closed()) end->send(main, std::move(message));
    });
  }

  const std::shared_ptr<TlsConnection> connection_;
  std::shared_ptr<MainEnd> end_;
};

}  // namespace

std::unique_ptr<Link> make_tls_link(std::shared_ptr<TlsConnection> connection, Executor& executor,
                                    std::string address) {
  return std::make_unique<UserEnd>(std::move(connection),
                                   std::make_shared<Mailbox>(executor, std::move(address)));
}

}  // namespace tidemark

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

  void send(TlsConnection& main, std::vector<Message> messages) {
    for (Message& message : messages) add(std::move(message));
    if (!spreader_) main.write();
  }
  void add(Message message) {
    if (spreader_) return spreader_->add(std::move(message));
    writer_.add(std::move(message));
  }
  void resume(TlsConnection& main) { gatherer_ ? gatherer_->resume() : main.resume_reading(); }
  void finish(TlsConnection& main) {
    may_spread_ = false;
    if (spreader_) spreader_->finish();
    main.linger();
  }

  void opened(TlsConnection& main) override {
    may_spread_ = !main.dialled() && main.release() != PeerRelease::kOutdated;
    spread_if_needed(main);
    mailbox_->set_began(main.began());
    mailbox_->open(main.peer(), main.peer_address(), main.dialled(), main.release());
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
      being_written_ = writer_.fill(out, main.record_bytes());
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

// What a link's user has asked for, on the connection's thread. A dialled link has no connection at first.
class Line final : public Dialer::Caller {
 public:
  explicit Line(std::shared_ptr<Mailbox> mailbox) : mailbox_(std::move(mailbox)) {}

  void connected(std::shared_ptr<TlsConnection> connection) override {
    main_ = std::move(connection);
    main_->set_meter(meter_);
    main_->set_owner(end_);
    if (!early_.empty()) send(std::exchange(early_, {}));
  }
  void failed(const Error& reason) override { mailbox_->close(reason); }

  void send(std::vector<Message> messages) {
    if (!main_) {
      early_.insert(early_.end(), messages.begin(), messages.end());
    } else if (!main_->closed()) {
      end_->send(*main_, std::move(messages));
    }
  }
  void resume() { end_->resume(*main_); }
  void finish(bool stalled) {
    if (main_) stalled ? main_->reset() : end_->finish(*main_);
  }

 private:
  const std::shared_ptr<Mailbox> mailbox_;
  const std::shared_ptr<LinkMeter> meter_ = std::make_shared<LinkMeter>(mailbox_);
  const std::shared_ptr<MainEnd> end_ = std::make_shared<MainEnd>(mailbox_, meter_);
  std::shared_ptr<TlsConnection> main_;
  std::vector<Message> early_;
};

class UserEnd final : public MailboxLink {
 public:
  UserEnd(const std::shared_ptr<Mailbox>& mailbox, std::shared_ptr<TlsConnection> accepted)
      : UserEnd(mailbox, accepted->executor()) {
    line_->connected(std::move(accepted));
  }
  UserEnd(const std::shared_ptr<Mailbox>& mailbox, const std::shared_ptr<Dialer>& dialer)
      : UserEnd(mailbox, dialer->executor()) {
    dialer_ = dialer;
    asio::post(thread_, [dialer, line = line_] { dialer->call(line); });
  }
  ~UserEnd() override {
    asio::post(thread_, [dialer = dialer_, line = line_, stalled = stalled_] {
      if (dialer) dialer->hang_up(line);
      line->finish(stalled);
    });
  }

  void send_together(std::vector<Message> messages) override {
    gathering_ = true;
    Link::send_together(std::move(messages));
    gathering_ = false;
    pass_on();
  }
  void set_stalled(bool stalled) override { stalled_ = stalled; }

 private:
  UserEnd(const std::shared_ptr<Mailbox>& mailbox, asio::any_io_executor thread)
      : MailboxLink(mailbox), thread_(std::move(thread)), line_(std::make_shared<Line>(mailbox)) {
    // Called only while this exists.
    mailbox->set_on_room([this] { asio::post(thread_, [line = line_] { line->resume(); }); });
  }

  void transmit(Message message) override {
    gathered_.push_back(std::move(message));
    if (!gathering_) pass_on();
  }
  void pass_on() {
    asio::post(thread_,
               [line = line_, all = std::exchange(gathered_, {})]() mutable { line->send(std::move(all)); });
  }

  const asio::any_io_executor thread_;
  const std::shared_ptr<Line> line_;
  std::shared_ptr<Dialer> dialer_;
  std::vector<Message> gathered_;
  bool gathering_ = false;
  bool stalled_ = false;
};

}  // namespace

std::unique_ptr<Link> make_tls_link(std::shared_ptr<TlsConnection> connection, Executor& executor,
                                    std::string address) {
  return std::make_unique<UserEnd>(std::make_shared<Mailbox>(executor, std::move(address)),
                                   std::move(connection));
}

std::unique_ptr<Link> dial_tls_link(const std::shared_ptr<Dialer>& dialer, Executor& executor,
                                    std::string address) {
  return std::make_unique<UserEnd>(std::make_shared<Mailbox>(executor, std::move(address)), dialer);
}

}  // namespace tidemark

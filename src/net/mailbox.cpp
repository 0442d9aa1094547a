#include "net/mailbox.h"

namespace tidemark {
namespace {

// So that a flood of empty messages fills the mailbox too.
size_t weight(const Message& message) { return message->size() + 64; }

}  // namespace

void Mailbox::open(Identity peer, std::string address, bool dialled, PeerRelease release) {
  const std::scoped_lock lock(mutex_);
  peer_ = std::move(peer);
  release_ = release;
  address_ = std::move(address);
  open_is_due_ = dialled;
  schedule_delivery();
}

void Mailbox::set_began(Instant began) {
  const std::scoped_lock lock(mutex_);
  began_ = began;
}

bool Mailbox::receive(Message message) {
  const std::scoped_lock lock(mutex_);
  if (executor_ == nullptr) return true;
  received_bytes_ += weight(message);
  received_.push_back(std::move(message));
  transport_waits_ = received_bytes_ >= kFullBytes;
  if (!paused_) schedule_delivery();
  return !transport_waits_;
}

void Mailbox::count_sent(size_t bytes) {
  const std::scoped_lock lock(mutex_);
  unsent_bytes_ -= bytes;
  if (drain_is_due()) schedule_delivery();
}

void Mailbox::set_wire_bytes(WireBytes bytes) {
  const std::scoped_lock lock(mutex_);
  wire_bytes_ = bytes;
}

void Mailbox::set_figures(LinkFigures figures) {
  const std::scoped_lock lock(mutex_);
  figures_ = std::move(figures);
}

void Mailbox::set_own_pace(std::optional<double> bytes_per_second) {
  const std::scoped_lock lock(mutex_);
  own_pace_ = bytes_per_second;
}

void Mailbox::close(const Error& reason) {
  const std::scoped_lock lock(mutex_);
  if (!closed_) closed_ = reason;
  schedule_delivery();
}

void Mailbox::schedule_delivery() {
  if (executor_ == nullptr || !events_ || std::exchange(scheduled_, true)) return;
  executor_->post([self = shared_from_this()] { self->deliver(); });
}

void Mailbox::deliver() {
  // After either, the executor's other links get their turn.
  constexpr int kEventsPerTurn = 16;
  constexpr size_t kBytesPerTurn = size_t{128} << 10;
  std::shared_ptr<const LinkEvents> events;  // outlives the link, which an event may destroy
  std::unique_lock lock(mutex_);
  events = events_;
  if (!events) return;
  bool more = true;
  size_t bytes = 0;
  for (int count = 0; more && count < kEventsPerTurn && bytes < kBytesPerTurn; ++count) {
    if (!received_.empty()) bytes += received_.front()->size();
    more = deliver_one(lock, *events);
  }
  scheduled_ = false;
  if (more) schedule_delivery();
  if (!transport_waits_ || received_bytes_ >= kFullBytes / 2) return;
  transport_waits_ = false;
  if (executor_ == nullptr) return;
  lock.unlock();
  on_room_();
}

bool Mailbox::deliver_one(std::unique_lock<std::mutex>& lock, const LinkEvents& events) {
  const auto run = [&](const auto& event, auto&&... arguments) {
    lock.unlock();
    if (event) event(std::forward<decltype(arguments)>(arguments)...);
    lock.lock();
    return true;
  };
  if (executor_ == nullptr) return false;
  if (std::exchange(open_is_due_, false)) return run(events.opened);
  if (!paused_ && !received_.empty()) {
    Message message = std::move(received_.front());
    received_.pop_front();
    received_bytes_ -= weight(message);
    run(events.received, std::move(message));
    // A steady stream of messages must not starve the other direction.
    if (executor_ == nullptr || !drain_is_due()) return true;
  }
  if (drain_is_due() && !closed_) {
    drain_at_.reset();
    return run(events.drained);
  }
  if (paused_) return false;
  if (!received_.empty()) return true;
  if (!closed_) return false;
  executor_ = nullptr;
  return run(events.closed, Error(*closed_));
}

MailboxLink::~MailboxLink() {
  std::shared_ptr<const LinkEvents> events;  // what they hold is destroyed with no lock held
  const std::scoped_lock lock(mailbox_->mutex_);
  events.swap(mailbox_->events_);
  mailbox_->executor_ = nullptr;
  mailbox_->received_.clear();
}

void MailboxLink::start(LinkEvents events) {
  const std::scoped_lock lock(mailbox_->mutex_);
  TIDEMARK_CHECK(!mailbox_->events_);
  mailbox_->events_ = std::make_shared<const LinkEvents>(std::move(events));
  mailbox_->schedule_delivery();
}

void MailboxLink::send(Message message) {
  // What a node sends is partly made of what its peers sent.
  if (message->size() > kMaxMessageBytes) {
    return mailbox_->close(
        Error(Code::kCorrupt, fmt::format("a message for it has {} bytes, past the limit of {}",
                                          message->size(), kMaxMessageBytes)));
  }
  {
    const std::scoped_lock lock(mailbox_->mutex_);
    if (mailbox_->closed_) return;
    mailbox_->unsent_bytes_ += message->size();
  }
  transmit(std::move(message));
}

size_t MailboxLink::unsent_bytes() const {
  const std::scoped_lock lock(mailbox_->mutex_);
  return mailbox_->unsent_bytes_;
}

void MailboxLink::notify_when_drained(size_t bytes) {
  const std::scoped_lock lock(mailbox_->mutex_);
  mailbox_->drain_at_ = bytes;
  if (mailbox_->drain_is_due()) mailbox_->schedule_delivery();
}

void MailboxLink::pause_reading() {
  const std::scoped_lock lock(mailbox_->mutex_);
  mailbox_->paused_ = true;
}

void MailboxLink::resume_reading() {
  const std::scoped_lock lock(mailbox_->mutex_);
  if (std::exchange(mailbox_->paused_, false)) mailbox_->schedule_delivery();
}

PeerRelease MailboxLink::release() const {
  const std::scoped_lock lock(mailbox_->mutex_);
  return mailbox_->release_;
}

Duration MailboxLink::age() const {
  const std::scoped_lock lock(mailbox_->mutex_);
  return mailbox_->began_ ? std::chrono::steady_clock::now() - *mailbox_->began_ : Duration();
}

std::string MailboxLink::peer_address() const {
  const std::scoped_lock lock(mailbox_->mutex_);
  return mailbox_->address_;
}

LinkFigures MailboxLink::figures() const {
  const std::scoped_lock lock(mailbox_->mutex_);
  return mailbox_->figures_;
}

std::optional<double> MailboxLink::own_pace() const {
  const std::scoped_lock lock(mailbox_->mutex_);
  return mailbox_->own_pace_;
}

WireBytes MailboxLink::wire_bytes() const {
  const std::scoped_lock lock(mailbox_->mutex_);
  return mailbox_->wire_bytes_;
}

}  // namespace tidemark

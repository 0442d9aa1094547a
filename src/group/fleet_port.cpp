#include "group/fleet_port.h"

#include "group/peers.h"

namespace tidemark::group {
namespace {

constexpr Duration kLongestSilence = std::chrono::seconds(20);

}  // namespace

// A link that can be started a second time, by whoever takes it after its first message.
class FleetPort::PeekedLink final : public Link {
 public:
  explicit PeekedLink(std::unique_ptr<Link> link) : link_(std::move(link)) {}

  void start(LinkEvents events) override {
    const bool first = events_ == nullptr;
    events_ = std::make_shared<LinkEvents>(std::move(events));
    if (first)
      link_->start({.received = pass(&LinkEvents::received),
                    .drained = pass(&LinkEvents::drained),
                    .closed = pass(&LinkEvents::closed)});
  }
  void repeat(const Message& message) { pass (&LinkEvents::received)(message); }

  void send(Message message) override { link_->send(std::move(message)); }
  [[nodiscard]] size_t unsent_bytes() const override { return link_->unsent_bytes(); }
  void notify_when_drained(size_t bytes) override { link_->notify_when_drained(bytes); }
  void pause_reading() override { link_->pause_reading(); }
  void resume_reading() override { link_->resume_reading(); }
  [[nodiscard]] const Identity& peer() const override { return link_->peer(); }
  [[nodiscard]] PeerRelease release() const override { return link_->release(); }
  [[nodiscard]] Duration age() const override { return link_->age(); }
  [[nodiscard]] std::string peer_address() const override { return link_->peer_address(); }
  [[nodiscard]] WireBytes wire_bytes() const override { return link_->wire_bytes(); }
  [[nodiscard]] LinkFigures figures() const override { return link_->figures(); }
  [[nodiscard]] std::optional<double> own_pace() const override { return link_->own_pace(); }

 private:
  template <class Event>
  Event pass(Event LinkEvents::* event) {
    return [this, event](const auto&... arguments) {
      // The event may replace the events, or destroy the link.
      if (const auto events = events_; (*events).*event) ((*events).*event)(arguments...);
    };
  }

  std::unique_ptr<Link> link_;
  std::shared_ptr<LinkEvents> events_;
};

std::unique_ptr<Listener> FleetPort::listen(const std::string& address, Executor& executor,
                                            std::function<void(std::unique_ptr<Link>)> accepted) {
  take_follower_ = std::move(accepted);
  auto listener = network_.listen(address, executor, [this, &executor](std::unique_ptr<Link> link) {
    accept(std::move(link), executor);
  });
  address_ = listener->address();
  return listener;
}

void FleetPort::accept(std::unique_ptr<Link> link, Executor& executor) {
  if (!hooks_.take_member) return;
  if (!link->peer().is_primary && (link->outdated() || !hooks_.turn_away()))
    return take_follower_(std::move(link));
  const uint64_t serial = next_serial_++;
  Link& peeked = *(unheard_[serial] = std::make_unique<PeekedLink>(std::move(link)));
  peeked.start({.received = [this, serial](const Message& first) { sort(serial, first); },
                .closed = [this, serial](const Error& /*why*/) { unheard_.erase(serial); }});
  executor.post_after(kLongestSilence, [this, serial] { unheard_.erase(serial); });
}

void FleetPort::sort(uint64_t serial, const Message& first) {
  std::unique_ptr<Link> link = std::move(unheard_.extract(serial).mapped());
  // Only a node that holds the primary's key can be a member.
  if (link->peer().is_primary && Peers::is_greeting(first)) return hooks_.take_member(std::move(link), first);
  if (Message farewell = hooks_.turn_away()) {
    hooks_.overhear(first, link);
    if (link) link->send(std::move(farewell));
    return;
  }
  auto& peeked = dynamic_cast<PeekedLink&>(*link);
  take_follower_(std::move(link));
  peeked.repeat(first);
}

}  // namespace tidemark::group

// A source's link to one follower, which holds whatever is sent on it to that follower's rate and credit.
// Frames wait here for their turn, and not in buffers further on, so that forwarded requests' replies can go
// first. Long ones go in parts. Pulses and the like never wait, and are paid for by
// the next frame that does.
#pragma once

#include <deque>

#include "fleet/context.h"
#include "fleet/parcel.h"
#include "fleet/send_window.h"

namespace tidemark {

class MeteredLink final : public Link {
 public:
  MeteredLink(const FleetContext& context, std::unique_ptr<Link> link)
      : context_(context), link_(std::move(link)) {}

  // As in NewLimits. Not before the Welcome.
  void set_limits(uint64_t bytes_per_second, std::optional<uint64_t> credit);
  [[nodiscard]] uint64_t rate() const { return rate_; }
  // From when a frame would not have to wait.
  [[nodiscard]] Instant next_send() const { return next_send_ + time_for(waiting_bytes_); }
  // From now on, little more is under way than the link can soon carry.
  void keep_to_a_window(Duration round_trip);
  // From now on a long frame goes as a parcel, and those behind it wait for the follower's answer.
  void send_parcels() { sends_parcels_ = true; }
  // Throws Error(kCorrupt) if it is out of place.
  void take(const Lacking& lacking);
  void take(const Receipt& receipt);
  // Drops what is waiting, so that a last frame leaves at once.
  void give_up_waiting();

  void send(Message message) override;
  void send_together(std::vector<Message> messages) override;
  [[nodiscard]] size_t unsent_bytes() const override { return link_->unsent_bytes() + waiting_bytes_; }
  void notify_when_drained(size_t bytes) override;

  void start(LinkEvents events) override;
  void pause_reading() override { link_->pause_reading(); }
  void resume_reading() override { link_->resume_reading(); }
  void set_stalled(bool stalled) override { link_->set_stalled(stalled); }
  [[nodiscard]] const Identity& peer() const override { return link_->peer(); }
  [[nodiscard]] PeerRelease release() const override { return link_->release(); }
  [[nodiscard]] Duration age() const override { return link_->age(); }
  [[nodiscard]] std::string peer_address() const override { return link_->peer_address(); }
  [[nodiscard]] WireBytes wire_bytes() const override { return link_->wire_bytes(); }
  [[nodiscard]] LinkFigures figures() const override { return link_->figures(); }

 private:
  // For data that would hold up a forwarded reply.
  struct Room {
    bool open = true;
    size_t part_bytes = SIZE_MAX;
    size_t most_unsent = SIZE_MAX;  // in the link's own queue
  };

  [[nodiscard]] double seconds_per_byte() const;
  [[nodiscard]] Duration time_for(size_t bytes) const;
  [[nodiscard]] Instant next_turn() const;
  [[nodiscard]] uint64_t credit_left() const { return credit_ - std::min(credit_, sent_); }
  [[nodiscard]] bool may_go_on() const;
  [[nodiscard]] bool queues() const { return rate_ != 0 || sends_parcels_ || waiting_bytes_ > 0; }
  [[nodiscard]] Room room() const;
  [[nodiscard]] bool fits_window(size_t bytes) const;
  void pass_on(std::vector<Message> messages);
  void send_cut(const Message& tunnelled);
  void note_tunnelled(const Message& message);
  void send_what_is_due();
  Message take_next();

  const FleetContext& context_;
  const std::unique_ptr<Link> link_;
  uint64_t rate_ = 0;
  uint64_t credit_ = UINT64_MAX;
  uint64_t sent_ = 0;
  size_t routine_bytes_ = 0;  // that the rate has yet to pay for
  Instant next_send_;
  std::deque<Message> revocations_;  // they go first
  std::deque<Message> tunnelled_;    // and these next
  std::deque<Message> waiting_;
  size_t offset_ = 0;  // into the first of those
  size_t waiting_bytes_ = 0;
  std::optional<SendWindow> window_;  // from when the follower is admitted, unless it runs 0.5.0
  bool sends_parcels_ = false;
  std::optional<Parcel> parcel_;  // until its manifest is answered
  Instant next_excuse_;
  uint64_t newest_tunnel_ = 0;
  Instant paused_until_;            // or until a tunnel's next frame
  std::optional<size_t> drain_at_;  // as the user has asked
  std::shared_ptr<bool> timer_;     // only the newest counts, and none outlives the link
};

}  // namespace tidemark

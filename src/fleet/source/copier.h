// How a relay gets bodies for its followers without encoding them. It keeps the bodies that it is sent for
// itself, and asks its source for copies of others. Its followers read both kinds as they arrive, and check
// them for themselves.
#pragma once

#include <map>

#include "fleet/frames.h"
#include "fleet/source/body.h"

namespace tidemark {

enum class Origin : uint8_t { kEncoded, kCopied, kReceived /* for this node itself */ };

class Copier {
 public:
  // `keep` makes an empty body among the node's spools. `answered` is called when awaits() may have changed.
  using Keep = std::function<std::shared_ptr<Body>(Body::Plan, Origin)>;
  Copier(const FleetContext& context, Keep keep, std::function<void()> answered);

  // The link to this relay's source, or null if copies cannot come by it. Those under way are cut short.
  void attach(Link* link);
  // From this node's own pulses.
  void set_follow_state(const Pulse& pulse);

  // Asks for a copy, unless the caller has `asked` already or is better served here. Returns whether it
  // should wait. One request is out at a time, since its answer often serves the next as well.
  bool awaits(CopyRequest request, bool& asked);
  // Each throws Error(kCorrupt) for a frame that is out of place.
  void take(CopyStart& start);
  void take(const CopyPiece& piece);
  void take(const CopyEnd& end);
  // Asks for more chunks as readers move on, ends copies that nobody reads, and gives up on a late answer.
  void review();

  // The body that this node is being sent. Null ends it.
  void receive(const BodyStart* start);
  void receive(const Piece& piece);

 private:
  struct Incoming {
    std::weak_ptr<Body> body;
    std::string chunk;
    uint64_t until = 0;  // as last granted
  };

  static void add_piece(Incoming& incoming, Body& body, const Piece& piece);
  static void cut(const Incoming& incoming, std::string_view why);
  void settle();

  const FleetContext& context_;
  const Keep keep_;
  const std::function<void()> answered_;
  Link* link_ = nullptr;
  bool cut_off_ = true;
  uint64_t round_trip_ms_ = 0;  // to the primary
  uint64_t serial_ = 0;
  std::optional<Instant> answer_due_;    // to request serial_
  std::map<uint64_t, Incoming> copies_;  // by serial
  Incoming own_;
};

}  // namespace tidemark

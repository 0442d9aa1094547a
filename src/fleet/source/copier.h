// How a relay gets bodies for its followers without encoding them. It keeps the bodies that it is sent for
// itself, and asks its source for copies of others. Its followers read both kinds as they arrive, and check
// them for themselves.
#pragma once

#include <list>
#include <map>

#include "fleet/plan/supply.h"
#include "fleet/source/body.h"

namespace tidemark {

enum class Origin : uint8_t { kEncoded, kCopied, kReceived /* for this node itself */ };

class Copier {
 public:
  // `keep` makes an empty body among the node's spools, or null if it is there already. `answered` is called
  // when a wait for a copy may be over.
  using Keep = std::function<std::shared_ptr<Body>(Transfer, Origin)>;
  Copier(const FleetContext& context, Keep keep, std::function<void()> answered);

  // The link to this relay's source, or null if copies cannot come by it. Those under way go on by the next.
  void attach(Link* link);
  // From this node's own pulses.
  void set_follow_state(const Pulse& pulse);

  [[nodiscard]] CopyRoute route() const;
  // It does nothing while that wait's last request is out, or the link has all that it may.
  void ask(CopyRequest request, CopyWait& wait, bool long_body);
  // Each throws Error(kCorrupt) for a frame that is out of place.
  void take(CopyStart& start, std::optional<Version> last_base = {});
  void take(BlindCopyStart& blind) { take(blind.start, blind.last_base); }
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

  struct Asked {
    std::shared_ptr<CopyAnswer> answer;  // as in CopyWait
    Instant due;
    Packing packing = Packing::kTables;
  };

  // A copy whose link has gone.
  struct Adrift {
    std::weak_ptr<Body> body;
    CopyWait wait;
  };

  // Null unless that start goes on with one that is adrift.
  std::shared_ptr<Body> take_up(const CopyStart& start);
  static void add_piece(Incoming& incoming, Body& body, const Piece& piece);
  static void cut(const Incoming& incoming, std::string_view why);
  void settle(uint64_t serial);
  // What the source may have used, unless it was told otherwise.
  [[nodiscard]] Packing packing_of_link() const;

  const FleetContext& context_;
  const Keep keep_;
  const std::function<void()> answered_;
  Link* link_ = nullptr;
  CopyRoute route_;
  uint64_t serial_ = 0;
  std::map<uint64_t, Asked> asked_;  // by serial, until answered
  std::list<Adrift> adrift_;
  std::map<uint64_t, Incoming> copies_;  // by serial
  Incoming own_;
};

}  // namespace tidemark

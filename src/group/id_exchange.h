// How a member that lacks commit ids gets them from one that has more: the primary from any standby, and a
// standby from the primary. They are all of committed entries, so it adds them to its own and drops nothing.
#pragma once

#include "group/core.h"

namespace tidemark::group {

class IdExchange {
 public:
  explicit IdExchange(Core& core) : core_(core) {}

  // What to tell others. Nothing while a refill is replacing them.
  [[nodiscard]] std::optional<IdReach> own() const;
  // Whether that member has some that this one has yet to take.
  [[nodiscard]] bool wants(MemberId member, const std::optional<IdReach>& theirs) const;
  // Call it at each tick for as long as that member answers.
  void fetch(const Contact& from, const std::optional<IdReach>& theirs);
  void tick();

  void take(const Contact& from, const IdRequest& request);
  void take(IdPiece piece);
  void take(const AlreadySent& sent);

 private:
  struct Fetch {
    Contact from;
    IdRequest request;
    HeldIds ids;
    Instant asked;
    Instant wanted;
    bool merging = false;
  };
  struct Gift {
    uint64_t serial = 0;
    Instant asked;
    std::shared_ptr<IdCursor> cursor = std::make_shared<IdCursor>();
    std::optional<IdPiece> last;  // that was sent; nothing while the next is being read
    uint64_t attempt = 0;         // for which that was
  };

  void ask();
  void give(const Contact& to, const std::shared_ptr<Gift>& gift, const IdRequest& request);

  Core& core_;
  std::optional<Fetch> fetch_;
  std::map<MemberId, IdReach> taken_;
  std::map<MemberId, std::shared_ptr<Gift>> gifts_;
};

}  // namespace tidemark::group

// The primary's side of a refill, for a member that its log no longer reaches: a page delta or a snapshot,
// and then the commit ids.
#pragma once

#include "group/brake.h"
#include "group/core.h"
#include "group/leaf_form.h"

namespace tidemark::group {

// Why a refill fails that the budget for old pages has ended. The standby can go on from what it has.
constexpr std::string_view kRefillGivenUp = "the primary has given that copy up";

class RefillOut {
 public:
  explicit RefillOut(Core& core) : core_(core) {}

  void take(const Contact& from, RefillRequest request);
  void tick();
  // Of entries, so that a member finds those that follow its refill.
  [[nodiscard]] size_t kept_bytes() const;
  // It has yet to apply them.
  void keep_entries_for(MemberId member);
  // For a primary that commits alone, at each tick. Returns whether commits must wait until the next, so that
  // a refill which follows another leaves less for the next.
  [[nodiscard]] bool brakes_for(MemberId member);
  // Of the pages that its latest refill has had so far.
  [[nodiscard]] uint64_t bytes_for(MemberId member) const;
  // How many refills it has lately needed, up to three.
  [[nodiscard]] unsigned in_a_row(MemberId member) const;

 private:
  struct Work;
  struct Refill {
    uint64_t id = 0;
    std::string address;
    Version least = 0;
    Instant asked;
    unsigned in_a_row = 1;
    std::shared_ptr<Work> work;       // null until it begins; a worker has it while there is no `last`
    std::optional<RefillPiece> last;  // that was sent
    uint64_t attempt = 0;             // for which that was
    bool has_its_pages = false;
    bool has_its_ids = false;
    Instant moved;  // when it last asked for a new piece
    Brake brake;
    bool whole = false;  // the member has nothing from some key on
    Instant sent;        // `last`, for the first time
    LeafForm form;
  };

  void begin_if_sealed(Refill& refill);

  Core& core_;
  std::map<MemberId, std::shared_ptr<Refill>> refills_;
};

}  // namespace tidemark::group

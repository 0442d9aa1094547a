// Takes the calls of a primary that cannot replay its log, and feeds a Mending from one caller at a time.
// Every follower that has lost the primary calls it again and again, so none has to be dialled.
#pragma once

#include <map>
#include <set>

#include "fleet/frames.h"
#include "fleet/source/revocation_file.h"
#include "replica/primary/mending.h"
#include "replica/primary/primary.h"

namespace tidemark {

class StartMender {
 public:
  // `mended` must not destroy this.
  StartMender(const FleetContext& context, Primary& primary, RevocationFile& revocations, Task mended);

  void accept(std::unique_ptr<Link> link);
  void tick();

 private:
  struct Caller {
    std::unique_ptr<Link> link;
    Instant heard;
  };
  struct Helper {
    uint64_t serial = 0;  // as a caller
    std::string name;
    Position position;
    Instant progressed;
    bool welcomed = false;
    std::set<Digest> asked_for;  // pages
    std::optional<Damage> page;  // that is coming
    std::vector<std::string> chunks;
    size_t bytes = 0;
  };

  void receive(uint64_t serial, const Message& message);
  void handle(uint64_t serial, const Hello& hello);
  void handle(RepairReply& reply);
  void handle(MendReply& reply);
  void choose_helper();
  void plan();
  void ask(const Mending::Need& need);
  void send(const Frame& frame);
  void dismiss(uint64_t serial);
  void give_up(std::string_view why);
  void go_on_alone();
  // Returns whether the mending goes on.
  bool report(const MendingStatus& status);
  // Runs `work` with the Mending, off the loop and in order, then `then` unless the helper has changed.
  template <class Work, class Then>
  void with_mending(Work work, Then then);

  const FleetContext& context_;
  Primary& primary_;
  Mending& mending_;
  RevocationFile& revocations_;
  std::optional<SignedHeader> evidence_;  // the latest that a caller has shown
  Task mended_;                           // until it is called
  std::map<uint64_t, Caller> callers_;
  uint64_t next_serial_ = 0;
  std::vector<Helper> unjudged_;
  std::optional<Helper> helper_;
  uint64_t request_ = 0;
  size_t working_ = 0;
  bool trying_alone_ = false;
  Instant patient_until_;
  Instant next_pulse_;
  std::string last_failure_;
};

}  // namespace tidemark

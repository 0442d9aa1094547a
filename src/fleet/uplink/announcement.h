// After a promotion: leaves its signed jump with every node that the survey reached, so that none takes or
// confirms another version of the old primary, and each fences it on meeting it.
#pragma once

#include <set>

#include "fleet/uplink/call.h"
#include "fleet/uplink/doorway.h"
#include "fleet/uplink/findings.h"

namespace tidemark {

class Announcement final : private Call::Owner {
 public:
  struct Outcome {
    std::vector<Findings::Holder> told;  // with what each had by then
    size_t untold = 0;                   // of those that were dialled
    std::set<uint64_t> missed;           // the callers that did not call here, and that a relay may tell
  };

  // Runs on `loop`, which must stop before the announcement is destroyed.
  Announcement(Environment environment, Network& network, Executor& loop, Position jump,
               const KnownFleet& known, const Findings& findings, Duration patience,
               std::move_only_function<void(Outcome)> done);

 private:
  void opened(Call& call) override;
  void received(Call& call, Frame& frame, const Message& message) override;
  void closed(Call& call, const Error& error) override;
  Refusal greet(const Hello& hello);
  void finish(bool time_is_up);

  const Position jump_;
  std::move_only_function<void(Outcome)> done_;
  Outcome outcome_;
  std::map<std::string, std::string> awaited_;  // names, by address
  std::set<uint64_t> awaited_callers_;
  std::map<std::string, CallPtr> calls_;
  std::optional<Doorway> doorway_;
};

}  // namespace tidemark

// Asks where the fleet stands, on behalf of a stopped node: dials every address that is named or listed,
// again and again, and takes calls. It ends once all that it seeks have answered, or its patience is over.
#pragma once

#include <set>

#include "fleet/slice_exchange.h"
#include "fleet/uplink/doorway.h"
#include "fleet/uplink/findings.h"

namespace tidemark {

class Survey final : private Call::Owner {
 public:
  // What a follower needs to notice that the primary has gone, and to call.
  static constexpr Duration kTimeToCall = 2 * FleetTuning().silence_limit;

  struct Errand {
    JumpPlan plan;
    std::set<Sought> sought;
    bool seeks_listed = false;     // too: those of this node's list and of any newer one, and strangers
    std::optional<Position> jump;  // to leave with each node
    Duration patience{};
    SliceCatalog slices;  // that it need not ask for
  };

  // Runs on `loop`, which must stop before the survey is destroyed.
  Survey(Environment environment, Network& network, Executor& loop, Errand errand,
         std::move_only_function<void(Findings)> done);

 private:
  using Caller = std::pair<uint64_t, std::string>;  // its run and its name
  struct Peer {
    CallPtr call;
    std::optional<Instant> redial;  // set once a call has ended
    Instant asked;
    SurveyedNode node;
    bool answered = false;
    bool cut_off = false;  // so says its last pulse
    bool settled = false;  // it has no more to tell
    std::optional<Instant> heartbeat;
  };

  void seek(const FollowerList& list);
  void opened(Call& call) override;
  void received(Call& call, Frame& frame, const Message& message) override;
  void closed(Call& call, const Error& error) override;
  void take(Peer& peer, Frame& frame);
  void take(SurveyedNode& node, const Position& position) const;
  void take(const Call& call, SliceNews news);
  void greet(const CallPtr& call, const Hello& hello);
  void tick();
  [[nodiscard]] bool may_learn_more(Instant now) const;
  [[nodiscard]] Findings findings(Instant now) const;

  const Environment environment_;
  const FleetTuning tuning_;
  Network& network_;
  Executor& loop_;
  Errand errand_;
  std::move_only_function<void(Findings)> done_;
  const uint64_t run_ = environment_.random.next();
  const Instant began_ = environment_.clock.now();
  FollowerList list_ = errand_.plan.known.list;
  Revocations revoked_ = errand_.plan.revoked;
  std::map<const Call*, SliceExchange> exchanges_;  // with those that may have later definitions
  std::map<std::string, Peer> peers_;               // by address
  std::map<Caller, SurveyedNode> callers_;
  std::set<Caller> settled_callers_;  // those that no source feeds
  std::vector<CallPtr> welcomed_;
  std::optional<Doorway> doorway_;
};

}  // namespace tidemark

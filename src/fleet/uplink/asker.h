// When a follower asks its source again: after a failure, when it can take data again, and for what its pace
// must not hold back.
#pragma once

#include "fleet/uplink/call.h"
#include "fleet/uplink/full_disk.h"
#include "fleet/uplink/ration.h"

namespace tidemark {

class FeedReceiver;
class Roster;

class Asker {
 public:
  Asker(const FleetContext& context, Follower& follower, const CallPtr& call, FeedReceiver& receiver,
        const Ration& ration, const Roster& below)
      : context_(context),
        follower_(follower),
        call_(call),
        receiver_(receiver),
        ration_(ration),
        below_(below) {}

  void ask_again(Duration least_delay = {});
  // Call it whenever the link changes.
  void cancel() { ++ask_token_; }
  // Call it at every tick with a link.
  void review(const NodeStatus& status, Version held);

  void source_has(Version version) { newest_above_ = std::max(newest_above_, version); }
  void primary_has(Version version) { newest_above_ = version; }
  void slice_has(uint64_t number) { slice_number_ = number; }
  void offered(const Position& target) {
    full_disk_.offered(target.version(), target.slice ? target.slice->number() : 0);
  }
  void vouched(Version version) { vouched_ = version; }
  // Before the receiver takes it. It may ask for a repair in its place.
  void body_begins();

 private:
  void ask_urgently();
  // Whether a follower below has all that this paced relay has, and may show nothing without more.
  bool keeps_a_follower_loading(Version held);

  const FleetContext& context_;
  Follower& follower_;
  const CallPtr& call_;
  FeedReceiver& receiver_;
  const Ration& ration_;
  const Roster& below_;

  uint64_t ask_token_ = 0;  // only the newest delayed Ask is sent
  FullDisk full_disk_;
  Version newest_above_ = 0;   // that any source has told of
  Version vouched_ = 0;        // as the last voucher named it
  uint64_t slice_number_ = 0;  // as in Pulse
  bool damaged_ = false;
  Instant next_repair_;
  std::optional<Instant> loading_below_since_;
};

}  // namespace tidemark

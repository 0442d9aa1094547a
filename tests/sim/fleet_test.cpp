#include "sim/scenario.h"

namespace tidemark::sim {
namespace {

using Fleet = Scenario;

TEST_F(Fleet, TwelveHundredFollowersStayExactThroughARelayOutageAndAReturningCrowd) {
  settings.keys = 100;
  settings.followers = 1200;
  settings.relays = 240;
  settings.commit_gap = 600ms;
  Cluster& cluster = begin();
  for (size_t i = 900; i < 1200; ++i) {
    if (i % 100 == 0) commit_for(300ms);
    cluster.stop(cluster.follower(i), Stop::kPowerLoss);
  }
  for (size_t i = 0; i < settings.relays; i += 10) cluster.restart(cluster.follower(i), Stop::kPowerLoss, 4s);
  commit_for(1s);
  for (size_t i = 900; i < 1200; ++i) cluster.start(cluster.follower(i));
  commit_for(1s);
  converge(15s);
  cluster.restart(cluster.primary(), Stop::kPowerLoss, 100ms);
  commit_for(1s);
  converge(5s);

  cluster.run_for(5s);
  const NodeStatus primary = cluster.primary().node()->status(true);
  EXPECT_LE(primary.direct_followers, 2 * settings.fleet.max_children);
  EXPECT_EQ(primary.fleet.size(), settings.followers);
  for (size_t i = 0; i < settings.followers; ++i) EXPECT_EQ(cluster.follower(i).extra_snapshots(), 0) << i;
}

}  // namespace
}  // namespace tidemark::sim

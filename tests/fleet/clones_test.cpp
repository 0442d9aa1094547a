// Followers made from one disk image, which begin with one id.
#include <set>

#include "fleet/fleet_rig.h"

namespace tidemark::fleet_test {
namespace {

class Cloned : public Fleet {
 protected:
  Cloned() {
    load(200);
    stop(join(image));
  }
  // With the image's name too.
  Host& clone(const std::string& host_name) {
    Host& host = add(host_name);
    host.options.name = image.name;
    host.disk.copy_tree(image.disk, "/", "/");
    return host;
  }
  std::set<uint64_t> ids_present() {
    std::set<uint64_t> ids;
    for (const FollowerRow& row : first.status().fleet) {
      if (row.name == image.name && row.state == NodeState::kInStep) ids.insert(row.id);
    }
    return ids;
  }

  Host& image = add("image");
};

TEST_F(Cloned, EachGetsItsOwnRowAndKeepsIt) {
  Host& left = join(add_relay("left"));
  Host& right = join(add_relay("right"));
  std::vector<Host*> clones;
  for (const std::string& source : {left.address(), left.address(), right.address(), first.address()}) {
    clones.push_back(&clone(fmt::format("clone-{}", clones.size())));
    clones.back()->options.source = source;
    start(*clones.back());
  }
  run_for(8s);
  const std::set<uint64_t> ids = ids_present();
  EXPECT_EQ(ids.size(), clones.size());
  for (Host* host : clones) {
    EXPECT_EQ(host->status().snapshots_applied, 0);
    lose_power(*host);
    start(*host);
  }
  run_for(15s);
  EXPECT_EQ(ids_present(), ids);
  expect_all_exact();
  std::set<uint64_t> restore_ids{image.first_restore_id};
  for (const Host* host : clones) EXPECT_TRUE(restore_ids.insert(host->status().label.restore_id).second);
}

TEST_F(Cloned, AFollowerThatRestartsAgainAndAgainIsNoClone) {
  join(image);
  run_for(1s);
  const std::set<uint64_t> ids = ids_present();
  for (Duration up = 100ms; up < 3s; up += 300ms) {
    lose_power(image);
    start(image);
    run_for(up);
  }
  EXPECT_EQ(ids.size(), 1);
  EXPECT_EQ(ids_present(), ids);
}

TEST_F(Cloned, ACloneOfARelayFurtherUpIsFedBelowIt) {
  image.options.fleet_listen = image.address();
  join(image);
  Host& middle = add_relay("middle");
  middle.options.source = image.address();
  join(middle);
  Host& copy = clone("copy");
  copy.options.source = middle.address();
  start(copy);
  run_for(10s);
  EXPECT_EQ(ids_present().size(), 2);
  expect_all_exact();
}

TEST_F(Cloned, ARelayThatCallsItsOwnFollowerIsNoClone) {
  image.options.fleet_listen = image.address();
  image.options.primaries = {first.address(), "middle:7", image.address()};
  join(image);
  Host& middle = add_relay("middle");
  middle.options.source = image.address();
  join(middle);
  const std::set<uint64_t> ids = ids_present();
  for (const Duration outage : {1s, 3s, 8s, 25s, 2s}) {
    network.block("primary", "image");
    run_for(outage);
    network.heal();
    run_for(outage);
  }
  run_for(10s);
  EXPECT_EQ(ids_present(), ids);
}

}  // namespace
}  // namespace tidemark::fleet_test

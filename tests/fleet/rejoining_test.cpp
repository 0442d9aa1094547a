// How many round trips a ship takes to find a source.
#include "fleet/fleet_rig.h"

namespace tidemark::fleet_test {
namespace {

class Rejoining : public Fleet {
 protected:
  Rejoining() {
    load(500);
    for (int i = 0; i < 12; ++i) join(add_relay(fmt::format("relay{}", i)));
    for (int i = 0; i < 9; ++i) {
      Host& ship = *ships.emplace_back(&add(fmt::format("ship{}", i)));
      ship.options.primaries = {"primary:7", "other:7", "another:7"};
      network.set_conditions(ship.name, {.delay = kRoundTrip / 2});
      join(ship);
    }
    network.power_off("other");
    network.power_off("another");
    churn(1);
    run_for(5s);
  }

  // For each that has a source that `will_do` within a few seconds, in order.
  std::vector<Duration> times_to_join(const std::function<bool(const std::string&)>& will_do) {
    const Instant began = world.clock.now();
    std::vector<Duration> times;
    std::vector<Host*> waiting = ships;
    std::ignore = within(5s, [&] {
      const auto has_joined = [&](const Host* ship) { return will_do(ship->status().source); };
      times.resize(times.size() + std::erase_if(waiting, has_joined), world.clock.now() - began);
      return waiting.empty();
    });
    RecordProperty("median_ms", static_cast<int>(times.at(times.size() / 2) / 1ms));
    RecordProperty("slowest_ms", static_cast<int>(times.back() / 1ms));
    return times;
  }

  static constexpr Duration kRoundTrip = 100ms;
  std::vector<Host*> ships;
};

TEST_F(Rejoining, TakesFourRoundTripsAfterALongAbsence) {
  for (const Host* ship : ships) network.isolate(ship->name);
  run_for(100s);
  network.heal();
  const auto times = times_to_join([](const std::string& source) { return !source.empty(); });
  ASSERT_EQ(times.size(), ships.size());
  // There is no wait for the next dial, since a simulated one gets through if the link is up as it ends.
  EXPECT_LT(times.back(), 5 * kRoundTrip);
  expect_all_exact();
}

TEST_F(Rejoining, TakesFourRoundTripsOnceARelayHasBeenSilentForTooLong) {
  ships.resize(1);
  Host& dead = *std::ranges::find(hosts, ships[0]->status().source, &Host::address);
  lose_power(dead);
  const auto times =
      times_to_join([&](const std::string& source) { return !source.empty() && source != dead.address(); });
  ASSERT_EQ(times.size(), 1);
  EXPECT_LT(times.back(), 2s + 5 * kRoundTrip) << "the limit is 1.9 s, and is looked at each tick";
  expect_all_exact();
}

TEST_F(Rejoining, RepeatsACheckOfItsStateThatWasLostInAMove) {
  Host& ship = *ships.front();
  const std::string old_source = ship.status().source;
  const std::string next = join(add_relay("next")).address();
  network.set_tamper([&](const std::string& from, const std::string& to, const Message& message) {
    const bool lost = from + ":7" == old_source && to == ship.name && is_one_of<Voucher>(message);
    return std::vector{lost ? encode_frame(Redirect{{next}}) : message};
  });
  bool checked = false;
  ship.node->confirm_step([&] { checked = true; });
  EXPECT_TRUE(within(1500ms, [&] { return checked; }));
  EXPECT_EQ(ship.state(), NodeState::kInStep);
  EXPECT_EQ(ship.status().source, next);
  network.set_tamper({});
}

}  // namespace
}  // namespace tidemark::fleet_test

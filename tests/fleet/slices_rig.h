// A fleet with slices.
#pragma once

#include "fleet/fleet_rig.h"
#include "replica/stored_history.h"

namespace tidemark::fleet_test {

class Slices : public Fleet {
 protected:
  void define(const std::string& name, const std::vector<KeyRange>& ranges) {
    ranges_[name] = SliceRanges(ranges);
    ASSERT_TRUE(world.await<bool>([&](auto done) {
      primary->node->define_slice(name, ranges_[name],
                                  [done](const auto& result) { done(result.has_value()); });
    }));
  }

  Host& add_ship(const std::string& name, const std::string& slice, Duration pace = {}) {
    Host& ship = add(name);
    ship.options.pace = pace;
    ship.options.token = world
                             .await<std::expected<std::string, Error>>(
                                 [&](auto done) { primary->node->issue_token({name, slice}, done); })
                             .value();
    slice_of_[name] = slice;
    return ship;
  }

  static Host& tie(Host& host, const Host& source) {
    host.options.source = source.address();
    return host;
  }

  bool has_its_ranges(const Host& ship) {
    const SlicePtr held = slice_in(ship.status().label);
    return held && held->ranges() == ranges_[slice_of_[ship.name]];
  }

  // Ends the churn.
  void expect_exact(const Host& ship, Duration limit = 30s) {
    churn(0);
    run_for(100ms);
    ASSERT_TRUE(within(limit, [&] { return has_its_ranges(ship); })) << ship.status().state_reason;
    ASSERT_TRUE(in_step(ship, limit)) << ship.name << ": " << ship.status().state_reason;
    Model expected = contents(*primary->node->replica().view());
    std::erase_if(expected,
                  [&](const auto& entry) { return !ranges_[slice_of_[ship.name]].contains(entry.first); });
    EXPECT_TRUE(contents(*ship.node->replica().view()) == expected) << ship.name;
    EXPECT_EQ(ship.status().transfers_refused, 0) << ship.name;
  }

 private:
  std::map<std::string, SliceRanges> ranges_;
  std::map<std::string, std::string> slice_of_;
};

}  // namespace tidemark::fleet_test

// Rotates the key as `key rotate` does, on a Cluster or a Region.
#pragma once

#include <algorithm>

#include "node/rotation.h"
#include "sim/cluster/machine.h"

namespace tidemark::sim {

template <class World>
class Rotator {
 public:
  explicit Rotator(World& world) : world_(world), root_(Founding::of(world.settings.geometry).key) {}

  // The primary comes first. `before_step` is given the number of each call. Returns whether all succeeded.
  bool rotate(const std::vector<Machine*>& members, const std::function<void(size_t)>& before_step = {}) {
    using enum RotationStep::Kind;
    size_t calls = 0;
    const auto call = [&](Machine& member, const RotationStep& step) {
      if (before_step) before_step(calls++);
      return ask(member, step);
    };
    std::vector<RotationOffer> offers;
    for (Machine* member : members) {
      const auto offer = call(*member, {abandons ? kPrepareToAbandon : kPrepare});
      if (!offer) return false;
      offers.push_back(RotationOffer::decode(*offer));
      if (rank_of(offers.back().list) != rank_of(offers.front().list)) return false;
    }
    const PrimaryKey next = offers.front().next_key(root_, members.front()->environment(), abandons);
    for (size_t i = 0; i < members.size(); ++i) {
      if (!call(*members[i], {kStage, offers.front().sealed_for(offers[i], next)})) return false;
    }
    if (before_switch) before_switch(next);
    return std::ranges::all_of(members, [&](Machine* member) {
      return call(*member, {kSwitch, next.list()->encode()}).has_value();
    });
  }

  bool abandons = false;
  std::function<void(const PrimaryKey&)> before_switch;

 private:
  std::optional<std::string> ask(Machine& member, const RotationStep& step) {
    if (member.node() == nullptr) return std::nullopt;
    const auto answer = std::make_shared<std::optional<std::expected<std::string, Error>>>();
    const uint64_t life = member.life();
    member.node()->rotate_key(
        step, [answer](std::expected<std::string, Error> given) { *answer = std::move(given); });
    world_.run_until([&] { return *answer || member.life() != life; }, std::chrono::seconds(20));
    return *answer && **answer ? std::optional(***answer) : std::nullopt;
  }

  World& world_;
  const RootKey root_;
};

}  // namespace tidemark::sim

// Tunnels through a faulty relay, and through a link that a transfer fills.
#include "fleet/context.h"
#include "fleet/fleet_rig.h"

namespace tidemark::fleet_test {
namespace {

class Tunnels : public Fleet {
 protected:
  Tunnels() { serve(); }

  // The primary sends back whatever it is sent.
  void serve() {
    first.node->serve_channels([this](ChannelCall call) { calls.push_back(std::move(call)); });
  }
  // The reply, or nothing once the channel has ended.
  std::optional<std::string> ask(TunnelChannel& channel, const std::string& request) {
    channel.write(request);
    EXPECT_TRUE(within(1min, [&] {
      for (const ChannelCall& call : calls) {
        std::string bytes(call.channel->unread(), '\0');
        call.channel->read(bytes);
        call.channel->write(bytes);
        arrived += bytes;
      }
      return channel.unread() >= request.size() || channel.ended();
    }));
    std::string reply(channel.unread(), '\0');
    return channel.read(reply) == 0 ? std::nullopt : std::optional(reply);
  }
  Duration time_to_ask(Host& host) {
    const Instant began = world.scheduler.clock().now();
    EXPECT_EQ(ask(*host.node->open_channel(""), "request"), "request");
    return world.scheduler.clock().now() - began;
  }
  Host& ship_below_a_relay() {
    const Host& relay = join(add_relay("relay"));
    add("ship").options.source = relay.address();
    return join(hosts.back());
  }
  void let_relay_send(std::function<std::vector<Message>(Tunnelled)> change) {
    network.set_tamper(
        [change = std::move(change)](const auto& from, const auto& to, const Message& message) {
          if (from != "relay" || to != "primary" || !is_one_of<Tunnelled>(message))
            return std::vector{message};
          return change(std::get<Tunnelled>(decode_frame(*message)));
        });
  }

  std::vector<ChannelCall> calls;
  std::string arrived;
};

TEST_F(Tunnels, ARelayReadsNothingAndCannotRepeatAFrameOrAWholeTunnel) {
  Host& ship = ship_below_a_relay();
  std::vector<Tunnelled> seen;
  let_relay_send([&](const Tunnelled& frame) { return std::vector{encode_frame(seen.emplace_back(frame))}; });
  const auto channel = ship.node->open_channel("");
  ASSERT_EQ(ask(*channel, "pay once;"), "pay once;");
  for (const Tunnelled& frame : seen) EXPECT_FALSE(frame.bytes.contains("pay once"));
  let_relay_send([&](const Tunnelled& frame) {
    std::vector messages{encode_frame(frame), encode_frame(frame)};
    for (Tunnelled old : std::exchange(seen, {})) {
      old.number += 1000;
      messages.push_back(encode_frame(old));
    }
    return messages;
  });
  ask(*channel, "and this;");
  EXPECT_EQ(arrived, "pay once;and this;");
  EXPECT_EQ(calls.size(), 1);
  EXPECT_TRUE(within(1s, [&] { return channel->ended().has_value(); }));
}

TEST_F(Tunnels, ARelayCannotChangeAnyByte) {
  Host& ship = ship_below_a_relay();
  for (size_t at = 0; at < 35; ++at) {
    network.set_tamper({});
    const auto channel = ship.node->open_channel("");
    ASSERT_EQ(ask(*channel, "a"), "a");
    run_for(10ms);
    let_relay_send([&](Tunnelled frame) {
      if (at < frame.bytes.size()) frame.bytes[at] ^= 1;
      return std::vector{encode_frame(frame)};
    });
    // A changed length leaves the primary waiting for more, until a mark is overdue.
    channel->write("changed");
    run_for(2s);
    EXPECT_EQ(ask(*channel, "changed"), std::nullopt) << at;
  }
  EXPECT_EQ(arrived, std::string(35, 'a'));
}

TEST_F(Tunnels, ARelayCannotAnswerForThePrimary) {
  Host& ship = ship_below_a_relay();
  const auto session = hosts.front().network->secure(false);
  network.set_tamper([&](const auto& /*from*/, const auto& to, const Message& message) {
    if (!is_one_of<Tunnelled>(message)) return std::vector{message};
    auto frame = std::get<Tunnelled>(decode_frame(*message));
    if (to == "relay" && frame.signal == TunnelSignal::kBegin) session->receive(frame.bytes, arrived);
    if (to == "ship") frame.bytes = session->send({});
    return std::vector{encode_frame(frame)};
  });
  const auto channel = ship.node->open_channel("");
  EXPECT_EQ(ask(*channel, "secret"), std::nullopt);
  EXPECT_EQ(channel->ended(), "a node that is not the primary answered");
  EXPECT_EQ(channel->sent(), 0);
}

TEST_F(Tunnels, WhatARelayHeldBackCannotFollowWhatWasSentAfterItsTimeout) {
  Host& ship = ship_below_a_relay();
  const auto channel = ship.node->open_channel("");
  ASSERT_EQ(ask(*channel, "first;"), "first;");
  run_for(2s);
  std::vector<Message> held;
  let_relay_send([&](const Tunnelled& frame) {
    held.push_back(encode_frame(frame));
    return std::vector<Message>();
  });
  ASSERT_EQ(ask(*channel, "held;"), std::nullopt);
  run_for(10ms);
  network.set_tamper({});
  const auto later = ship.node->open_channel("");
  ASSERT_EQ(ask(*later, "later;"), "later;");
  let_relay_send([&](const Tunnelled& frame) {
    held.push_back(encode_frame(frame));
    return std::exchange(held, {});
  });
  ASSERT_EQ(ask(*later, "last;"), "last;");
  EXPECT_EQ(arrived, "first;later;last;");
}

TEST_F(Tunnels, RepliesCountTowardTheRate) {
  add("ship").options.max_bytes_per_second = 10'000;
  Host& ship = join(hosts.back());
  const Instant began = world.scheduler.clock().now();
  const std::string request(100'000, 'x');
  EXPECT_EQ(ask(*ship.node->open_channel(""), request), request);
  EXPECT_GT(world.scheduler.clock().now() - began, 9s);
}

// As when `tidemark followers` has given most of the link to another slice.
TEST_F(Tunnels, AShortReplyDoesNotWaitForALowRate) {
  Host& ship = join(add("ship"));
  load(2000);
  ship.node->set_limits({.max_bytes_per_second = 1000});
  run_for(1s);
  churn(10);
  for (int count = 0; count < 10; ++count) {
    run_for(1700ms);
    EXPECT_LT(to_millis(time_to_ask(ship)), 100) << count;
  }
  EXPECT_NE(ship.state(), NodeState::kInStep);
  ship.node->set_limits({});
  expect_all_exact();
}

class TunnelsAtSea : public Tunnels, public testing::WithParamInterface<int> {};

TEST_P(TunnelsAtSea, GoAheadOfATransferThatKeepsTheLinkFull) {
  constexpr uint64_t kBytesPerSecond = 16'000;
  const Duration round_trip = GetParam() * 1ms;
  stop(first);
  first.options.fleet = {};
  start_primary(first);
  serve();
  load(20'000);
  Host& ship = add("ship");
  ship.options.fleet = {};
  network.set_conditions("ship", {.bytes_per_second = kBytesPerSecond, .delay = round_trip / 2});
  start(ship);
  run_for(20s);
  const uint64_t before = received(ship);
  run_for(30s);
  EXPECT_GT(received(ship) - before, 0.97 * 30 * kBytesPerSecond);
  for (int count = 0; count < 10; ++count) {
    EXPECT_LT(to_millis(time_to_ask(ship)), to_millis(2 * round_trip + 1s)) << count;
    run_for(1100ms);
  }
  EXPECT_EQ(ship.version(), 0);
}

TEST_F(Tunnels, SoonGoAheadAgainOnceAFastLinkHasBecomeThin) {
  stop(first);
  first.options.fleet = {};
  start_primary(first);
  serve();
  load(30'000);
  Host& ship = add("ship");
  ship.options.fleet = {};
  network.set_conditions("ship", {.bytes_per_second = 200'000, .delay = 10ms});
  start(ship);
  run_for(3s);
  // What the old window has let go cannot be called back, and takes 14 s.
  network.set_conditions("ship", {.bytes_per_second = 16'000, .delay = 350ms});
  run_for(40s);
  const uint64_t before = received(ship);
  run_for(30s);
  EXPECT_GT(received(ship) - before, 0.9 * 30 * 16'000);
  EXPECT_LT(time_to_ask(ship), 3s);
}

INSTANTIATE_TEST_SUITE_P(RoundTrips, TunnelsAtSea, testing::Values(20, 250, 700));

}  // namespace
}  // namespace tidemark::fleet_test

// The same expectations hold for TLS and for the simulated network.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "net/framing.h"
#include "net/network_rig.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

class LinkTest : public testing::TestWithParam<bool>, public NetworkRig {
 protected:
  LinkTest() : NetworkRig(GetParam()) {}
};

TEST_P(LinkTest, EachEndLearnsWhoTheOtherIs) {
  const auto [near, far] = connect();
  EXPECT_TRUE(near.link->peer().is_primary);
  EXPECT_FALSE(far.link->peer().is_primary);
  EXPECT_EQ(far.link->peer().name, "aurora");
  EXPECT_EQ(near.link->peer_address(), listener->address());
  EXPECT_FALSE(far.opened);
}

TEST_P(LinkTest, CarriesMessagesOfEverySizeInOrderBothWays) {
  std::vector<std::string> messages{"", world.random.bytes(kMaxMessageBytes), ""};
  for (size_t size = 16370; size < 16390; ++size) messages.push_back(world.random.bytes(size));
  for (int i = 0; i < 2000; ++i) messages.push_back(world.random.bytes(world.random.skewed(0, 5000)));
  const auto [near, far] = connect();
  for (const std::string& message : messages) {
    near.send(message);
    far.send(message);
  }
  ASSERT_TRUE(run_until([&] { return near.received.size() + far.received.size() == 2 * messages.size(); }));
  EXPECT_TRUE(near.received == messages && far.received == messages);
  EXPECT_GT(near.link->wire_bytes().received, kMaxMessageBytes);
  EXPECT_TRUE(run_until([&] { return client->wire_bytes().sent == server->wire_bytes().received; }));
}

TEST_P(LinkTest, SendingTooLargeAMessageCostsOnlyTheLink) {
  const auto [near, far] = connect();
  near.send(std::string(kMaxMessageBytes + 1, 'x'));
  ASSERT_TRUE(run_until([&] { return near.closed.has_value(); }));
  EXPECT_EQ(near.closed->code(), Code::kCorrupt);
  EXPECT_THAT(far.received, testing::IsEmpty());
}

TEST(FrameReader, LargeMessagesCountFromTheirFirstByteUntilTheyAreDropped) {
  const HeldBytes held = std::make_shared<std::atomic<size_t>>();
  const auto take = [&](FrameReader& reader, uint32_t size, size_t arrived) {
    const std::string stream = std::string(bytes_of(size)) + std::string(arrived, 'x');
    Bytes bytes = stream;
    reader.count_in(held);
    return reader.take(bytes);
  };
  constexpr uint32_t kQuarter = kMostHeldBytes / 4;
  std::array<FrameReader, 6> readers;
  Message whole = take(readers[0], kQuarter, kQuarter);
  for (size_t i = 1; i < 4; ++i) EXPECT_FALSE(take(readers[i], kQuarter, 1));
  EXPECT_THROW(take(readers[4], kQuarter, 1), Error);
  EXPECT_TRUE(take(readers[5], 1000, 1000));
  whole.reset();
  readers[1] = {};
  EXPECT_EQ(*held, 2 * kQuarter);
}

TEST_P(LinkTest, APausedReaderHoldsUpTheSender) {
  const auto [near, far] = connect();
  far.link->pause_reading();
  const auto megabyte = std::make_shared<const std::string>(1 << 20, 'x');
  for (int i = 0; i < 64; ++i) near.link->send(megabyte);
  near.link->notify_when_drained(0);
  EXPECT_FALSE(
      run_until([&] { return near.link->unsent_bytes() < (16 << 20) || !far.received.empty(); }, 300ms));
  far.link->resume_reading();
  EXPECT_TRUE(run_until([&] { return far.received.size() == 64 && near.drained == 1; }));
  EXPECT_EQ(near.link->unsent_bytes(), 0);
}

TEST_P(LinkTest, LastWordsArriveBeforeTheClose) {
  const auto [near, far] = connect();
  far.link->pause_reading();
  for (int i = 0; i < 8; ++i) near.send(std::string(1 << 20, 'x'));
  far.send("refused");
  far.link.reset();
  ASSERT_TRUE(run_until([&] { return near.closed.has_value(); }));
  EXPECT_THAT(near.received, testing::ElementsAre("refused"));
  EXPECT_EQ(near.closed->code(), Code::kIo);
}

TEST_P(LinkTest, CanBeDestroyedFromItsOwnEvent) {
  int events = 0;
  auto link = client->dial(listener->address(), executor());
  link->send(std::make_shared<const std::string>("sent before it opened"));
  link->start({.received =
                   [&](const Message&) {
                     link.reset();
                     ++events;
                   },
               .closed = [&](const Error&) { ++events; }});
  ASSERT_TRUE(run_until([&] { return !accepted.empty() && !accepted[0].received.empty(); }));
  accepted[0].send("one");
  accepted[0].send("two");
  ASSERT_TRUE(run_until([&] { return accepted[0].closed.has_value(); }));
  EXPECT_EQ(events, 1);
}

TEST_P(LinkTest, RefusesATokenOfAnotherDatabase) {
  const auto stranger = attach("stranger", PrimaryKey::generate(world.random).issue("aurora", world.random));
  const Watched near(stranger->dial(listener->address(), executor()));
  ASSERT_TRUE(run_until([&] { return near.closed.has_value(); }));
  EXPECT_EQ(near.closed->code(), Code::kNoAuth);
  EXPECT_FALSE(near.opened);
  EXPECT_TRUE(accepted.empty());
}

TEST_P(LinkTest, AFailedDialIsAnEvent) {
  const std::string address = listener->address();
  EXPECT_THROW(server->listen(address, executor(), {}), Error);
  listener.reset();
  for (const std::string& to : {address, std::string("no port")}) {
    const Watched near(client->dial(to, executor()));
    ASSERT_TRUE(run_until([&] { return near.closed.has_value(); }));
    EXPECT_EQ(near.closed->code(), Code::kIo);
  }
}

INSTANTIATE_TEST_SUITE_P(Networks, LinkTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Tls" : "Simulated"; });

TEST(SimNetwork, KeepsToTheRateAndHoldsMessagesWhileBlocked) {
  NetworkRig rig(false);
  rig.simulated.set_conditions("ship", {.bytes_per_second = 100'000, .delay = 300ms});
  const auto [near, far] = rig.connect();
  far.send(std::string(1'000'000, 'x'));
  EXPECT_FALSE(rig.run_until([&] { return !near.received.empty(); }, 10s));
  EXPECT_TRUE(rig.run_until([&] { return !near.received.empty(); }, 1s));
  rig.simulated.block("ship", "*");
  near.send("held");
  EXPECT_FALSE(rig.run_until([&] { return !far.received.empty() || far.closed; }));
  rig.simulated.heal();
  EXPECT_TRUE(rig.run_until([&] { return !far.received.empty(); }));
}

TEST(SimNetwork, PowerLossIsSilentUntilTheHostIsBack) {
  NetworkRig rig(false);
  const auto [near, far] = rig.connect();
  rig.simulated.power_off("ship");
  near.link.reset();
  far.send("anyone there?");
  EXPECT_FALSE(rig.run_until([&] { return far.closed.has_value(); }));
  rig.attach("ship", rig.key.own_token());
  EXPECT_TRUE(rig.run_until([&] { return far.closed.has_value(); }));
}

}  // namespace
}  // namespace tidemark

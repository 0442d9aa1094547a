// Real links across a way that delays and loses packets. Nothing here is timed.
#include <gtest/gtest.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "bench/own_stalls.h"
#include "bench/private_network.h"
#include "io/address.h"
#include "net/long_link.h"
#include "net/tls_connection.h"
#include "net/tls_context.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

class LossyLink : public testing::Test {
 protected:
  void SetUp() override {
    if (const auto refusal = bench::enter_private_network()) GTEST_SKIP() << *refusal;
  }

  // Returns once the link has taken more connections.
  void spread(TlsOptions options = {}, const std::string& route = "100/20,loss:3",
              const std::string& later_route = {}) {
    options.congestion_control = congestion_control_;
    options.threads = 3;
    link_.emplace(route, options);
    if (!later_route.empty()) link_->way->set_shape(bench::parse_link_shape(later_route));
    const auto keep_busy = [&] {
      if (source().link->unsent_bytes() < 100'000) send(random_.skewed(0, 100'000));
      return connections() > 1;
    };
    ASSERT_TRUE(run_until(keep_busy));
  }
  void send(size_t size) { source().send(sent_.emplace_back(random_.bytes(size))); }
  void expect_all_received() {
    ASSERT_TRUE(run_until([&] { return ship().received.size() == sent_.size(); }));
    EXPECT_TRUE(ship().received == sent_);
  }
  bool run_until(const std::function<bool()>& done, Duration limit = 60s) {
    return link_->rig.run_until(done, limit);
  }
  Watched& source() { return link_->source(); }
  Watched& ship() { return link_->ship(); }
  uint32_t connections() { return source().link->figures().connections; }

  std::string congestion_control_ = "reno";
  std::optional<LongLink> link_;
  SeededRandom random_{1};
  std::vector<std::string> sent_;
};

TEST_F(LossyLink, SpreadsOverConnectionsAndKeepsTheOrderToItsLastWords) {
  spread();
  EXPECT_GT(source().link->figures().loss_permille, 0);
  EXPECT_GE(source().link->figures().round_trip_ms, 20);
  ship().send("up");
  ASSERT_TRUE(run_until([&] { return !source().received.empty(); }));
  for (int count = 0; count < 200; ++count) send(random_.skewed(0, 100'000));
  expect_all_received();
  send(50'000);
  source().link.reset();
  ASSERT_TRUE(run_until([&] { return ship().closed.has_value(); }));
  EXPECT_TRUE(ship().received == sent_);
}

TEST_F(LossyLink, BeginsToSpreadInMidStreamWhenItsRouteLengthens) {
  spread({}, "1000/0", "100/100,loss:1");
  for (int count = 0; count < 50; ++count) send(random_.skewed(0, 100'000));
  expect_all_received();
}

// Sixteen connections that each went by their own window lost a fifth of their packets here.
TEST_F(LossyLink, ANarrowOneIsNotOverflowedByItsConnections) {
  const bench::OwnStalls stalls(0.015);
  spread({}, "3/50,loss:2,queue:40");
  for (int count = 0; count < 50; ++count) send(100'000);
  expect_all_received();
  const auto lost = source().link->figures().loss_permille;
  // The way is in this process. After a stall it takes all that waited at once, and overflows by itself.
  if (lost >= 120 && stalls.seconds_since(0) > 0.2) GTEST_SKIP() << "the emulated way stood still";
  EXPECT_LT(lost, 120);
}

TEST_F(LossyLink, GoesOnWhenItsRouteShortensAndLengthensAgain) {
  spread();
  for (const char* route : {"1000/0", "50/200,loss:1"}) {
    link_->way->set_shape(bench::parse_link_shape(route));
    for (int count = 0; count < 50; ++count) send(100'000);
    expect_all_received();
  }
}

TEST_F(LossyLink, DoesNotWaitForBbrToNoticeALongerRoute) {
  congestion_control_ = "bbr";
  if (congestion_control_for("bbr") != "bbr") GTEST_SKIP() << "this host does not allow BBR";
  spread({}, "1000/0", "50/600");
  expect_all_received();
}

TEST_F(LossyLink, APausedReaderHoldsUpEveryConnection) {
  spread();
  ship().link->pause_reading();
  const uint64_t before = ship().link->wire_bytes().received;
  for (int count = 0; count < 20; ++count) send(1'000'000);
  EXPECT_FALSE(run_until([&] { return ship().link->wire_bytes().received - before > 12'000'000; }, 3s));
  ship().link->resume_reading();
  expect_all_received();
}

TEST_F(LossyLink, ACutEndsItAtBothEnds) {
  spread();
  link_->way->set_state(bench::LinkState::kCut);
  send(1);
  ship().send("up");
  EXPECT_TRUE(run_until([&] { return source().closed && ship().closed; }));
}

TEST_F(LossyLink, GoesBackToOneConnectionOnceItIsQuiet) {
  spread({.quiet_period = 1s});
  const auto trickle = [&] {
    send(10);
    run_until([] { return false; }, 100ms);
    return connections() == 1;
  };
  ASSERT_TRUE(run_until(trickle));
  send(100'000);
  expect_all_received();
}

TEST(CongestionControl, IsTheOneAskedForOrElseTheHosts) {
  for (const auto& [asked, expected] :
       {std::pair<std::string, std::string>("reno", "reno"), {"", bench::default_congestion_control()}}) {
    NetworkRig rig(true, {.congestion_control = asked});
    auto [near, far] = rig.connect();
    far.send("hello");
    ASSERT_TRUE(rig.run_until([&] { return far.link->figures().connections == 1; }));
    EXPECT_EQ(far.link->figures().congestion_control, expected);
  }
}

TEST(SideConnection, ThatNobodyInvitedIsRetiredAndIsNoLink) {
  NetworkRig rig(true);
  asio::io_context io;
  asio::ssl::context context(make_tls_context(rig.key.issue("ship", rig.world.random)).release());
  asio::ssl::stream<Tcp::socket> stream(io, context);
  stream.next_layer().connect(
      {asio::ip::address_v4::loopback(), Address::parse(rig.listener->address()).port});
  offer_as_side(stream.native_handle());
  stream.handshake(asio::ssl::stream_base::client);
  std::string bytes;
  Note{Note::Kind::kJoin, 7}.append_to(bytes);
  asio::write(stream, asio::buffer(bytes));
  asio::read(stream, asio::buffer(bytes));
  EXPECT_EQ(Note::decode(Bytes(bytes).substr(4)).kind, Note::Kind::kRetire);
  rig.connect();
  EXPECT_EQ(rig.accepted.size(), 1);
}

}  // namespace
}  // namespace tidemark

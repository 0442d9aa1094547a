// Dials through a proxy of the test's own, which answers only when it is told to.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>

#include "net/network_rig.h"
#include "net/tls_connection.h"
#include "net/tls_context.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

class Dials : public testing::Test {
 protected:
  void attach(Duration handshake_timeout) {
    network = rig.attach("", rig.key.issue("behind", rig.world.random),
                         {.handshake_timeout = handshake_timeout,
                          .proxy = {address_of(proxy.local_endpoint()), "ship", "s3cret"}});
  }
  std::unique_ptr<Link> dial() { return network->dial("shore:7401", rig.executor()); }
  Tcp::socket take_request() {
    Tcp::socket socket = proxy.accept();
    request.clear();
    asio::read_until(socket, asio::dynamic_buffer(request), "\r\n\r\n");
    return socket;
  }
  void let_through(Tcp::socket socket) {
    boost::system::error_code given_up;
    asio::write(socket, asio::buffer(Bytes("HTTP/1.1 200 OK\r\n\r\n")), given_up);
    std::ignore =
        tunnels.emplace_back(std::move(socket), tls).handshake(asio::ssl::stream_base::server, given_up);
  }
  bool is_called() {
    pollfd listening{.fd = proxy.native_handle(), .events = POLLIN};
    return ::poll(&listening, 1, 100) == 1;
  }

  NetworkRig rig{true};
  asio::io_context io;
  Tcp::acceptor proxy{io, {asio::ip::address_v4::loopback(), 0}};
  asio::ssl::context tls{make_tls_context(rig.key.own_token()).release()};
  std::deque<asio::ssl::stream<Tcp::socket>> tunnels;
  std::string request;
  std::unique_ptr<Network> network;
};

TEST_F(Dials, ThatWereGivenUpAreNotBegunAgainAndServeTheNext) {
  attach(1h);
  dial();
  Tcp::socket first = take_request();
  for (int again = 0; again < 50; ++again) dial();
  const Watched one(dial());
  const Watched other(dial());
  EXPECT_FALSE(is_called());
  let_through(std::move(first));
  let_through(take_request());
  EXPECT_TRUE(rig.run_until([&] { return one.opened && other.opened; }));
  EXPECT_FALSE(is_called());
}

TEST_F(Dials, ThatAreOverdueDoNotHoldUpTheNext) {
  attach(1h);
  const Watched quick(dial());
  let_through(take_request());
  const Watched lost(dial());
  const Tcp::socket swallowed = take_request();
  std::deque<Watched> later;
  while (!is_called()) later.emplace_back(dial());
  let_through(take_request());
  EXPECT_TRUE(rig.run_until([&] { return std::ranges::any_of(later, &Watched::opened); }));
  EXPECT_FALSE(lost.closed);
}

TEST_F(Dials, GetAsLongAsTheyHaveBeenSeenToNeed) {
  attach(300ms);
  int given_up = 0;
  for (; given_up < 4; ++given_up) {
    const Watched link(dial());
    Tcp::socket socket = take_request();
    if (rig.run_until([&] { return link.closed.has_value(); }, given_up == 0 ? 30s : 700ms)) continue;
    let_through(std::move(socket));
    rig.run_until([&] { return link.opened || link.closed; });
    if (link.opened) break;
  }
  EXPECT_THAT(given_up, testing::AllOf(testing::Ge(1), testing::Le(3)));
}

TEST_F(Dials, GiveTheProxyAPasswordThatNoMessageRepeats) {
  attach(1h);
  const Watched link(dial());
  Tcp::socket socket = take_request();
  EXPECT_THAT(request, testing::HasSubstr("\r\nProxy-Authorization: Basic c2hpcDpzM2NyZXQ=\r\n\r\n"));
  asio::write(socket, asio::buffer(Bytes("HTTP/1.1 407 s3cret is wrong\r\n\r\n")));
  ASSERT_TRUE(rig.run_until([&] { return link.closed.has_value(); }));
  EXPECT_THAT(link.closed->what(),
              AllOf(testing::HasSubstr("--proxy-password-file"), Not(testing::HasSubstr("s3cret"))));
}

TEST(Patience, GrowsWithWhatWasSeenWithinBoundsAndIsForgotten) {
  Patience patience(10s);
  const Instant now;
  patience.note(1s, now);
  EXPECT_EQ(patience.limit(now), 10s);
  patience.note(12s, now);
  patience.note(1s, now);
  EXPECT_EQ(patience.limit(now), 24s);
  patience.note(1h, now);
  EXPECT_EQ(patience.limit(now), 80s);
  EXPECT_EQ(patience.limit(now + 2h), 10s);
}

}  // namespace
}  // namespace tidemark

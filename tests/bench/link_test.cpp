// Times are bounded from below only, so that a busy machine cannot fail these tests.
#include "bench/link.h"

#include <gtest/gtest.h>

#include <boost/asio.hpp>

#include "bench/clock.h"
#include "bench/sockets.h"

namespace tidemark::bench {
namespace {

class LinkTest : public testing::Test {
 protected:
  std::string target() const { return fmt::format("127.0.0.1:{}", acceptor_.local_endpoint().port()); }
  tcp::socket dial(const Link& link) {
    tcp::socket socket(context_);
    socket.connect(resolve(socket.get_executor(), link.address()));
    return socket;
  }
  static std::string read_to_end(tcp::socket& socket) {
    std::string bytes;
    boost::system::error_code ended;
    asio::read(socket, asio::dynamic_buffer(bytes), ended);
    return bytes;
  }

  asio::io_context context_;
  tcp::acceptor acceptor_{context_, {asio::ip::address_v4::loopback(), 0}};
};

TEST_F(LinkTest, CarriesAndCountsEveryByteNoFasterThanItsShape) {
  const auto link = make_stream_link("127.0.0.1:0", target());
  link->set_shape({.mbit_per_second = 40, .round_trip_ms = 100, .loss_percent = 0.1});
  std::string sent;
  for (int number = 0; sent.size() < 1'000'000; ++number) sent += std::to_string(number);
  const double start = now();
  tcp::socket near = dial(*link);
  const std::jthread server([&] {
    tcp::socket far = acceptor_.accept();
    asio::write(far, asio::buffer(sent));
  });
  EXPECT_EQ(read_to_end(near), sent);
  EXPECT_GE(now() - start, 0.1 + 0.2 + 0.05);
  EXPECT_EQ(link->bytes_down(), sent.size());
  EXPECT_EQ(link->bytes_up(), 0);
}

TEST_F(LinkTest, ACutEndsConnectionsUntilTheLinkIsUpAgain) {
  const auto link = make_stream_link("127.0.0.1:0", target());
  tcp::socket near = dial(*link);
  tcp::socket far = acceptor_.accept();
  link->set_state(LinkState::kCut);
  EXPECT_EQ(read_to_end(near), "");
  EXPECT_EQ(read_to_end(far), "");
  near = dial(*link);
  EXPECT_EQ(read_to_end(near), "");
  link->set_state(LinkState::kUp);
  near = dial(*link);
  far = acceptor_.accept();
  asio::write(far, asio::buffer(std::string("back")));
  far.close();
  EXPECT_EQ(read_to_end(near), "back");
}

TEST_F(LinkTest, ASilencedConnectionCarriesNothingEvenAfterwards) {
  const auto link = make_stream_link("127.0.0.1:0", target());
  tcp::socket near = dial(*link);
  tcp::socket far = acceptor_.accept();
  link->set_state(LinkState::kSilent);
  link->set_state(LinkState::kUp);
  asio::write(far, asio::buffer(std::string("lost")));
  sleep_for(0.1);
  EXPECT_EQ(near.available(), 0);
}

TEST_F(LinkTest, WithoutATargetItIsAProxy) {
  const auto link = make_stream_link("127.0.0.1:0", "");
  tcp::socket near = dial(*link);
  asio::write(near, asio::buffer(fmt::format("CONNECT {} HTTP/1.1\r\n\r\n", target())));
  tcp::socket far = acceptor_.accept();
  asio::write(far, asio::buffer(std::string("hello")));
  far.close();
  EXPECT_EQ(read_to_end(near), "HTTP/1.1 200 OK\r\n\r\nhello");
}

TEST(LinkShape, IsANameOrARateAndADelay) {
  EXPECT_EQ(parse_link_shape("20/250").round_trip_ms, 250);
  const LinkShape bursty = parse_link_shape("ship,loss:1,burst:50/0.3/15");
  EXPECT_EQ(bursty.loss_at(1), 0.01);
  EXPECT_EQ(bursty.loss_at(16.6), 0.5);
  for (const char* bad : {"ship,loss", "ship,burst:1/2", "ship,rain:1", "", "boat", "20", "20/250ms", "-1/5"})
    EXPECT_THROW(parse_link_shape(bad), Error) << bad;
}

}  // namespace
}  // namespace tidemark::bench

// Times are bounded from below only, so that a busy machine cannot fail these tests.
#include <gtest/gtest.h>

#include <boost/asio.hpp>

#include "bench/clock.h"
#include "bench/link.h"
#include "bench/private_network.h"
#include "bench/sockets.h"

namespace tidemark::bench {
namespace {

class PacketLinkTest : public testing::Test {
 protected:
  void SetUp() override {
    if (const auto refusal = enter_private_network()) GTEST_SKIP() << *refusal;
    acceptor_ = tcp::acceptor(context_, {tcp::v4(), 0});
    link_ = make_packet_link(fmt::format("0.0.0.0:{}", acceptor_.local_endpoint().port()));
  }
  tcp::socket dial() {
    tcp::socket socket(context_);
    socket.connect(resolve(socket.get_executor(), link_->address()));
    return socket;
  }

  asio::io_context context_;
  tcp::acceptor acceptor_{context_};
  std::unique_ptr<Link> link_;
};

TEST_F(PacketLinkTest, TheKernelMeetsItsDelayAndItsLosses) {
  link_->set_shape({.mbit_per_second = 40, .round_trip_ms = 10, .loss_percent = 3});
  const std::string sent(1'000'000, 'x');
  const double start = now();
  tcp::socket near = dial();
  tcp::socket far = acceptor_.accept();
  const std::jthread server([&] { asio::write(far, asio::buffer(sent)); });
  std::string received(sent.size(), 0);
  asio::read(near, asio::buffer(received));
  EXPECT_EQ(received, sent);
  EXPECT_GE(now() - start, 0.2);
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(far.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
  EXPECT_GT(info.tcpi_total_retrans, 0);
  EXPECT_GE(info.tcpi_rtt, 10'000);
  EXPECT_GT(link_->bytes_down(), sent.size() - 1500);
  EXPECT_EQ(link_->bytes_up(), 0);
}

TEST_F(PacketLinkTest, ASilenceOnlyDelaysAConnectionAndACutResetsIt) {
  tcp::socket near = dial();
  tcp::socket far = acceptor_.accept();
  link_->set_state(LinkState::kSilent);
  std::string word = "late";
  asio::write(far, asio::buffer(word));
  sleep_for(0.1);
  EXPECT_EQ(near.available(), 0);
  link_->set_state(LinkState::kUp);
  EXPECT_EQ(asio::read(near, asio::buffer(word)), 4);

  link_->set_state(LinkState::kCut);
  // A late acknowledgement can bring the reset before the write.
  const auto exchange = [&] {
    asio::write(near, asio::buffer(word));
    asio::read(near, asio::buffer(word));
  };
  EXPECT_THROW(exchange(), boost::system::system_error);
  EXPECT_THROW(dial(), boost::system::system_error);
  link_->set_state(LinkState::kUp);
  dial();
}

}  // namespace
}  // namespace tidemark::bench

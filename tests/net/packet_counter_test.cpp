#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include "io/descriptor.h"
#include "net/tcp_socket.h"

namespace tidemark {
namespace {

TEST(PacketCounter, AnOrderlyEndJustAfterDataLosesNothing) {
  const Descriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in place{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* address = reinterpret_cast<sockaddr*>(&place);
  socklen_t size = sizeof place;
  ASSERT_EQ(bind(listener.get(), address, size), 0);
  ASSERT_EQ(listen(listener.get(), 1), 0);
  ASSERT_EQ(getsockname(listener.get(), address, &size), 0);
  const Descriptor caller(socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(connect(caller.get(), address, size), 0);
  const Descriptor called(accept(listener.get(), nullptr, nullptr));

  std::string data(10'000, 'x');
  shutdown(caller.get(), SHUT_WR);
  ASSERT_EQ(recv(called.get(), data.data(), 1, 0), 0);
  ASSERT_EQ(send(called.get(), data.data(), data.size(), 0), 10'000);
  shutdown(called.get(), SHUT_WR);
  ASSERT_EQ(recv(caller.get(), data.data(), data.size(), MSG_WAITALL), 10'000);
  ASSERT_EQ(recv(caller.get(), data.data(), 1, 0), 0);

  PacketCounter counter;
  counter.count_last(caller.get());
  EXPECT_GT(counter.sum().received, 10'000);
  EXPECT_LT(counter.sum().received, 12'000);
}

}  // namespace
}  // namespace tidemark

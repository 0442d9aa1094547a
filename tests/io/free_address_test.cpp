#include "io/free_address.h"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include "io/address.h"
#include "io/descriptor.h"

namespace tidemark {
namespace {

bool can_listen(const std::string& address, int reuse) {
  const Descriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &reuse, sizeof reuse);
  const sockaddr_in place{.sin_family = AF_INET,
                          .sin_port = htons(Address::parse(address).port),
                          .sin_addr = {htonl(INADDR_LOOPBACK)}};
  return bind(listener.get(), reinterpret_cast<const sockaddr*>(&place), sizeof place) == 0 &&
         listen(listener.get(), 1) == 0;
}

// Another process that looks for a free port binds without SO_REUSEADDR, and a server with it.
TEST(FreeAddress, StaysReservedBeforeAndAfterItsServerRuns) {
  const std::string address = free_address();
  for (int start = 0; start < 2; ++start) {
    EXPECT_FALSE(can_listen(address, 0));
    EXPECT_TRUE(can_listen(address, 1));
  }
}

}  // namespace
}  // namespace tidemark

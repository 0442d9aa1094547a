// A ship without a link has no name server either, and each look-up then takes many seconds to fail.
#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <atomic>

#include "net/network_rig.h"

namespace {

constexpr std::string_view kHost = "primary.invalid";
std::atomic<bool> answering = false;
std::atomic<int> lookups = 0;

}  // namespace

// Takes the place of the system's, so that no name server is asked.
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** result) {
  static const auto real = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (name == nullptr || name != kHost) return real(name, service, hints, result);
  ++lookups;
  answering.wait(false);
  return real("127.0.0.1", service, hints, result);
}

namespace tidemark {
namespace {

TEST(Lookups, OfDialsThatWereGivenUpDoNotHoldUpTheNext) {
  NetworkRig rig(true);
  const std::string listening = rig.listener->address();
  const std::string address = std::string(kHost) + listening.substr(listening.rfind(':'));
  for (int dial = 0; dial < 100; ++dial) rig.client->dial(address, rig.executor());
  // Once a later dial has opened, those have all been closed.
  rig.connect();
  answering = true;
  answering.notify_all();
  const Watched link(rig.client->dial(address, rig.executor()));
  EXPECT_TRUE(rig.run_until([&] { return link.opened; }));
  EXPECT_LE(lookups, 2);
}

}  // namespace
}  // namespace tidemark

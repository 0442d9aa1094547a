// A ship without a link has no name server either, and each look-up then takes many seconds to fail.
#include <dlfcn.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <atomic>
#include <thread>

#include "net/lookup.h"
#include "net/network_rig.h"

namespace {

constexpr int kSilent = 1;
std::atomic<int> answer = kSilent;
std::atomic<int> lookups = 0;

void answer_with(int result) {
  answer = result;
  answer.notify_all();
}

}  // namespace

// Takes the place of the system's, so that no name server is asked.
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** result) {
  static const auto real = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (name == nullptr || !std::string_view(name).ends_with(".invalid"))
    return real(name, service, hints, result);
  ++lookups;
  answer.wait(kSilent);
  return answer != 0 ? answer.load() : real("127.0.0.1", service, hints, result);
}

namespace tidemark {
namespace {

using namespace std::chrono_literals;

class Lookups : public testing::Test {
 protected:
  Lookups() {
    answer_with(kSilent);
    lookups = 0;
  }
  ~Lookups() override { answer_with(0); }
  [[nodiscard]] Address at(const char* host) const {
    return {host, Address::parse(rig.listener->address()).port};
  }

  NetworkRig rig{true};
};

TEST_F(Lookups, OfDialsThatWereGivenUpDoNotHoldUpTheNext) {
  const std::string address = at("primary.invalid").text();
  for (int dial = 0; dial < 100; ++dial) rig.client->dial(address, rig.executor());
  const Watched link(rig.client->dial(address, rig.executor()));
  const Watched other(rig.client->dial(at("localhost").text(), rig.executor()));
  EXPECT_TRUE(rig.run_until([&] { return other.opened; }));
  answer_with(0);
  EXPECT_TRUE(rig.run_until([&] { return link.opened; }));
  EXPECT_EQ(lookups, 1);
}

TEST_F(Lookups, DoNotCountAgainstADialsTime) {
  const auto hasty = rig.attach("", rig.key.own_token(), {.handshake_timeout = 10ms});
  const Watched link(hasty->dial(at("slow.invalid").text(), rig.executor()));
  EXPECT_FALSE(rig.run_until([&] { return link.closed.has_value(); }, 300ms));
}

TEST_F(Lookups, TheLastAnswerServesUntilANameServerDeniesIt) {
  const Address address = at("known.invalid");
  answer_with(EAI_AGAIN);
  EXPECT_THAT([&] { return Lookup(address).wait(30s); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("no name server answers")));
  for (const int result : {0, EAI_AGAIN, EAI_AGAIN, kSilent, kSilent}) {
    answer_with(result);
    EXPECT_EQ(Lookup(address).wait(30s).size(), 1);
  }
  answer_with(EAI_NONAME);
  const auto until_denied = [&] { rig.run_until([&] { return Lookup(address).wait(30s).empty(); }); };
  EXPECT_THAT(until_denied, testing::ThrowsMessage<Error>(testing::HasSubstr("unknown host")));
}

}  // namespace
}  // namespace tidemark

// What only real sockets can show. Every peer here is the test's own, on loopback.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/resource.h>

#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>

#include "history/certificate.h"
#include "history/slice.h"
#include "io/address.h"
#include "net/network_rig.h"
#include "net/tls_connection.h"
#include "net/tls_context.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

Tcp::socket connect_to(asio::io_context& io, const std::string& address) {
  Tcp::socket socket(io);
  socket.connect({asio::ip::address_v4::loopback(), Address::parse(address).port});
  return socket;
}

// Returns once the peer has closed, or refused it.
void read_to_end(auto& stream) {
  std::string bytes;
  boost::system::error_code end;
  asio::read(stream, asio::dynamic_buffer(bytes), end);
}

TEST(Tls, IdleStrangersCannotUseUpTheDescriptorsThatTheStoreNeeds) {
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit low{128, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &low);
  NetworkRig rig(true);
  setrlimit(RLIMIT_NOFILE, &usual);
  asio::io_context io;
  std::deque<Tcp::socket> strangers;
  for (int count = 0; count < 64; ++count) strangers.push_back(connect_to(io, rig.listener->address()));
  rig.connect();
  const auto is_held = [](Tcp::socket& socket) {
    char byte = 0;
    return ::recv(socket.native_handle(), &byte, 1, MSG_DONTWAIT) < 0 && errno == EAGAIN;
  };
  EXPECT_TRUE(rig.run_until([&] { return std::ranges::count_if(strangers, is_held) <= 16; }, 5s));
}

TEST(Tls, CallersThatSayNothingTakeLittleMemory) {
  constexpr size_t kCallers = 100;
  NetworkRig rig(true);
  rig.connect();
  asio::io_context io;
  std::deque<Tcp::socket> silent;
  const size_t before = mallinfo2().uordblks;
  while (silent.size() < kCallers) silent.push_back(connect_to(io, rig.listener->address()));
  rig.connect();  // behind them all
  EXPECT_LE(mallinfo2().uordblks, before + kCallers * 16'000);
}

TEST(Tls, AnAddressThatIsSilentDoesNotHideTheNext) {
  asio::io_context io;
  const Tcp::endpoint any(asio::ip::address_v4::loopback(), 0);
  const Tcp::acceptor live(io, any);
  Tcp::acceptor deaf(io, any);
  // With its backlog full, the kernel ignores further calls.
  deaf.listen(0);
  const Tcp::socket waiting = connect_to(io, address_of(deaf.local_endpoint()));
  const Tcp::endpoint refusing = Tcp::acceptor(io, any).local_endpoint();
  std::optional<Tcp::endpoint> reached;
  const auto race =
      ConnectRace::start(io.get_executor(), {deaf.local_endpoint(), refusing, live.local_endpoint()},
                         [&](const auto& error, const Tcp::socket& socket) {
                           if (!error) reached = socket.remote_endpoint();
                         });
  io.run_for(30s);
  EXPECT_EQ(reached, live.local_endpoint());
}

TEST(Tls, KeysAreReplacedByBytesAndByAge) {
  for (const TlsOptions& options : {TlsOptions{.key_bytes = 100'000}, TlsOptions{.key_life = {}}}) {
    NetworkRig rig(true, options);
    asio::io_context io;
    asio::ssl::context context(make_tls_context(rig.key.issue("ship", rig.world.random)).release());
    asio::ssl::stream<Tcp::socket> stream(connect_to(io, rig.listener->address()), context);
    static int updates = 0;
    updates = 0;
    SSL_set_msg_callback(
        stream.native_handle(), [](int, int, int type, const void* bytes, size_t, SSL*, void*) {
          if (type == SSL3_RT_HANDSHAKE && *static_cast<const uint8_t*>(bytes) == SSL3_MT_KEY_UPDATE)
            ++updates;
        });
    stream.handshake(asio::ssl::stream_base::client);
    ASSERT_TRUE(rig.run_until([&] { return !rig.accepted.empty(); }));
    rig.accepted.back().send(std::string(1'000'000, 'x'));
    std::string received(1'000'000, 0);
    asio::read(stream, asio::buffer(received));
    EXPECT_GE(updates, 8);
    EXPECT_EQ(received.back(), 'x');
  }
}

TEST(Tls, ALinkCarriesOnBothWaysThroughKeyUpdates) {
  NetworkRig rig(true, {.key_life = {}});
  auto [near, far] = rig.connect();
  const std::vector sent(200, rig.world.random.bytes(50'000));
  for (const std::string& message : sent) {
    near.send(message);
    far.send(message);
  }
  ASSERT_TRUE(rig.run_until([&] { return near.received.size() + far.received.size() == 400; }));
  EXPECT_TRUE(near.received == sent && far.received == sent);
}

TEST(Tls, ATokenCannotMintTokensOrPoseAsThePrimary) {
  NetworkRig rig(true);
  const Token relay = rig.key.issue("relay", rig.world.random);
  const TokenParts parts = TokenParts::parse(relay.text());
  const OwnedKey key = key_from_secret(rig.world.random.next<ed25519::Key>());
  const OwnedCertificate in_primarys_name = token_certificate("minted", 7, key.get(), parts.key.get());
  const OwnedCertificate in_own_name(X509_dup(in_primarys_name.get()));
  X509_set_issuer_name(in_own_name.get(), X509_get_subject_name(parts.certificate.get()));
  X509_sign(in_own_name.get(), parts.key.get(), nullptr);
  const OwnedCertificate look_alike = authority_certificate(key.get());
  const Slice slice(1, 1, "voyage", {});
  const OwnedCertificate for_a_slice = token_certificate("minted", 7, key.get(), parts.key.get(), &slice);

  for (X509* forged : {in_primarys_name.get(), in_own_name.get(), look_alike.get(), for_a_slice.get()}) {
    asio::io_context io;
    asio::ssl::context tls(make_tls_context(relay).release());
    ASSERT_EQ(SSL_CTX_use_cert_and_key(tls.native_handle(), forged, key.get(), nullptr, 1), 1);
    SSL_CTX_add1_chain_cert(tls.native_handle(), parts.certificate.get());
    asio::ssl::stream<Tcp::socket> stream(connect_to(io, rig.listener->address()), tls);
    stream.handshake(asio::ssl::stream_base::client);
    read_to_end(stream);
  }
  rig.connect();
  ASSERT_EQ(rig.accepted.size(), 1);
  EXPECT_EQ(rig.accepted[0].link->peer().name, "aurora");
}

TEST(Tls, ALinkProvesTheWritePrefixesOfTheLargestToken) {
  NetworkRig rig(true);
  std::vector<std::string> prefixes;
  while (prefixes.size() < kMostWritePrefixes)
    prefixes.push_back(rig.world.random.bytes(kMostWritePrefixBytes / kMostWritePrefixes));
  const Slice slice(1, 1, std::string(kLongestSliceName, 's'), {});
  const Token token = rig.key.issue(std::string(kLongestTokenName, 'n'), rig.world.random, &slice, prefixes);
  asio::io_context io;
  asio::ssl::context tls(make_tls_context(token).release());
  asio::ssl::stream<Tcp::socket> stream(connect_to(io, rig.listener->address()), tls);
  stream.handshake(asio::ssl::stream_base::client);
  ASSERT_TRUE(rig.run_until([&] { return !rig.accepted.empty(); }));
  EXPECT_EQ(rig.accepted[0].link->peer().write_prefixes, prefixes);
  EXPECT_EQ(rig.accepted[0].link->peer().key, token.identity().key);
}

TEST(Tls, AnOversizedMessageClosesTheLinkAtOnce) {
  NetworkRig rig(true);
  asio::io_context io;
  asio::ssl::context tls(make_tls_context(rig.key.issue("big", rig.world.random)).release());
  asio::ssl::stream<Tcp::socket> stream(connect_to(io, rig.listener->address()), tls);
  stream.handshake(asio::ssl::stream_base::client);
  asio::write(stream, asio::buffer(bytes_of(uint32_t{kMaxMessageBytes + 1})));
  ASSERT_TRUE(rig.run_until([&] { return !rig.accepted.empty() && rig.accepted[0].closed; }));
  EXPECT_EQ(rig.accepted[0].closed->code(), Code::kCorrupt);
}

TEST(Tls, SilentAndGarbledPeersAreDroppedAndKeepNobodyOut) {
  NetworkRig rig(true, {.handshake_timeout = 1h, .max_handshakes = 2});
  asio::io_context io;
  std::vector<Tcp::socket> silent;
  for (int i = 0; i < 3; ++i) silent.push_back(connect_to(io, rig.listener->address()));
  read_to_end(silent[0]);
  asio::write(silent[1], asio::buffer(Bytes("*1\r\n$4\r\nPING\r\n")));
  read_to_end(silent[1]);
  rig.connect();
  EXPECT_EQ(rig.accepted.size(), 1);
}

TEST(Tls, ADialToASilentPortTimesOut) {
  NetworkRig rig(true, {.handshake_timeout = 50ms});
  asio::io_context io;
  const Tcp::acceptor silent(io, {asio::ip::address_v4::loopback(), 0});
  const Watched near(rig.server->dial(address_of(silent.local_endpoint()), rig.executor()));
  ASSERT_TRUE(rig.run_until([&] { return near.closed.has_value(); }));
  EXPECT_EQ(near.closed->code(), Code::kTimeout);
}

TEST(Tls, LinksPastTheLimitAreRefusedUntilOneCloses) {
  NetworkRig rig(true, {.threads = 2, .max_accepted_links = 1});
  const auto [near, far] = rig.connect();
  const Watched refused(rig.client->dial(rig.listener->address(), rig.executor()));
  ASSERT_TRUE(rig.run_until([&] { return refused.closed.has_value(); }));
  near.link.reset();
  ASSERT_TRUE(rig.run_until([&] { return far.closed.has_value(); }));
  rig.connect();
  EXPECT_EQ(rig.accepted.size(), 2);
}

TEST(Tls, ResolvesNames) {
  NetworkRig rig(true);
  const Watched near(rig.client->dial(
      Address{"localhost", Address::parse(rig.listener->address()).port}.text(), rig.executor()));
  ASSERT_TRUE(rig.run_until([&] { return near.opened; }));
  EXPECT_EQ(near.link->peer_address(), rig.listener->address());
}

TEST(Tls, DialsThroughAProxy) {
  NetworkRig rig(true);
  asio::io_context io;
  Tcp::acceptor proxy(io, {asio::ip::address_v4::loopback(), 0});
  const auto network = rig.attach("", rig.key.issue("behind", rig.world.random),
                                  {.proxy = {address_of(proxy.local_endpoint())}});
  const auto answer = [&](Bytes reply) {
    Tcp::socket socket = proxy.accept();
    std::string request;
    asio::read_until(socket, asio::dynamic_buffer(request), "\r\n\r\n");
    EXPECT_EQ(request, "CONNECT shore:7401 HTTP/1.1\r\nHost: shore:7401\r\n\r\n");
    asio::write(socket, asio::buffer(reply));
    return socket;
  };

  const Watched refused(network->dial("shore:7401", rig.executor()));
  answer("HTTP/1.1 403 Forbidden\r\n\r\n");
  ASSERT_TRUE(rig.run_until([&] { return refused.closed.has_value(); }));
  EXPECT_THAT(refused.closed->what(), testing::HasSubstr("403 Forbidden"));

  for (const Bytes reply : {"HTTP/1.0 200 OK\r\nVia: test\r\n\r\n", "HTTP/1.1 204 No Content\r\n\r\n"}) {
    const Watched near(network->dial("shore:7401", rig.executor()));
    asio::ssl::context tls(make_tls_context(rig.key.own_token()).release());
    asio::ssl::stream<Tcp::socket> stream(answer(reply), tls);
    stream.handshake(asio::ssl::stream_base::server);
    ASSERT_TRUE(rig.run_until([&] { return near.opened; }));
    EXPECT_EQ(near.link->peer_address(), "shore:7401");
  }
}

}  // namespace
}  // namespace tidemark

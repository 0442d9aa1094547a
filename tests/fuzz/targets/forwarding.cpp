// What a follower and the primary take from each other within a tunnel's TLS.
#include "fleet/tunnel/tunnel.h"
#include "fuzz/targets/target.h"
#include "server/forwarding/forwarder.h"
#include "server/forwarding/guest.h"
#include "support/sim_environment.h"

namespace tidemark::fuzz {
namespace {

using namespace server;  // NOLINT(google-build-using-namespace)

class PlainSession final : public SecureSession {
 public:
  void receive(Bytes encrypted, std::string& plain) override { plain += encrypted; }
  std::string send(Bytes plain) override { return std::string(plain); }
  [[nodiscard]] const std::optional<Identity>& peer() const override { return peer_; }

 private:
  const std::optional<Identity> peer_ = Identity{.is_primary = true};
};

// Returns what that end sends. Each channel reads its input, and has more than a credit's worth to say.
std::string run_tunnel_end(Bytes input, bool on_follower) {
  SimEnvironment world;
  const auto loop = world.scheduler.make_executor("fleet", 1);
  std::string sent;
  std::vector<std::unique_ptr<TunnelChannel>> channels;
  const auto keep = [&](std::unique_ptr<TunnelChannel> channel, const std::string& /*greeting*/) {
    channels.emplace_back(std::move(channel))->write("a request, or its reply");
  };
  Tunnel tunnel(*loop, world.scheduler.clock(), std::make_unique<PlainSession>(),
                {.send = [&](const std::string& bytes) { sent += bytes; },
                 .failed = [](const Error&) { TIDEMARK_CHECK(false); },
                 .named = [](const Identity&, Tunnel::Name) {},
                 .called = keep},
                on_follower ? std::optional(Tunnel::Name{7, 1}) : std::nullopt);
  for (int count = 0; on_follower && count < 3; ++count) {
    const auto state = std::make_shared<ChannelState>();
    tunnel.open(state, "a greeting");
    keep(std::make_unique<TunnelChannel>(state), {});
  }
  for (const Bytes half : {input.substr(0, input.size() / 2), input.substr(input.size() / 2)}) {
    tunnel.receive(half);
    world.scheduler.run_for(std::chrono::milliseconds(10));
    if (!channels.empty()) channels.pop_back();
  }
  for (const auto& channel : channels) TIDEMARK_CHECK(channel->unread() <= kChannelWindow);
  return sent;
}

Samples greeting_samples() {
  User user = User::with_full_password();
  user.readable = SliceRanges({{"", "b"}, {"x", ""}}, {"m/"});
  return {Greeting{Dialect::kResp3, user, {{5, 9}, true}}.encode()};
}

// Whatever a follower claims for its user, the guest gets no more than the token has, and all that both have.
void admit_guest(Bytes input) {
  const SliceRanges readable({}, {"a", "m/1", "z"});
  const SliceRanges writable({}, {"a/out"});
  const User claimed = Greeting::decode(input).user;
  const User user =
      GuestBook(1).admit({nullptr, std::string(input), "ship", readable, writable}).greeting.user;
  TIDEMARK_CHECK(user.readable.without(readable).empty() && user.writable.without(writable).empty());
  TIDEMARK_CHECK(!user.has(Right::kOperate) &&
                 readable.without(user.readable) == readable.without(claimed.readable));
}

Samples reply_samples() {
  std::string sample;
  for (const Bytes run : {":5\r\n+OK\r\n", "-NOPERM no\r\n-EXECABORT\r\n*2\r\n$1\r\na\r\n_\r\n"})
    sample.append(RepliesHead{run.size(), {{3, 5}}, {3, 5}, {5, 1, 3}}.encode()).append(run);
  return {sample};
}

// Each request gets exactly one answer, whatever comes.
void take_replies(Bytes input) {
  Budget budget(kMiB);
  const auto state = std::make_shared<ChannelState>();
  Forwarder forwarder(std::make_unique<TunnelChannel>(state), Dialect::kResp3, budget, {});
  for (const size_t replies : {1, 3, 1}) forwarder.send(Errand::kWrite, "requests", replies);
  size_t answers = 0;
  bool all_came = true;
  const auto take_all = [&] {
    for (; const auto answer = forwarder.next_answer(); ++answers) all_came &= answer->reply.has_value();
  };
  for (const Bytes half : {input.substr(0, input.size() / 2), input.substr(input.size() / 2)}) {
    state->receive(half);
    take_all();
  }
  state->end("its link is lost");
  take_all();
  TIDEMARK_CHECK(answers == 3);
  if (!all_came) fail(Code::kCorrupt, "a reply is missing");
}

}  // namespace

Targets forwarding_targets() {
  return {
      {"tunnel_exit",
       {[] { return Samples{run_tunnel_end({}, true)}; }, [](Bytes input) { run_tunnel_end(input, false); }}},
      {"tunnel_entrance",
       {[] { return Samples{run_tunnel_end(run_tunnel_end({}, true), false)}; },
        [](Bytes input) { run_tunnel_end(input, true); }}},
      {"guest_greeting", {greeting_samples, admit_guest}},
      {"forwarded_replies", {reply_samples, take_replies}}};
}

}  // namespace tidemark::fuzz

#include "fleet/fleet_rig.h"

#include "support/witnessed.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "replica/offline/offline.h"

namespace tidemark::fleet_test {

Host::Host(SimEnvironment& world, std::string name)
    : name(std::move(name)),
      disk(world.random.bits()),
      clock(world.clock),
      environment{disk, clock, world.random} {
  options.directory = "/db";
  options.state_directory = "/state";
  options.name = this->name;
  options.primaries = {"primary:7"};
  options.store.cache_bytes = 4 << 20;
  options.store.log_segment_bytes = 64 << 10;
  options.replica.step_bytes = 32 << 10;
  options.replica.save_bytes = 16 << 10;
  options.replica.scrub_bytes_per_second = 0;
  options.fleet.step_bytes = 32 << 10;
  options.fleet.chunk_bytes = 8 << 10;
  options.fleet.piece_bytes = 2 << 10;
  options.fleet.window_bytes = 64 << 10;
  options.fleet.workers = 2;
  options.fleet.max_children = 3;
}

Fleet::Fleet() {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  init_database(first.environment, {first.options.directory, first.options.state_directory}, {1024});
  key = read_primary_key(first.disk, first.options.directory / kKeyFile);
  start_primary(first);
  keep_churning();
}

Fleet::~Fleet() {
  for (Host& host : hosts) stop(host);
  stop(first);
}

void Fleet::start_primary(Host& host) {
  start_unconfirmed(host);
  if (host.was_restored && host.status().tokens_held)
    host.node->confirm_tokens([&host](const auto& confirmed) { host.was_restored = !confirmed; });
}

void Fleet::start_unconfirmed(Host& host) {
  primary = &host;
  NodeOptions options{host.options};
  options.fleet_listen = host.address();
  host.process = std::make_unique<SimProcess>(world.scheduler);
  host.network = network.attach(host.name, key->own_token());
  host.node = open_primary(host.environment, *host.process, *host.network, options);
}

void Fleet::start(Host& host) {
  host.process = std::make_unique<SimProcess>(world.scheduler);
  host.network = network.attach(host.name, Token::parse(host.options.token));
  host.node = open_follower(host.environment, *host.process, *host.network, host.options);
  if (host.first_restore_id != 0) return;
  const auto witnessed =
      witnessed_on(host.disk, host.options.state_directory, host.options.directory, key->public_key());
  host.first_restore_id = witnessed.value_or(WitnessRecord()).restore_id;
}

Host& Fleet::add(const std::string& name) {
  Host& host = hosts.emplace_back(world, name);
  host.options.token = key->issue(name, world.random).text();
  return host;
}

Host& Fleet::add_relay(const std::string& name) {
  Host& host = add(name);
  host.options.fleet_listen = host.address();
  return host;
}

Host& Fleet::join(Host& host) {
  start(host);
  EXPECT_TRUE(in_step(host, 60s)) << host.name << ": " << host.status().state_reason;
  return host;
}

void Fleet::stop(Host& host) {
  EXPECT_TRUE(expects_refusals || !host.node || host.node->status(false).transfers_refused == 0)
      << host.name << " refused a transfer";
  host.node.reset();
  host.network.reset();
}

void Fleet::lose_power(Host& host) {
  network.power_off(host.name);
  host.disk.halt();
  stop(host);
  host.disk.crash();
}

void Fleet::stop_gracefully(Host& host) {
  world.await<std::vector<std::string>>([&](auto done) { host.node->hand_over(done); });
  stop(host);
}

FleetAccess Fleet::access_from(Host& host, Duration patience) {
  stop(host);
  host.process = std::make_unique<SimProcess>(world.scheduler);
  host.network = network.attach(host.name, key->own_token());
  return {host.environment, *host.process, *host.network, patience,
          [this](const auto& condition) { ASSERT_TRUE(within(1h, condition)); }};
}

Fleet::Tried Fleet::attempt(decltype(promote)& command, Host& host, const SuccessionOptions& options,
                            Duration patience) {
  Tried tried;
  host.was_restored = true;
  try {
    tried = {command(access_from(host, patience), host.options, *key, options)};
  } catch (const Error& error) {
    tried.refusal = error.what();
  }
  stop(host);
  return tried;
}

Commit Fleet::scatter(unsigned keys, unsigned among) {
  Commit commit;
  for (unsigned i = 0; i < keys; ++i) {
    commit.put(TestStore::key(static_cast<int>(world.random.below(among))), world.random.bytes(100));
  }
  return commit;
}

Version Fleet::write(unsigned keys, unsigned among) {
  const auto results = world.await<std::vector<CommitResult>>(
      [&](auto done) { primary->node->commit({scatter(keys, among)}, done); });
  EXPECT_FALSE(results[0].error);
  return results[0].version;
}

void Fleet::load(unsigned keys) {
  std::vector<Commit> commits((keys + 99) / 100);
  for (unsigned i = 0; i < keys; ++i) {
    commits[i / 100].put(TestStore::key(static_cast<int>(i)), world.random.bytes(100));
  }
  world.await<std::vector<CommitResult>>([&](auto done) { primary->node->commit(std::move(commits), done); });
  run_for(100ms);
}

void Fleet::keep_churning() {
  if (churn_ > 0 && primary->node) primary->node->commit({scatter(churn_, 2000)}, [](const auto&) {});
  world.scheduler.after(20ms, [this] { keep_churning(); });
}

bool Fleet::within(Duration limit, const std::function<bool()>& holds) {
  for (const Instant end = world.clock.now() + limit; !holds(); run_for(10ms)) {
    if (world.clock.now() >= end) return false;
  }
  return true;
}

bool Fleet::in_step(const Host& host, Duration limit) {
  const Version reached = primary->version();
  return within(limit, [&] { return host.state() == NodeState::kInStep && host.version() >= reached; });
}

bool Fleet::all_in_step(Duration limit) {
  const Instant end = world.clock.now() + limit;
  return std::ranges::all_of(hosts, [&](const Host& host) {
    return !host.node || &host == primary || in_step(host, end - world.clock.now());
  });
}

void Fleet::confirm_tokens() {
  EXPECT_TRUE(primary->status().tokens_held);
  primary->node->confirm_tokens([](const auto& result) { EXPECT_TRUE(result); });
  EXPECT_TRUE(within(5s, [&] { return !primary->status().tokens_held; }));
}

void Fleet::expect_all_exact(Duration limit) {
  churn(0);
  run_for(100ms);
  EXPECT_TRUE(all_in_step(limit));
  const Model expected = contents(*primary->node->replica().view());
  for (const Host& host : hosts) {
    if (!host.node) continue;
    ASSERT_EQ(host.status().root_hash, primary->status().root_hash)
        << host.name << ": " << host.status().state_reason;
    EXPECT_TRUE(contents(*host.node->replica().view()) == expected) << host.name;
  }
}

FollowerRow Fleet::row_of(const Host& host) {
  const std::vector<FollowerRow> rows = primary->status().fleet;
  const auto row = std::ranges::find(rows, host.name, &FollowerRow::name);
  return row == rows.end() ? FollowerRow() : *row;
}

}  // namespace tidemark::fleet_test

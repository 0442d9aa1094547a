#include "group/group_log.h"

#include <malloc.h>

#include "sim/group_scenario.h"

namespace tidemark::sim {
namespace {

struct NoNetwork final : Network {
  void use_token(const Token& /*token*/) override {}
  std::unique_ptr<Listener> listen(const std::string& /*address*/, Executor& /*executor*/,
                                   std::function<void(std::unique_ptr<Link>)> /*accepted*/) override {
    return nullptr;
  }
  std::unique_ptr<Link> dial(const std::string& /*address*/, Executor& /*executor*/) override {
    return nullptr;
  }
  [[nodiscard]] WireBytes wire_bytes() const override { return {}; }
  std::unique_ptr<SecureSession> secure(bool /*dials*/) override { return {}; }
};

TEST_F(Group, TinyEntriesKeepWithinTheirMemory) {
  constexpr size_t kEntries = 20'000;
  constexpr size_t kMemory = 1 << 20;
  Region& region = begin();
  SimDisk disk(1);
  SimClock clock;
  SeededRandom random(1);
  const Environment environment{disk, clock, random};
  disk.make_directory("/data");
  disk.make_directory("/state");
  std::optional<group::MemberFiles> files;
  const auto open = [&] {
    files.emplace(environment, "/data", "/state/witness", 8 << 20);
    files->begin(false);
  };
  open();
  group::MemberState joined = files->state();
  joined.refilling = true;
  files->write({.state = joined});
  files->write(
      {.first = 1, .entries = {kEntries, std::make_shared<const group::Entry>(1, 1, std::string(24, 'x'))}});
  open();

  NoNetwork network;
  const auto idle = region.scheduler.make_executor("idle", 1);
  const FleetContext fleet{environment, {},    network, region.primary()->node()->replica(),
                           *idle,       *idle, *idle,   *idle};
  const group::GroupContext context{fleet};
  auto log = std::make_unique<group::GroupLog>(context, *files, *idle, [] {});
  ASSERT_EQ(log->last(), kEntries);
  log->trim(kEntries, kMemory, kMemory);
  EXPECT_GT(log->last() - log->base().index, kMemory / 300);
  const size_t with_entries = mallinfo2().uordblks;
  log.reset();
  EXPECT_LE(with_entries, mallinfo2().uordblks + kMemory + kMemory / 16);
}

}  // namespace
}  // namespace tidemark::sim

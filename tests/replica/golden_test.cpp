// The stored formats that only an interruption leaves behind: a graft or steps in the log, and `staging`.
// Also a log that meets every rule of the tree's shape. Those of every release must still be put to use.
// tests/golden has the files, and tests the other formats.
#include <filesystem>
#include <fstream>

#include "replica/logged_step.h"
#include "replica/node_files.h"
#include "replica/rig.h"
#include "store/random_commits.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

constexpr int kKeys = 400;
constexpr int kSteps = 10;
constexpr int kKeysPerStep = 20;

class Golden : public Rig {
 protected:
  static Model expected() {
    Model model;
    for (int i = 0; i < kKeys; ++i)
      model[TestStore::key(i)] = fmt::format("write {:<40}", i < kKeysPerStep ? 1 + kSteps : 1);
    return model;
  }

  static void save(Machine& machine, const Path& out) {
    machine.kill();
    for (const Path& file : machine.disk.files("/m")) {
      const Path copy = out / file.lexically_relative("/m");
      fs::create_directories(copy.parent_path());
      std::ofstream(copy, std::ios::binary) << read_file(machine.disk, file);
    }
  }

  static void lay_out(Machine& machine, const Path& saved) {
    machine.kill();
    machine.disk.remove_tree("/m");
    for (const Path& file : fs::recursive_directory_iterator(saved)) {
      if (fs::is_directory(file)) continue;
      const Path copy = "/m" / file.lexically_relative(saved);
      machine.disk.make_directory(copy.parent_path());
      replace_file(machine.disk, copy, read_file(system_environment().disk, file));
    }
  }

  static std::vector<Path> releases() {
    std::vector<Path> found;
    for (const Path& release : fs::directory_iterator(TIDEMARK_GOLDEN)) {
      if (fs::exists(release / "expected.json")) found.push_back(release / "interrupted");
    }
    EXPECT_FALSE(found.empty());
    return found;
  }

  void start_head(const Path& release) {
    lay_out(head, release / "grafted");
    key = read_primary_key(head.disk, head.options.directory / kKeyFile);
    start_primary(head);
  }
};

// Run by golden.write_golden.
TEST_F(Golden, DISABLED_Write) {
  const char* out = std::getenv("TIDEMARK_GOLDEN_OUT");
  ASSERT_NE(out, nullptr);
  write(kKeys);
  join(ship_a);
  for (int step = 0; step < kSteps; ++step) {
    write(kKeysPerStep);
    ship(head, ship_a);
    world.scheduler.run_for(200ms);
  }

  ship_b.options.tuning.step_bytes = 1;
  start_follower(ship_b);
  const Body body = body_for(want(ship_b), head);
  ASSERT_EQ(send(ship_b, body, 0, body.chunks.size() - 1), Verdict::kTaken);
  ship_b.stop();

  rot_leaf(head, kKeys / 2);
  start_primary(head);
  world.scheduler.run_for(2s);
  // Failed page writes keep the checkpoint from taking the graft out of the log.
  head.disk.set_fault_hook([](const DiskOperation& operation) {
    const bool to_pages = operation.kind == DiskOperation::Kind::kWrite && operation.path.ends_with("/data");
    return to_pages ? DiskFault::kFull : DiskFault::kNone;
  });
  ASSERT_TRUE(repair(head, ship_a));
  save(head, Path(out) / "grafted");
  save(ship_a, Path(out) / "shortcut");
  save(ship_b, Path(out) / "staged");
}

TEST_F(Golden, DISABLED_WriteShapes) {
  const char* out = std::getenv("TIDEMARK_GOLDEN_OUT");
  ASSERT_NE(out, nullptr);
  write(kKeys);
  RandomCommits commits(1, {512});
  Model model = head.data();
  for (int i = 0; i < 400; ++i) commit(head, commits.next(model));
  ASSERT_EQ(head.node().health().store.checkpoints, 0);
  replace_file(head.disk, "/m/root", to_hex(bytes_of(head.node().view()->root_hash())));
  save(head, Path(out) / "shapes");
}

// If this fails, the tree format has changed, and followers would no longer hold the pages that recovery
// makes.
TEST_F(Golden, ALogReplaysToTheSameRoot) {
  for (const Path& release : releases()) {
    lay_out(head, release / "shapes");
    start_primary(head);
    EXPECT_EQ(to_hex(bytes_of(head.node().view()->root_hash())), read_file(head.disk, "/m/root"));
  }
}

TEST_F(Golden, AGraftInTheLogIsReplayed) {
  for (const Path& release : releases()) {
    start_head(release);
    EXPECT_EQ(head.data(), expected());
    EXPECT_GT(head.node().health().store.unsaved_bytes, 0);
    expect_sound(head);
  }
}

TEST_F(Golden, AStagedTransferIsResumed) {
  for (const Path& release : releases()) {
    start_head(release);
    lay_out(ship_b, release / "staged");
    start_follower(ship_b);
    const Want wanted = want(ship_b);
    ASSERT_TRUE(wanted.partial);
    const Body rest = body_for(wanted, head);
    EXPECT_LT(rest.chunks.size(), body_for(Want(), head).chunks.size());
    EXPECT_EQ(send(ship_b, rest), Verdict::kApplied);
    EXPECT_EQ(contents(*sealed(ship_b)->snapshot), expected());
  }
}

// 0.1.0 kept a file of that name beside them.
TEST_F(Golden, LoggedStepsAreReplayed) {
  for (const Path& release : releases()) {
    lay_out(ship_a, release / "shortcut");
    const Store store(ship_a.environment, ship_a.options.directory, with_step_replay({}));
    EXPECT_LT(store.stats().saved_version, store.current()->version());
    EXPECT_EQ(contents(*store.current()), expected());
  }
}

}  // namespace
}  // namespace tidemark

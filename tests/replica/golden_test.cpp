// The stored formats that only an interruption leaves: a graft or steps in the log, `staging*` and `inbox`.
// Also a log that meets every rule of the tree's shape, and every kind of record of the data file. Those of
// every release must still be put to use. tests/golden has the files, and tests the other formats.
#include <cstring>
#include <filesystem>
#include <fstream>

#include "fleet/uplink/inbox_file.h"
#include "library/departures.h"
#include "replica/logged_step.h"
#include "replica/node_files.h"
#include "replica/rig.h"
#include "replica/saved_jumps.h"
#include "replica/stored_history.h"
#include "store/disk/manifest.h"
#include "store/random_commits.h"
#include "store/scrub_note.h"
#include "store/spoil.h"
#include "transfer/instruction.h"

namespace tidemark {
namespace {

namespace fs = std::filesystem;

constexpr int kKeys = 400;
constexpr int kSteps = 10;
constexpr int kKeysPerStep = 20;
constexpr int kPackedKeys = 2000;  // enough leaves to train a dictionary
constexpr int kEveryNthIsEdited = 50;
constexpr int kColdKeys = 6000;
constexpr size_t kColdCacheBytes = 64 << 10;
constexpr uint64_t kRingChunks = 30;  // over two laps
constexpr uint64_t kRingChunksNeeded = 5;

class Golden : public Rig {
 protected:
  static Model expected() {
    Model model;
    for (int i = 0; i < kKeys; ++i)
      model[TestStore::key(i)] = fmt::format("write {:<40}", i < kKeysPerStep ? 1 + kSteps : 1);
    return model;
  }

  static std::string document(int number, bool edited) {
    return fmt::format(R"({{"state":"{}","seal":"{:016x}"}})", edited ? "landed" : "at sea",
                       (number + 1) * 0x9e3779b97f4a7c15);
  }

  static std::string large_value(bool edited) {
    std::string value;
    for (int i = 0; i < 200; ++i) value += document(i, edited && i == 100);
    return value;
  }

  // Between them they patch, split, merge and add leaves. It changes the model too.
  static Commit listed_step(int step, Model& model) {
    Commit edit;
    const auto put = [&](const std::string& key, const std::string& value) {
      edit.put(key, model[key] = value);
    };
    put(TestStore::key(7), document(step, true));
    for (int i = 0; i < kKeysPerStep; ++i) {
      put(fmt::format("{}/{}/{}", TestStore::key(900), step, i), document(i, true));
      put(fmt::format("new/{}/{:03}", step, i), document(i, true) + document(step, false));
      edit.erase(TestStore::key(1200 + step * kKeysPerStep + i));
      model.erase(TestStore::key(1200 + step * kKeysPerStep + i));
    }
    return edit;
  }

  static std::string ring_chunk(uint64_t number) { return fmt::format("{:<1000}", number); }

  Path jumps_file(Machine& machine) {
    return both_copies(machine.disk, machine.options, key.value().database_key(), "jumps").back();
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

  // For what only the releases from `first`, and up to any `last`, have written.
  static std::vector<Path> samples_of(std::string_view name, const char* first = "0.2.0",
                                      const char* last = nullptr) {
    std::vector<Path> found;
    for (const Path& release : releases()) {
      const Path number = release.parent_path().filename();
      if (strverscmp(number.c_str(), first) >= 0 &&
          (last == nullptr || strverscmp(number.c_str(), last) <= 0))
        found.push_back(release / name);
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
  const EncodedBody body = body_for(want(ship_b), head);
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
  ASSERT_EQ(head.node().status().store.checkpoints, 0);
  replace_file(head.disk, "/m/root", to_hex(bytes_of(head.node().view()->root_hash())));
  save(head, Path(out) / "shapes");
}

TEST_F(Golden, DISABLED_WritePacked) {
  const char* out = std::getenv("TIDEMARK_GOLDEN_OUT");
  ASSERT_NE(out, nullptr);
  for (const int stride : {1, kEveryNthIsEdited}) {
    Commit all;
    for (int i = 0; i < kPackedKeys; i += stride) all.put(TestStore::key(i), document(i, stride > 1));
    ASSERT_FALSE(commit(head, all).error);
    head.stop();
    start_primary(head);
  }
  head.stop();
  ASSERT_FALSE(Store(head.environment, head.options.directory, {}).damage().scrub(200));
  save(head, Path(out) / "packed");
}

// A power loss takes the last commit, version 3, from both the log and the witness.
TEST_F(Golden, DISABLED_WriteSkip) {
  const char* out = std::getenv("TIDEMARK_GOLDEN_OUT");
  ASSERT_NE(out, nullptr);
  write(3);
  const Path log = head.options.directory / "log.0000000000000000";
  SimDisk before;
  before.copy_tree(head.disk, "/m", "/m");
  ASSERT_EQ(write(3), 3);
  head.lose_power();
  head.disk.copy_tree(before, "/m/state", "/m/state");
  const std::string was = read_file(before, log);
  const std::string is = read_file(head.disk, log);
  head.disk.ruin(log, std::ranges::mismatch(was, is).in2 - is.begin() + 40);
  start_primary(head);
  ASSERT_EQ(head.shown().version, 2);
  save(head, Path(out) / "spent");
  start_primary(head);
  ASSERT_FALSE(commit(head, put("after", "the skip")).error);
  save(head, Path(out) / "skipped");
}

TEST_F(Golden, DISABLED_WriteClearedPage) {
  const char* out = std::getenv("TIDEMARK_GOLDEN_OUT");
  ASSERT_NE(out, nullptr);
  write(kKeys);
  rot_leaf(head, kKeys / 2);
  start_primary(head);
  world.scheduler.run_for(2s);
  const Damage damage = head.node().damage().at(0);
  Commit clearing;
  clearing.clear_page(damage.range, damage.birth);
  ASSERT_FALSE(commit(head, clearing).error);
  ASSERT_LT(head.node().status().store.saved_version, head.shown().version);
  replace_file(head.disk, "/m/root", to_hex(bytes_of(head.node().view()->root_hash())));
  save(head, Path(out) / "cleared");
}

TEST_F(Golden, DISABLED_WriteInbox) {
  const char* out = std::getenv("TIDEMARK_GOLDEN_OUT");
  ASSERT_NE(out, nullptr);
  join(ship_a);
  write(kKeys);
  for (int step = 0; step < kSteps; ++step) write(kKeysPerStep);
  const EncodedBody delta = body_for(want(ship_a), head);
  InboxFile inbox(ship_a.disk, ship_a.options.directory / kInboxFile, *delta.offer);
  for (size_t i = 0; i < delta.chunks.size(); ++i) {
    inbox.append({.chunk = i, .bytes = delta.chunks[i].substr(0, 9)});
    inbox.append({i, 9, true, i + 1 == delta.chunks.size(), delta.chunks[i].substr(9)});
  }
  replace_file(ship_a.disk, "/m/primary.key", key.value().text());
  save(ship_a, Path(out) / "inbox");
}

TEST_F(Golden, DISABLED_WriteRingInbox) {
  const char* out = std::getenv("TIDEMARK_GOLDEN_OUT");
  ASSERT_NE(out, nullptr);
  join(ship_a);
  write();
  InboxFile inbox(ship_a.disk, "/m/ring", *body_for(want(ship_a), head).offer);
  inbox.become_ring(8000);
  std::deque<uint64_t> needed;
  for (uint64_t i = 0; i < kRingChunks; ++i) {
    needed.push_back(inbox.append({.chunk = i, .ends_chunk = true, .bytes = ring_chunk(i)}).begin);
    if (needed.size() > kRingChunksNeeded) needed.pop_front();
    inbox.save(needed.front());
  }
  std::ofstream(Path(out) / "ring.inbox", std::ios::binary) << read_file(ship_a.disk, "/m/ring");
}

TEST_F(Golden, DISABLED_WriteJumps) {
  const char* out = std::getenv("TIDEMARK_GOLDEN_OUT");
  ASSERT_NE(out, nullptr);
  start_head(TIDEMARK_GOLDEN "/0.4.0/interrupted");
  join(ship_a);
  head.kill();
  promote(ship_a);
  world.scheduler.run_for(3s);
  std::ofstream(Path(out) / "promoted.jumps", std::ios::binary) << read_file(ship_a.disk, jumps_file(ship_a));
}

TEST_F(Golden, DISABLED_WriteLeafPatches) {
  const char* out = std::getenv("TIDEMARK_GOLDEN_OUT");
  ASSERT_NE(out, nullptr);
  ship_a.options.store.cache_bytes = kColdCacheBytes;
  Commit all;
  for (int i = 0; i < kColdKeys; ++i) all.put(TestStore::key(i), document(i, false));
  all.put("large", large_value(false));
  ASSERT_FALSE(commit(head, all).error);
  join(ship_a);
  ship_a.stop();
  join(ship_a);
  // Only a live step, which is encoded from its very base, gets patches.
  const auto step = [&](const Commit& edit, uint8_t format) {
    const SnapshotPtr base = sealed(head)->snapshot;
    ASSERT_FALSE(commit(head, edit).error);
    const SnapshotPtr target = sealed(head)->snapshot;
    Encoder encoder(target, base);
    encoder.borrow_from(lender_by_base(TargetTree::of(target), TargetTree::of(base)));
    const EncodedBody body{body_for(want(ship_a), head).offer, {encoder.next().raw}};
    ASSERT_EQ(body.chunks[0].front(), format);
    ASSERT_EQ(send(ship_a, body), Verdict::kApplied);
  };
  for (int i = 0; i < kColdKeys; i += kColdKeys / kSteps)
    step(put(TestStore::key(i), document(i, true)), kBodyFormat);
  Commit renaming = put("renamed", large_value(true));
  renaming.erase("large");
  step(renaming, kBorrowingFormat);
  ASSERT_LT(ship_a.node().status().store.saved_version, head.shown().version - kSteps);
  save(ship_a, Path(out) / "blind");
}

TEST_F(Golden, DISABLED_WriteListedSteps) {
  const char* out = std::getenv("TIDEMARK_GOLDEN_OUT");
  ASSERT_NE(out, nullptr);
  ship_a.options.store.large_file_bytes = 0;
  Model model;
  Commit all;
  for (int i = 0; i < kPackedKeys; ++i) all.put(TestStore::key(i), document(i, false));
  ASSERT_FALSE(commit(head, all).error);
  join(ship_a);
  ship_a.stop();
  join(ship_a);
  for (int step = 0; step < kSteps; ++step) {
    const SnapshotPtr base = sealed(head)->snapshot;
    ASSERT_FALSE(commit(head, listed_step(step, model)).error);
    Encoder encoder(sealed(head)->snapshot, base);
    ASSERT_EQ(send(ship_a, {body_for(want(ship_a), head).offer, {encoder.next().raw}}), Verdict::kApplied);
  }
  save(ship_a, out);
}

TEST_F(Golden, ListedStepsAreServedAtOnceOrReplayed) {
  Model model;
  for (int i = 0; i < kPackedKeys; ++i) model[TestStore::key(i)] = document(i, false);
  for (int step = 0; step < kSteps; ++step) listed_step(step, model);
  for (const bool follower : {true, false}) {
    lay_out(ship_a, TIDEMARK_GOLDEN "/0.6.0-listed");
    Store store(ship_a.environment, ship_a.options.directory, with_step_replay({}, follower));
    EXPECT_EQ(store.stats().has_listed_pages, follower);
    EXPECT_EQ(store.stats().pages_read == 0, follower);
    EXPECT_EQ(store.current()->root_hash(),
              StoredHistory::of(store.current()->label()).value().header.value().root_hash);
    EXPECT_EQ(contents(*store.current()), model);
    EXPECT_THAT(store.verify().problems, testing::IsEmpty());
  }
}

TEST_F(Golden, AnInboxGivesBackItsBody) {
  for (const Path& sample : samples_of("inbox", "0.4.0")) {
    lay_out(ship_a, sample);
    key = read_primary_key(ship_a.disk, "/m/primary.key");
    start_follower(ship_a);
    InboxFile::Found found;
    InboxFile inbox(ship_a.disk, ship_a.options.directory / kInboxFile, found);
    EncodedBody body{std::make_shared<const Offer>(found.offer)};
    for (const auto& [part, extent] : found.chunks) body.chunks.push_back(inbox.read(extent));
    EXPECT_TRUE(found.chunks.at(body.chunks.size() - 1).first.ends_body);
    EXPECT_EQ(send(ship_a, body), Verdict::kApplied);
    EXPECT_EQ(contents(*sealed(ship_a)->snapshot), expected());
  }
}

TEST_F(Golden, AnInboxThatIsARingGivesBackItsLastLap) {
  SimDisk disk;
  replace_file(disk, "/inbox", read_file(system_environment().disk, TIDEMARK_GOLDEN "/0.6.0/ring.inbox"));
  InboxFile::Found found;
  InboxFile inbox(disk, "/inbox", found);
  ASSERT_EQ(found.chunks.size(), kRingChunksNeeded);
  for (uint64_t number = kRingChunks - kRingChunksNeeded; const auto& [part, extent] : found.chunks) {
    EXPECT_EQ(part.chunk, number);
    EXPECT_EQ(inbox.read(extent), ring_chunk(number++));
  }
}

TEST_F(Golden, JumpsAreRememberedBesideTheWitness) {
  start_head(TIDEMARK_GOLDEN "/0.4.0/interrupted");
  const SavedJumps jumps(head.disk, head.options, key.value().database_key());
  ASSERT_EQ(jumps.read().latest_jump(), 0);
  replace_file(head.disk, jumps_file(head),
               read_file(system_environment().disk, TIDEMARK_GOLDEN "/0.6.0/promoted.jumps"));
  EXPECT_EQ(jumps.read().latest_jump(), 1800003600000229U);
}

TEST_F(Golden, StepsAreReplayedFromTheirLeafPatchesOrWithout) {
  Model model{{"renamed", large_value(true)}};
  for (int i = 0; i < kColdKeys; ++i) model[TestStore::key(i)] = document(i, i % (kColdKeys / kSteps) == 0);
  for (const Path& sample : samples_of("blind", "0.4.0")) {
    const auto pages_read = [&](bool blind) {
      lay_out(ship_a, sample);
      const Store store(ship_a.environment, ship_a.options.directory,
                        with_step_replay({.cache_bytes = kColdCacheBytes}, blind));
      const uint64_t pages = store.stats().pages_read;
      EXPECT_EQ(contents(*store.current()), model);
      return pages;
    };
    EXPECT_LT(pages_read(true), pages_read(false));
  }
}

TEST_F(Golden, ADeltaGoesOnFromItsReceivedChunks) {
  for (const Path& sample : samples_of("received", "0.2.0", "0.3.0")) {
    lay_out(head, sample / "primary");
    key = read_primary_key(head.disk, head.options.directory / kKeyFile);
    start_primary(head);
    lay_out(ship_a, sample / "follower");
    start_follower(ship_a);
    const Want wanted = want(ship_a);
    ASSERT_TRUE(wanted.partial);
    const EncodedBody rest = body_for(wanted, head);
    EXPECT_LT(rest.chunks.size(), wanted.partial.value().chunks);
    EXPECT_EQ(send(ship_a, rest), Verdict::kApplied);
    EXPECT_EQ(contents(*sealed(ship_a)->snapshot), head.data());
  }
}

TEST_F(Golden, AClearedPageIsReplayedToTheSameRoot) {
  for (const Path& sample : samples_of("cleared")) {
    lay_out(head, sample);
    start_primary(head);
    EXPECT_EQ(to_hex(bytes_of(head.node().view()->root_hash())), read_file(head.disk, "/m/root"));
    EXPECT_FALSE(head.data().contains(TestStore::key(kKeys / 2)));
    expect_sound(head);
  }
}

TEST_F(Golden, RecordsPatchesAndDictionariesAreRead) {
  Model model;
  for (int i = 0; i < kPackedKeys; ++i) model[TestStore::key(i)] = document(i, i % kEveryNthIsEdited == 0);
  for (const Path& sample : samples_of("packed")) {
    lay_out(head, sample);
    Health health;
    EXPECT_FALSE(recover_manifest(head.disk, health, head.options.directory).dictionaries.empty());
    start_primary(head);
    EXPECT_EQ(head.data(), model);
    int patches = 0;
    for (int i = 0; i < kPackedKeys; i += kEveryNthIsEdited)
      patches += page_of(*head.node().view(), TestStore::key(i)).patch() ? 1 : 0;
    EXPECT_GT(patches, 0);
    write(kKeys);
    head.stop();
    expect_sound(head);
  }
}

TEST_F(Golden, AScrubGoesOnFromItsNote) {
  for (const Path& sample : samples_of("packed")) {
    lay_out(head, sample);
    const std::string noted = read_scrub_note(head.disk, head.options.directory).resume_at;
    ASSERT_FALSE(noted.empty());
    Store(head.environment, head.options.directory, {}).damage().scrub(10);
    EXPECT_GT(read_scrub_note(head.disk, head.options.directory).resume_at, noted);
  }
}

TEST_F(Golden, VersionsThatTheWitnessCallsSpentAreSkipped) {
  for (const Path& sample : samples_of("spent")) {
    lay_out(head, sample);
    start_primary(head);
    EXPECT_EQ(head.shown().version, 2);
    EXPECT_GT(write(), 3);
  }
}

TEST_F(Golden, EveryWitnessKeepsItsMeaning) {
  const auto open = [&](const Path& saved) {
    SimDisk disk;
    const Path path = WitnessFile(disk, "/state", "/db").path();
    replace_file(disk, path, read_file(system_environment().disk, saved));
    const WitnessRecord record = WitnessFile(disk, "/state", "/db").read().value();
    WitnessFile(disk, "/state", "/db").save(record);
    EXPECT_TRUE(WitnessFile(disk, "/state", "/db").read() == record) << saved;
    EXPECT_FALSE(record.shown.none()) << saved;
    return Standing(record.database, record);
  };
  for (const Path& release : releases()) {
    EXPECT_EQ(open(release.parent_path() / "primary.witness").state(), Standing::State::kLeading);
    EXPECT_EQ(open(release.parent_path() / "follower.witness").state(), Standing::State::kSure);
  }
  for (const Path& release : samples_of("")) {
    EXPECT_EQ(open(release / "../member.witness").state(), Standing::State::kLeading);
  }
  EXPECT_TRUE(open(Path(TIDEMARK_GOLDEN) / "0.3.0/told.witness").was_follower());
}

TEST_F(Golden, APrimarysWitnessProvesItsLastVersion) {
  Disk& real = system_environment().disk;
  const Path files = TIDEMARK_GOLDEN;
  SimDisk disk;
  const Path path = WitnessFile(disk, "/state", "/db").path();
  replace_file(disk, path, read_file(real, files / "0.5.0/keyed.witness"));
  const WitnessRecord record = WitnessFile(disk, "/state", "/db").read().value();
  EXPECT_TRUE(is_attested(attest(record.epoch_key, record.database, record.shown),
                          read_primary_key(real, files / "0.4.0/primary" / kKeyFile)));
}

TEST_F(Golden, APrimarysWitnessNamesTheFileOfItsTally) {
  const Path file = Path(TIDEMARK_GOLDEN) / "0.5.0/tallied.slot";
  const std::string saved = read_file(system_environment().disk, file);
  const WitnessSlot slot = WitnessSlot::decode(saved, file).value();
  EXPECT_EQ(slot.tally_file.stamp, 1799550011835449827U);
  EXPECT_EQ(slot.tally_file.identity, 8314957746561896546U);
}

TEST_F(Golden, ALibraryKnowsAtWhichVersionItLeftEachWitness) {
  SimDisk disk;
  disk.make_directory("/db");
  replace_file(disk, "/db/departures",
               read_file(system_environment().disk, Path(TIDEMARK_GOLDEN) / "0.5.0/departures"));
  EXPECT_EQ(made_here(disk, "/db", 11, 400), 300);
  EXPECT_EQ(made_here(disk, "/db", 22, 400), 400);
  EXPECT_EQ(made_here(disk, "/db", 33, 400), 7);
}

TEST_F(Golden, ASkipInTheLogIsReplayed) {
  for (const Path& sample : samples_of("skipped")) {
    lay_out(head, sample);
    start_primary(head);
    EXPECT_EQ(head.data().at("after"), "the skip");
    EXPECT_EQ(head.shown().restore_id, 0);
    const auto lost = wait_version(head, 3);
    ASSERT_FALSE(lost);
    EXPECT_EQ(lost.error().code(), Code::kAbandoned);
  }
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
    EXPECT_GT(head.node().status().store.unsaved_bytes, 0);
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
    const EncodedBody rest = body_for(wanted, head);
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

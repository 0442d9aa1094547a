// An error is not an answer, and a chown is not a copy: the witness on each kind of file system, with each of
// its calls failing in turn.
#include <gtest/gtest.h>

#include <functional>

#include "history/witness_file.h"
#include "io/read_only_disk.h"
#include "support/code_thrown_by.h"
#include "support/sim_disk.h"

namespace tidemark {
namespace {

struct Traits {
  bool births = true;
  bool tallies = true;
  bool reuses_identities = false;
};

// A SimDisk with what the witness looks at, whose calls can each fail.
class FlakyDisk final : public Disk {
 public:
  explicit FlakyDisk(Traits traits = {}) : traits(traits) {}

  std::unique_ptr<File> open(const Path& path, Open mode) override {
    return std::make_unique<Handle>(*this, call().open(path, mode), path);
  }
  bool exists(const Path& path) override { return call().exists(path); }
  FileTimes times(const Path& path) override {
    const uint64_t made = call().times(path).born;
    return {traits.births ? made + facts_[made].reborn : 0, made + facts_[made].changed};
  }
  uint64_t identity(const Path& path) override {
    const uint64_t made = call().times(path).born;
    return traits.reuses_identities ? 1 : made + (remounts << 40);
  }
  std::vector<std::string> list(const Path& directory) override { return call().list(directory); }
  void make_directory(const Path& directory) override { call().make_directory(directory); }
  void sync_directory(const Path& directory) override { call().sync_directory(directory); }
  void rename(const Path& from, const Path& to) override { call().rename(from, to); }
  void remove(const Path& path) override { call().remove(path); }
  Path canonical(const Path& path) override { return call().canonical(path); }
  std::optional<uint64_t> free_bytes(const Path& directory) override { return below.free_bytes(directory); }

  // As a chown does, or a copy over the same files. An overlay's copy-up gives them a new birth too.
  void touch(bool copies_up = false) {
    for (const Path& path : below.files()) {
      Facts& facts = facts_[below.times(path).born];
      facts.changed += uint64_t{1} << 40;
      if (copies_up) facts.reborn = facts.changed;
    }
  }
  void fail_call(int number) { calls_left_ = number; }
  // Whether that call came. No later one fails.
  bool calm() { return std::exchange(calls_left_, -1) < 0; }

  SimDisk below;
  Traits traits;
  uint64_t remounts = 0;  // each gives every file another identity, as FUSE does

 private:
  struct Facts {
    uint64_t changed = 0;
    uint64_t reborn = 0;
    FileTally tally{};
  };

  class Handle final : public File {
   public:
    Handle(FlakyDisk& disk, std::unique_ptr<File> file, const Path& path)
        : disk_(disk), file_(std::move(file)), facts_(disk.facts_[disk.below.times(path).born]) {}
    size_t read(uint64_t offset, std::span<char> into) override { return call().read(offset, into); }
    size_t read_from_device(uint64_t offset, std::span<char> into) override { return read(offset, into); }
    void drop_cached_copy() override {}
    void write(uint64_t offset, Bytes bytes) override { call().write(offset, bytes); }
    void sync() override { call().sync(); }
    uint64_t size() override { return call().size(); }
    void truncate(uint64_t size) override { call().truncate(size); }
    bool discard(uint64_t /*offset*/, uint64_t /*size*/) override { return false; }
    void prefetch(uint64_t /*offset*/, uint64_t /*size*/) override {}
    bool try_lock() override { return call().try_lock(); }
    bool raise_tally(const FileTally& tally) override {
      if (!this->tally()) return false;
      facts_.tally = std::max(facts_.tally, tally);
      return true;
    }
    std::optional<FileTally> tally() override {
      call();
      return disk_.traits.tallies ? std::optional(facts_.tally) : std::nullopt;
    }

   private:
    File& call() {
      disk_.call();
      return *file_;
    }

    FlakyDisk& disk_;
    std::unique_ptr<File> file_;
    Facts& facts_;
  };

  SimDisk& call() {
    if (calls_left_ >= 0 && calls_left_-- == 0) fail(Code::kIo, "a passing error");
    return below;
  }

  std::map<uint64_t, Facts> facts_;
  int calls_left_ = -1;
};

const Path kState = "/m/state";
const Path kData = "/m/db";

WitnessFile open(Disk& disk, const Path& directory = kData) {
  return {disk, kState, directory, std::make_shared<spdlog::logger>("silent")};
}

void run_to(FlakyDisk& disk, Version version) {
  disk.make_directory(kData);
  open(disk).save({.shown = {1, version}});
}

bool is_copied(Disk& disk) { return open(disk).read().value().copied; }

// Runs it, and kills it after one more slot than the bytes that it returns have.
std::string kill_after_a_last_write(FlakyDisk& disk) {
  std::string before;
  {
    WitnessFile witness = open(disk);
    witness.save({.shown = {1, 5}});
    before = read_file(disk, witness.path());
    witness.save({.shown = {2, 6}});
    disk.below.halt();
  }
  disk.below.restart();
  return before;
}

void overwrite(FlakyDisk& disk, Bytes content) {
  disk.below.open(disk.below.files(kState).front(), Open::kExisting)->write(0, content);
  disk.touch();
}

void run_on_copies(FlakyDisk& disk) {
  disk.below.copy_tree(disk.below, kState, "/originals");
  disk.below.touch_tree(kState);
}

void move_data(FlakyDisk& disk) {
  disk.below.copy_tree(disk.below, kData, "/m/moved");
  disk.below.remove_tree(kData);
}

struct Past {
  std::string_view name;
  std::function<void(FlakyDisk&)> happen;
  bool copied = false;
  Path directory = kData;
};

TEST(WitnessErrors, AStartFindsTheSameWhicheverCallHasFailed) {
  const std::vector<Past> pasts{
      {"nothing", [](FlakyDisk&) {}},
      {"a copy-up", [](FlakyDisk& disk) { disk.touch(true); }},
      {"a move", move_data, false, "/m/moved"},
      {"a copy", run_on_copies, true},
      {"a copy in place", [](FlakyDisk& disk) { overwrite(disk, kill_after_a_last_write(disk)); }, true},
      {"the originals back",
       [](FlakyDisk& disk) {
         run_on_copies(disk);
         run_to(disk, 6);
         disk.below.copy_tree(disk.below, "/originals", kState);
       },
       true},
  };
  for (const Past& past : pasts) {
    int call = 0;
    for (bool struck = true; struck; ++call) {
      FlakyDisk disk;
      run_to(disk, 5);
      past.happen(disk);
      const auto start = [&] {
        const WitnessRecord expected{.shown = {1, 5}, .copied = past.copied};
        EXPECT_TRUE(open(disk, past.directory).read() == expected) << past.name << ", call " << call;
      };
      disk.fail_call(call);
      code_thrown_by(start);
      struck = disk.calm();
      start();
    }
    EXPECT_GT(call, 20) << past.name;
  }
}

TEST(WitnessErrors, ARunMakesUpForWhicheverCallHasFailed) {
  for (const std::string_view then : {"restart", "move", "originals back", "old bytes back"}) {
    int call = 0;
    for (bool struck = true; struck; ++call) {
      FlakyDisk disk({.tallies = then != "old bytes back"});
      run_to(disk, 5);
      run_on_copies(disk);
      disk.below.remove(kData / "path");
      std::string old;
      {
        WitnessFile witness = open(disk);
        disk.fail_call(call);
        for (const Version version : {6, 7}) {
          old = read_file(disk.below, witness.path());
          while (code_thrown_by([&] { witness.save({.shown = {1, version}}); })) {
          }
          for (int looks = 0; looks < 2; ++looks) code_thrown_by([&] { witness.look_after(); });
        }
        struck = disk.calm();
        EXPECT_FALSE(witness.trouble());
      }
      if (then == "move") move_data(disk);
      if (then == "originals back") disk.below.copy_tree(disk.below, "/originals", kState);
      if (then == "old bytes back") overwrite(disk, old);
      const auto found = open(disk, then == "move" ? "/m/moved" : kData).read();
      EXPECT_TRUE(found && found->copied == then.ends_with("back")) << then << ", call " << call;
    }
    EXPECT_GT(call, 50) << then;
  }
}

TEST(WitnessErrors, AChownIsNoCopyAndACopyIsNoChownOnAnyFileSystem) {
  for (unsigned kind = 0; kind < 16; ++kind) {
    SCOPED_TRACE(kind);
    const Traits traits{(kind & 1U) != 0, (kind & 2U) != 0, (kind & 4U) != 0};
    const bool copies_up = (kind & 8U) != 0;
    const auto alarms = [&](const std::function<void(FlakyDisk&)>& happen) {
      FlakyDisk disk(traits);
      run_to(disk, 5);
      happen(disk);
      disk.touch(copies_up);
      return is_copied(disk);
    };
    EXPECT_TRUE(alarms(run_on_copies));
    const bool keeps_birth = traits.births && !copies_up;
    EXPECT_EQ(alarms([](FlakyDisk& disk) { overwrite(disk, kill_after_a_last_write(disk)); }),
              traits.tallies || !keeps_birth);
    EXPECT_TRUE(alarms([](FlakyDisk& disk) {
      const std::string stopped = read_file(disk, disk.below.files(kState).front());
      kill_after_a_last_write(disk);
      overwrite(disk, stopped);
    }));
    // Where one of those leaves the very same traces, it must wait.
    EXPECT_EQ(alarms([](FlakyDisk&) {}), !keeps_birth && traits.reuses_identities);
    EXPECT_EQ(alarms(kill_after_a_last_write), !keeps_birth && (traits.reuses_identities || !traits.tallies));
  }
}

// As `verify` looks at it.
TEST(WitnessErrors, ALookThatChangesNothingTellsAChownFromACopyAsAStartDoes) {
  const auto looks_copied = [](Disk& disk) { return is_copied(*make_read_only_disk(disk)); };
  FlakyDisk copied_up;
  run_to(copied_up, 5);
  copied_up.touch(true);
  EXPECT_FALSE(looks_copied(copied_up)) << "it takes the canary's identity";

  SimDisk overwritten;
  overwritten.set_keeps_tallies(false);
  Path file;
  std::string old;
  {
    WitnessFile witness = open(overwritten);
    witness.save({.shown = {1, 5}});
    old = read_file(overwritten, file = witness.path());
    witness.save({.shown = {1, 6}});
    overwritten.halt();
  }
  overwritten.restart();
  EXPECT_FALSE(looks_copied(overwritten));
  overwritten.open(file, Open::kExisting)->write(0, old);
  const uint64_t changes = overwritten.changes();
  EXPECT_TRUE(looks_copied(overwritten)) << "it takes the machine's memory";
  EXPECT_EQ(overwritten.changes(), changes);
}

TEST(WitnessErrors, ACopyInPlaceTakesBackNoVersionAndNoPartOfALog) {
  for (const bool member : {false, true}) {
    FlakyDisk disk;
    WitnessRecord record{.shown = {1, 5}, .entries_end = {member ? 7U : 0U}};
    std::string before;
    {
      WitnessFile witness = open(disk);
      witness.save(record);
      before = read_file(disk, witness.path());
      const uint64_t changes = disk.below.changes();
      for (const Version versions : {1, 0, 100'000}) {
        record.shown.version += versions;
        (member ? record.entries_end.offset : record.log_end) += 48;
        witness.save(record);
      }
      EXPECT_EQ(disk.below.changes(), changes);
      disk.below.halt();
    }
    disk.below.crash();
    overwrite(disk, before);
    EXPECT_TRUE(open(disk).read() == record);
  }
}

TEST(WitnessErrors, IdentitiesThatDoNotOutlastAMountAreNoCopy) {
  for (const bool births : {false, true}) {
    FlakyDisk disk({.births = births});
    open(disk).save({.shown = {1, 5}, .primary = true});
    ++disk.remounts;
    EXPECT_FALSE(is_copied(disk)) << births;
  }
}

TEST(WitnessErrors, WhatAFileSystemBeginsOrCeasesToTellIsNoCopy) {
  for (const bool told : {false, true}) {
    FlakyDisk disk({told, told});
    kill_after_a_last_write(disk);
    disk.traits = {!told, !told};
    EXPECT_FALSE(is_copied(disk));
  }
}

}  // namespace
}  // namespace tidemark

#include <semaphore>
#include <thread>

#include "store_fixture.h"
#include "support/page_offset.h"

namespace tidemark {
namespace {

// Copies a subtree of another store into a draft. `held` is the base's page at the same position, if any.
Ref copy_tree(const PageSource& from, const Ref& ref, Draft& draft, const Ref* held = nullptr) {
  const PageHandle page = from.load(ref, Access::kOnce);
  const PageHandle old =
      held != nullptr && !page->is_leaf() ? draft.pages().load(*held, Access::kOnce) : PageHandle();
  Cells cells;
  page->append_cells(cells);
  for (size_t i = 0; i < cells.size(); ++i) {
    std::string buffer;
    if (!page->is_leaf()) {
      const Ref child = old ? old->ref(i) : Ref();
      cells[i].ref = copy_tree(from, cells[i].ref, draft, old ? &child : nullptr);
    } else if (cells[i].large()) {
      cells[i].ref = draft.add_value(from.value(cells[i], buffer, Access::kOnce), cells[i].ref.birth);
    }
  }
  return draft.add_page(page->level(), cells, ref.birth, held);
}

class Drafts : public testing::Test {
 protected:
  Drafts() {
    source.fill(3000, "value");
    source.commit(put(TestStore::key(7), std::string(5000, 'x')));
  }
  Target copy_source(Draft& draft, const Ref* held = nullptr) {
    const SnapshotPtr from = source->current();
    return {copy_tree(from->pages(), from->root(), draft, held), from->label()};
  }
  void expect_copy() {
    EXPECT_EQ(copy->current()->root_hash(), source->current()->root_hash());
    EXPECT_EQ(contents(*copy->current()), contents(*source->current()));
    copy.expect_sound();
  }
  static Ref ref_at_depth(const Snapshot& snapshot, int depth) {
    Ref ref = snapshot.root();
    for (; depth > 0; --depth) ref = snapshot.pages().load(ref, Access::kOnce)->ref(0);
    return ref;
  }
  static int height(const Snapshot& snapshot) {
    return static_cast<int>(snapshot.pages().load(snapshot.root(), Access::kOnce)->level());
  }
  // Returns the page's depth.
  int damage_copy_at_level(int level) {
    copy->stager().finish(copy_source(copy->stager().stage()));
    const int depth = height(*copy->current()) - level;
    copy.world.disk.rot("/db/data", byte_of(ref_at_depth(*copy->current(), depth)));
    copy.crash();
    return depth;
  }

  TestStore source;
  TestStore copy;
};

TEST_F(Drafts, AStepIsReplayedFromItsPayload) {
  copy.options.replay_step = [&](Draft& draft, Bytes payload) {
    EXPECT_EQ(payload, "note");
    return copy_source(draft);
  };
  copy->steps().apply("note", [&](Draft& draft) { return copy_source(draft); });
  copy->sync();
  copy.crash();
  expect_copy();
}

TEST_F(Drafts, AStepThatThrowsLeavesNoTrace) {
  const auto unordered = [&](Draft& draft) {
    copy_source(draft);
    return Target{draft.add_page(0, Cells{{.key = {"b", ""}}, {.key = {"a", ""}}}, 2), {.version = 2}};
  };
  EXPECT_EQ(code_thrown_by([&] { copy->steps().apply("", unordered); }), Code::kCorrupt);
  EXPECT_EQ(copy->sync()->version(), 1);
  copy.expect_sound();
}

TEST_F(Drafts, SavedStagingResumesAfterACrashAndTheRestIsFreeAgain) {
  const Target target = copy_source(copy->stager().stage());
  copy->stager().stage().save(bytes_of(target.root));
  copy_source(copy->stager().stage());
  copy.crash();
  EXPECT_EQ(copy->current()->version(), 1);
  copy.expect_sound();
  copy->stager().finish({load_fixed<Ref>(copy->stager().stage().progress().data()), target.label});
  expect_copy();
  copy.crash();
  EXPECT_FALSE(copy->stager().has_tree());
  expect_copy();
}

TEST_F(Drafts, StagingSharesThePagesThatAreTheSame) {
  copy->stager().finish(copy_source(copy->stager().stage()));
  source.commit(put(TestStore::key(2000), "other"));
  const Ref held = copy->current()->root();
  const Target target = copy_source(copy->stager().stage(), &held);
  EXPECT_LT(copy->stager().stage().staged_bytes(), 30 * 512);
  copy->stager().finish(target);
  expect_copy();
}

TEST_F(Drafts, TheFileStaysBoundedWhenOneStagedTreeFollowsAnother) {
  SeededRandom random(1);
  Commit all;
  for (int i = 0; i < 3000; ++i) all.put(TestStore::key(i), random.bytes(40));
  source.commit(all);
  copy->stager().finish(copy_source(copy->stager().stage()));
  const uint64_t one_copy = copy.world.disk.bytes_in_use("/db/data");
  for (int round = 0; round < 200; ++round) {
    Commit some;
    for (int i = 0; i < 20; ++i)
      some.put(TestStore::key(static_cast<int>(random.below(3000))), random.bytes(40));
    source.commit(some);
    Staging& staging = copy->stager().stage();
    const Ref held = staging.base().root();
    copy->stager().finish(copy_source(staging, &held));
    ASSERT_LT(copy.world.disk.bytes_in_use("/db/data"), 2.3 * one_copy) << round;
  }
  expect_copy();
}

TEST_F(Drafts, StagingFreesThePlacesOfLeavesThatWereCutOffTheFile) {
  // Unused copies leave room at the file's start, into which the path to the last leaf then moves.
  for (int i = 0; i < 3; ++i) copy_source(copy->stager().stage());
  copy->stager().finish(copy_source(copy->stager().stage()));
  source.commit(put(TestStore::key(2999), "other"));
  const Ref held = copy->current()->root();
  copy->stager().finish(copy_source(copy->stager().stage(), &held));

  Ref last_but_one = copy->current()->root();
  for (int level = height(*copy->current()); level > 0; --level) {
    const PageHandle page = copy->current()->pages().load(last_but_one, Access::kOnce);
    last_but_one = page->ref(page->count() - (level == 1 ? 2 : 1));
  }
  {
    const auto data = copy.world.disk.open("/db/data", Open::kExisting);
    data->truncate(byte_of(last_but_one));
    data->sync();
  }
  copy.crash();
  EXPECT_FALSE(copy->verify().problems.empty());

  source.fill(3000, "again");
  copy->stager().finish(copy_source(copy->stager().stage()));
  expect_copy();
}

TEST_F(Drafts, ADamagedPageIsAnErrorForItsKeysAloneUntilItIsGrafted) {
  for (const int level : {0, 1}) {
    const int depth = damage_copy_at_level(level);
    EXPECT_EQ(code_thrown_by([&] { return copy->current()->get(TestStore::key(0)); }), Code::kCorrupt);
    EXPECT_EQ(copy.commit(put(TestStore::key(0), "v")).error.value().code(), Code::kCorrupt);
    EXPECT_EQ(copy->current()->get(TestStore::key(2999)), "value");
    EXPECT_FALSE(copy->verify().problems.empty());

    const std::vector<Damage> damage = copy->damage().list();
    ASSERT_EQ(damage.size(), 1);
    const auto subtree_at = [&](int at) {
      return [&, at](Draft& draft) {
        return copy_tree(source->current()->pages(), ref_at_depth(*source->current(), at), draft);
      };
    };
    EXPECT_EQ(code_thrown_by([&] { copy->repairs().graft(damage[0], subtree_at(0)); }), Code::kCorrupt);
    copy->repairs().graft(damage[0], subtree_at(depth));
    copy->sync();
    EXPECT_TRUE(copy->damage().list().empty());
    copy->checkpoint();
    EXPECT_EQ(copy->stats().tree_bytes, (source->checkpoint(), source->stats().tree_bytes));
    expect_copy();
  }
}

TEST_F(Drafts, AnOlderVersionReadsARepairForAsLongAsTheNewestHasThatPage) {
  for (const int level : {0, 1}) {
    const int depth = damage_copy_at_level(level);
    const SnapshotPtr older = copy->current();
    const auto expected = source->current()->get(TestStore::key(0));
    const auto read_first = [&] { return older->get(TestStore::key(0)); };
    const auto count = [](const Snapshot& snapshot) {
      size_t keys = 0;
      snapshot.scan({}, Direction::kBackward, [&](Bytes, Bytes) { return ++keys > 0; });
      return keys;
    };
    EXPECT_EQ(code_thrown_by(read_first), Code::kCorrupt);
    copy->repairs().graft(copy->damage().list().at(0), [&](Draft& draft) {
      return copy_tree(source->current()->pages(), ref_at_depth(*source->current(), depth), draft);
    });
    for (TestStore* store : {&source, &copy}) store->commit(put(TestStore::key(2999), "far away"));
    EXPECT_EQ(read_first(), expected);
    EXPECT_EQ(count(*older), count(*source->current()));

    for (TestStore* store : {&source, &copy}) store->commit(put(TestStore::key(0), fmt::to_string(level)));
    EXPECT_EQ(code_thrown_by(read_first), Code::kCorrupt);
  }
}

TEST_F(Drafts, AnOlderVersionReadsWhatAGraftLendsWhateverFollows) {
  for (const auto& [level, copied] : {std::pair{0, false}, {1, false}, {0, true}, {1, true}}) {
    for (TestStore* store : {&source, &copy}) store->commit(put(TestStore::key(1), std::string(5000, 'y')));
    const int depth = damage_copy_at_level(level);
    const SnapshotPtr older = copy->current();
    const auto expected = contents(*source->current());
    copy->damage().suspect(TestStore::key(0));
    const Damage damage = copy->damage().list().at(0);
    SnapshotPtr lender = copy->repairs().graft(damage, [&](Draft& draft) {
      return copy_tree(source->current()->pages(), ref_at_depth(*source->current(), depth), draft);
    });
    if (copied) {
      EXPECT_EQ(copy->repairs().copy_mended(*lender, damage, 0), nullptr);
      EXPECT_EQ(copy->repairs().copy_mended(*lender, damage, 1)->most_pages(), 1);
      lender = copy->repairs().copy_mended(*lender, damage, 1000);
    }
    Snapshot::lend_pages(lender);
    for (const char* value : {"again", "and again", "value"}) {
      for (TestStore* store : {&source, &copy}) store->fill(3000, value);
      copy->checkpoint();
    }
    EXPECT_EQ(contents(*older), expected);
  }
}

TEST_F(Drafts, AnOlderVersionReadsTheCopyOfAMendedValue) {
  copy->stager().finish(copy_source(copy->stager().stage()));
  const auto first_value = [](const Snapshot& snapshot) {
    return snapshot.pages().load(ref_at_depth(snapshot, height(snapshot)), Access::kOnce)->ref(0);
  };
  copy.world.disk.rot("/db/data", byte_of(first_value(*copy->current())));
  copy.crash();
  const SnapshotPtr older = copy->current();
  ASSERT_EQ(code_thrown_by([&] { return older->get(TestStore::key(7)); }), Code::kCorrupt);
  const Damage damage = unreadable_parts(copy->damage().list()).at(0);
  ASSERT_TRUE(damage.is_value);
  const auto rebuild = [&](Draft& draft) { return draft.add_value(std::string(5000, 'x'), damage.birth); };
  const SnapshotPtr lender =
      copy->repairs().copy_mended(*copy->repairs().graft_unlogged(damage, rebuild), damage, 1000);
  Snapshot::lend_pages(lender);
  copy.fill(3000, "again");
  copy->checkpoint();
  EXPECT_EQ(contents(*older), contents(*source->current()));
}

TEST_F(Drafts, ACommitToAGraftedPageSurvivesACrashBeforeTheNextCheckpoint) {
  Commit mixed = put(TestStore::key(1), std::string(5000, 'x'));
  mixed.erase(TestStore::key(2));
  source.commit(mixed);
  for (const int level : {0, 1}) {
    const int depth = damage_copy_at_level(level);
    copy->damage().suspect(TestStore::key(0));
    copy->repairs().graft(copy->damage().list().at(0), [&](Draft& draft) {
      return copy_tree(source->current()->pages(), ref_at_depth(*source->current(), depth), draft);
    });
    for (TestStore* store : {&source, &copy}) store->commit(put(TestStore::key(0), "acknowledged"));
    copy.crash();
    EXPECT_EQ(copy->current()->get(TestStore::key(0)), "acknowledged");
    copy->checkpoint();
    expect_copy();
  }
}

TEST_F(Drafts, AStagedTreeWhoseNoteCannotBeReadIsDropped) {
  copy_source(copy->stager().stage());
  copy->stager().stage().save("progress");
  copy.world.disk.set_fault_hook([](const DiskOperation& operation) {
    const bool bad = operation.kind == DiskOperation::Kind::kRead && operation.path == "/db/staging";
    return bad ? DiskFault::kError : DiskFault::kNone;
  });
  copy.open();
  EXPECT_FALSE(copy->stager().has_tree());
  copy.expect_sound();
}

TEST_F(Drafts, TheScrubFindsDamageThatNoReadHasMet) {
  damage_copy_at_level(0);
  EXPECT_TRUE(copy->damage().list().empty());
  while (!copy->damage().scrub(10)) {
  }
  EXPECT_EQ(copy->damage().list().size(), 1);
}

TEST_F(Drafts, KeysThatReadsHaveNotedCrowdNoFoundPageOutOfTheList) {
  damage_copy_at_level(0);
  const auto note_sound_keys = [&] {
    for (size_t i = 0; i < DamageFinder::kMostDamage; ++i)
      copy->damage().suspect(TestStore::key(2999) + std::to_string(i));
  };
  note_sound_keys();
  while (!copy->damage().scrub(10)) {
  }
  // As reads do while the list is being made.
  copy.world.disk.set_fault_hook([&, once = true](const DiskOperation&) mutable {
    if (std::exchange(once, false)) note_sound_keys();
    return DiskFault::kNone;
  });
  EXPECT_EQ(copy->damage().list().size(), 1);
  copy.world.disk.set_fault_hook({});
  EXPECT_EQ(copy->damage().list().size(), 1);
}

TEST_F(Drafts, AnUpperPageIsReadFromItsTwinAndMendedByTheScrub) {
  damage_copy_at_level(2);
  EXPECT_EQ(copy->current()->get(TestStore::key(0)), "value");
  EXPECT_FALSE(copy->verify().problems.empty());
  copy->damage().scrub(1);
  expect_copy();
}

TEST_F(Drafts, AnOldSnapshotHoldsItsOwnPagesAndNoneOfLaterStagedTrees) {
  copy->stager().finish(copy_source(copy->stager().stage()));
  SnapshotPtr old = copy->current();
  const auto before = contents(*old);
  std::vector<uint64_t> held;
  for (const char* value : {"other", "third", "again"}) {
    source.commit(put(TestStore::key(7), std::string(5000, *value)));
    source.fill(3000, value);
    copy->stager().finish(copy_source(copy->stager().stage()));
    copy->upkeep().maintain();
    held.push_back(copy->stats().held_disk_bytes);
  }
  EXPECT_GT(held.front(), 0U);
  EXPECT_EQ(held.back(), held.front());
  EXPECT_EQ(copy->space().held_disk_by_version(), (BytesByVersion{{old->version(), held.back()}}));
  EXPECT_EQ(contents(*old), before);
  expect_copy();
  old.reset();
  copy->upkeep().maintain();
  EXPECT_EQ(copy->stats().held_disk_bytes, 0U);
  EXPECT_TRUE(copy->space().held_disk_by_version().empty());
}

class DraftsWithThreads : public Drafts {
 protected:
  DraftsWithThreads() {
    source.fill(kKeys, std::string(100, 'v'));
    copy.options.spare_threads = {threads.get(), 1};
    copy.open();
  }
  ~DraftsWithThreads() override {
    threads->stop();
    copy.world.disk.set_fault_hook({});
  }
  // A page that does not compress.
  Ref add_noise(Staging& staging) {
    const std::string value = copy.world.random.bytes(220);
    const std::string other = copy.world.random.bytes(220);
    return staging.add_page(0, Cells{{.key = {"a", ""}, .value = value}, {.key = {"b", ""}, .value = other}},
                            2);
  }
  // Returns once a spare thread has met the fault.
  void stage_until_a_spare_thread_meets(DiskOperation::Kind kind, std::function<DiskFault()> fault) {
    Staging& staging = copy->stager().stage();
    copy.world.disk.set_fault_hook(
        [=, this, owner = std::this_thread::get_id()](const DiskOperation& operation) {
          const bool strikes =
              operation.kind == kind && std::this_thread::get_id() != owner && !met.exchange(true);
          return strikes ? fault() : DiskFault::kNone;
        });
    // Enough to ask for the operation, and too few for the owner to have to write.
    const int pages = kind == DiskOperation::Kind::kSync ? 50 : 40;
    for (int i = 0; i < pages; ++i) add_noise(staging);
    while (!met) std::this_thread::yield();
  }

  static constexpr int kKeys = 12'000;
  std::unique_ptr<Executor> threads = system_scheduler().make_executor("stage", 3);
  std::atomic<bool> met = false;
};

TEST_F(DraftsWithThreads, AFinishedTreeIsDurable) {
  copy->stager().finish(copy_source(copy->stager().stage()));
  copy.world.disk.crash(0);
  copy.open();
  expect_copy();
}

TEST_F(DraftsWithThreads, AFullDiskShowsNothingAndLosesNoQueuedPage) {
  Staging& staging = copy->stager().stage();
  copy.world.disk.set_capacity(copy.world.disk.bytes_in_use() + (200 << 10));
  std::vector<Ref> added;
  const auto add_pages = [&] {
    for (int i = 0; i < 3000; ++i) added.push_back(add_noise(staging));
  };
  EXPECT_EQ(code_thrown_by(add_pages), Code::kNoSpace);
  EXPECT_EQ(code_thrown_by([&] { staging.save("progress"); }), Code::kNoSpace);
  EXPECT_EQ(code_thrown_by([&] { copy->stager().finish({added[0], {.version = 2}}); }), Code::kNoSpace);
  EXPECT_EQ(copy->sync()->version(), 1);

  copy.world.disk.set_capacity(UINT64_MAX);
  for (const Ref& ref : added) ASSERT_EQ(staging.pages().load(ref, Access::kFromDisk)->hash(), ref.hash);
  copy->stager().finish(copy_source(staging));
  EXPECT_FALSE(copy->stats().out_of_space);
  copy.crash();
  expect_copy();
}

TEST_F(DraftsWithThreads, ASyncThatFailsOnASpareThreadFailsTheFinish) {
  stage_until_a_spare_thread_meets(DiskOperation::Kind::kSync, [] { return DiskFault::kError; });
  EXPECT_EQ(code_thrown_by([&] { copy->stager().finish(copy_source(copy->stager().stage())); }), Code::kIo);
  EXPECT_EQ(copy->current()->version(), 1);
}

TEST_F(DraftsWithThreads, NoQueuedWriteLandsAfterADiscard) {
  std::binary_semaphore discarded(0);
  copy->stager().stage().save("progress");
  stage_until_a_spare_thread_meets(DiskOperation::Kind::kWrite, [&] {
    EXPECT_FALSE(discarded.try_acquire_for(std::chrono::milliseconds(100)));
    // The places are released just after the note is removed.
    EXPECT_TRUE(copy.world.disk.exists("/db/staging"));
    return DiskFault::kNone;
  });
  copy->stager().discard();
  const uint64_t written = copy->stats().bytes_written;
  discarded.release();
  threads->stop();
  EXPECT_EQ(copy->stats().bytes_written, written);
  copy->stager().finish(copy_source(copy->stager().stage()));
  copy.crash();
  expect_copy();
}

}  // namespace
}  // namespace tidemark

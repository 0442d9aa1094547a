#include "transfer/stored_leaves.h"

#include "page/page_writer.h"
#include "store/disk/page_file.h"
#include "transfer/clipped_tree.h"
#include "transfer/fixture.h"
#include "transfer/instruction.h"

namespace tidemark {
namespace {

// Without threads, which would compress hundreds of leaves before the first dictionary is trained.
Body with_stored_leaves(Encoder encoder) {
  Body body;
  for (encoder.send_stored_leaves(true); !encoder.done();) body.push_back(encoder.next().raw);
  return body;
}

// Enough leaves for a dictionary, which then holds the text.
SnapshotPtr put_records(TestStore& store, Bytes table, Bytes text, int count = 3000) {
  Commit commit;
  for (int i = 0; i < count; ++i)
    commit.put(fmt::format("{}/{:06}", table, i),
               fmt::format(R"({{"{}":{},"n":{}}})", text, i * 7919 % 1000, i));
  store.commit(commit);
  store->checkpoint();
  return store->current();
}

std::vector<std::string> dictionaries_of(TestStore& store) {
  return store->current()->file().records().codec().dictionaries();
}

bool any_holds(const std::vector<std::string>& texts, Bytes text) {
  return std::ranges::any_of(texts, [&](Bytes each) { return each.contains(text); });
}

// With the flat form of the first stored leaf changed, and sent uncompressed.
std::string with_first_leaf(Bytes raw, const std::function<void(std::string&)>& change) {
  const ChunkParts parts = ChunkParts::split(raw);
  InstructionWriter out;
  std::string record;
  for (InstructionReader reader(parts); !reader.done();) {
    Instruction instruction = reader.next();
    if (instruction.op == Op::kStoredLeaf && record.empty()) {
      Cells cells;
      StoredLeafReader(kTinyPages, parts.dictionaries).read(instruction.record.value, record, cells);
      change(record);
      instruction.record.value = record.insert(0, 1, '\0');
    }
    out.add(instruction);
  }
  return out.take(parts.header, parts.dictionaries);
}

TEST(StoredLeaves, GiveTheSameTreeFromAnyBaseInAnyMixAndAcrossCrashes) {
  uint64_t stored_chunks = 0;
  for (uint64_t seed = 0; seed < histories(); ++seed) {
    SCOPED_TRACE(seed);
    History history(seed);
    TestStore follower;
    Version floor = 0;
    for (int round = 0; round < 3; ++round) {
      const SnapshotPtr target = history.advance(30);
      Encoder encoder(target, Floors(floor), history.small_chunks());
      // The next body is sometimes a wider one, with leaves that the follower has.
      if (history.below(3) != 0) floor = target->version();
      auto rebuilder = std::make_unique<Rebuilder>(follower->stager().stage());
      while (!encoder.done()) {
        encoder.send_stored_leaves(history.below(4) != 0);
        const Chunk chunk = encoder.next(next_threads());
        stored_chunks += chunk.has_stored_leaves ? 1 : 0;
        ASSERT_TRUE(unpack(pack(chunk.raw)) == chunk.raw);
        rebuilder->apply(chunk.raw, next_threads());
        if (history.below(10) != 0) continue;
        follower->stager().stage().save(std::exchange(rebuilder, nullptr)->save());
        follower.crash_and_reopen();
        Staging& staging = follower->stager().stage();
        rebuilder = std::make_unique<Rebuilder>(staging, staging.progress());
      }
      follower.finish_staging(std::exchange(rebuilder, nullptr)->root(), *target);
      follower.crash_and_reopen();
      follower.expect_equal(*target);
    }
  }
  EXPECT_GT(stored_chunks, histories());
}

TEST(StoredLeaves, CanBeBuiltInMemoryToo) {
  History history(1);
  const SnapshotPtr target = history.advance(40);
  EXPECT_TRUE(TestStore().rebuilds(with_stored_leaves({target, Floors(0), history.small_chunks()}), *target));
}

TEST(StoredLeaves, AreKeptAsTheyCameWithTheirDictionariesAcrossACrash) {
  TestStore primary;
  const SnapshotPtr target = put_records(primary, "a", "a field with a long name");
  const Body body = with_stored_leaves({target, Floors(0), {.bytes = 4000}});
  TestStore follower;
  {
    Staging& staging = follower->stager().stage();
    Rebuilder rebuilder(staging);
    for (size_t i = 0; i + 1 < body.size(); ++i) rebuilder.apply(body[i], next_threads());
    staging.save(rebuilder.save());
  }
  follower.crash_and_reopen();
  {
    Staging& staging = follower->stager().stage();
    Rebuilder rebuilder(staging, staging.progress());
    rebuilder.apply(body.back());
    follower.finish_staging(rebuilder.root(), *target);
  }
  follower.crash_and_reopen();
  follower.expect_equal(*target);

  const ChunkParts late = ChunkParts::split(body.at(body.size() - 2));
  ByteReader dictionaries(late.dictionaries);
  EXPECT_EQ(dictionaries_of(follower), read_dictionaries(dictionaries));
  EXPECT_EQ(dictionaries_of(follower).size(), 1);
  const std::string file = read_file(follower.disk(), "/store/data");
  for (ByteReader leaves(late.stored_leaves); !leaves.done();) EXPECT_TRUE(file.contains(leaves.sized()));
}

TEST(StoredLeaves, AreCompressedAgainWhereTheirDictionaryFindsNoRoom) {
  TestStore primary;
  const SnapshotPtr target = put_records(primary, "a", "a field with a long name");
  TestStore follower;
  PageCodec& codec = follower->current()->file().records().codec();
  size_t adopted = 0;
  while (codec.adopt(fmt::format("dictionary {}", adopted))) ++adopted;
  EXPECT_LT(adopted, PageCodec::kMostDictionaries);
  follower.stage_to(with_stored_leaves({target, Floors(0)}), *target);
  follower.crash_and_reopen();
  follower.expect_equal(*target);
}

TEST(StoredLeaves, CarryNoTextThatHasBeenDeleted) {
  TestStore primary;
  put_records(primary, "a", "a secret that many records share");
  const SnapshotPtr target = put_records(primary, "a", "a field with a long name");
  ASSERT_TRUE(any_holds(dictionaries_of(primary), "a secret"));
  const Body body = with_stored_leaves({target, Floors(0)});
  EXPECT_TRUE(any_holds(body, "a long name"));
  EXPECT_FALSE(any_holds(body, "secret"));
}

TEST(StoredLeaves, CarryNoTextOfAnotherSlice) {
  TestStore primary;
  put_records(primary, "a/1", "a secret that many records share");
  const SnapshotPtr whole = put_records(primary, "a/2", "a field with a long name");
  ASSERT_TRUE(any_holds(dictionaries_of(primary), "a secret"));
  const TargetTree slice = clip(TargetTree::of(whole), SliceRanges({}, {"a/2"}));
  const Body body = with_stored_leaves({slice, Floors(0)});
  EXPECT_TRUE(any_holds(body, "a long name"));
  EXPECT_FALSE(any_holds(body, "secret"));
  TestStore follower;
  EXPECT_EQ(hash_of(rebuild(follower->stager().stage(), body)), hash_of(slice.root));
}

// Each either fails, or makes sound pages with another root.
TEST(StoredLeaves, NoChangedByteOfALeafGoesUnnoticed) {
  TestStore primary;
  const SnapshotPtr target = put_records(primary, "a", "name", 60);
  const std::string raw = with_stored_leaves({target, Floors(0)}).at(0);
  size_t size = 0;
  TestStore follower;
  ASSERT_TRUE(
      follower.rebuilds({with_first_leaf(raw, [&](std::string& flat) { size = flat.size(); })}, *target));
  for (size_t bit = 0; bit < 8 * size; ++bit) {
    const auto flip = [&](std::string& flat) {
      flat[bit / 8] = static_cast<char>(flat[bit / 8] ^ 1 << bit % 8);
    };
    try {
      EXPECT_FALSE(follower.rebuilds({with_first_leaf(raw, flip)}, *target)) << bit;
    } catch (const Error& error) {
      EXPECT_EQ(error.code(), Code::kCorrupt) << bit;
    }
  }
}

// Its cells are the right ones, so the root is too. But read back, it would not have its hash.
TEST(StoredLeaves, OneInAnotherLayoutIsNotStoredAsItCame) {
  TestStore primary;
  const SnapshotPtr target = put_records(primary, "a", "name", 52);
  InstructionWriter out;
  const std::string raw = with_stored_leaves({target, Floors(0)}).at(0);
  const ChunkParts parts = ChunkParts::split(raw);
  PageCodec codec(kTinyPages);
  for (InstructionReader reader(parts); !reader.done();) {
    Instruction instruction = reader.next();
    std::string record(1, '\1');
    if (instruction.op == Op::kStoredLeaf) {
      std::string flat;
      Cells cells;
      StoredLeafReader(kTinyPages, parts.dictionaries).read(instruction.record.value, flat, cells);
      // With no common prefix.
      std::string other(1, '\0');
      put_fixed(other, std::array<uint16_t, 3>{static_cast<uint16_t>(cells.size()), 0, 0});
      for (const Cell& cell : cells)
        put_fixed(other, static_cast<uint16_t>(8 + cell.key.size() + cell.value.size()));
      for (const Cell& cell : cells) {
        put_fixed(other, cell.stamp | cell.key.size() << 53);
        other.append(cell.key.str()).append(cell.value);
      }
      if (other.size() <= kTinyPages.page_size) {
        record[0] = static_cast<char>(codec.compress(*make_empty_leaf(kTinyPages.page_size), other, record));
        instruction.record.value = record;
      }
    }
    out.add(instruction);
  }
  const std::string changed = out.take(parts.header, parts.dictionaries);
  ASSERT_TRUE(changed != raw);
  TestStore follower;
  follower.stage_to({changed}, *target);
  follower.crash_and_reopen();
  follower.expect_equal(*target);
}

}  // namespace
}  // namespace tidemark

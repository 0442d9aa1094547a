#include "transfer/fixture.h"

#include <cstdlib>

#include "support/page_offset.h"
#include "transfer/pack/columns/chunk.h"

namespace tidemark {
namespace {

constexpr const char* kDirectory = "/store";

}  // namespace

uint64_t histories() {
  const char* count = std::getenv("TIDEMARK_HISTORIES");
  return count != nullptr ? std::stoull(count) : 60;
}

Body drain(Encoder encoder) {
  Body body;
  while (!encoder.done()) {
    const Chunk chunk = encoder.next(next_threads());
    EXPECT_EQ(chunk.last, encoder.done());
    EXPECT_EQ(describe_chunk(chunk.raw).pages, chunk.pages);
    body.push_back(unpack(pack(chunk.raw)));
    EXPECT_TRUE(body.back() == chunk.raw);
    if (const ChunkParts parts = ChunkParts::split(chunk.raw);
        chunk.patched == 0 && !parts.header.has_stored_leaves) {
      EXPECT_TRUE(unpack(columns::pack_chunk(parts, Effort::kFast).value()) == chunk.raw);
    }
  }
  return body;
}

size_t packed_size(const Body& body) {
  size_t total = 0;
  for (const std::string& raw : body) total += pack(raw).size();
  return total;
}

SpareThreads next_threads() {
  static const auto executor = system_scheduler().make_executor("spare", 3);
  static size_t calls = 0;
  return {executor.get(), std::array<size_t, 5>{0, 1, 3, 0, 1}[calls++ % 5]};
}

Ref rebuild(Draft& draft, const Body& body) {
  Rebuilder rebuilder(draft);
  for (const std::string& raw : body) rebuilder.apply(raw, next_threads());
  return rebuilder.root();
}

TestStore::TestStore(Geometry geometry, StoreOptions options) : options_(std::move(options)) {
  world_.disk.make_directory(kDirectory);
  create_store(world_, kDirectory, geometry, {.version = 1});
  open();
}

void TestStore::open() { store_ = std::make_unique<Store>(world_, kDirectory, options_); }

SnapshotPtr TestStore::commit(const Commit& commit) {
  store_->commit({&commit, 1});
  return store_->sync();
}

bool TestStore::rebuilds(const Body& body, const Snapshot& target) {
  struct Outcome {
    bool same;
  };
  try {
    store_->steps().apply({}, [&](Draft& draft) -> Target {
      throw Outcome{hash_of(rebuild(draft, body)) == target.root_hash()};
    });
  } catch (const Outcome& outcome) {
    return outcome.same;
  }
  return false;
}

void TestStore::step_to(const Body& body, const Snapshot& target) {
  store_->steps().apply("step", [&](Draft& draft) { return Target{rebuild(draft, body), target.label()}; });
  EXPECT_EQ(store_->sync()->root_hash(), target.root_hash());
}

void TestStore::stage_to(const Body& body, const Snapshot& target) {
  finish_staging(rebuild(store_->stager().stage(), body), target);
}

void TestStore::finish_staging(const Ref& root, const Snapshot& target) {
  ASSERT_EQ(hash_of(root), target.root_hash());
  store_->stager().finish({root, target.label()});
}

void TestStore::expect_equal(const Snapshot& target) {
  EXPECT_EQ(store_->current()->root_hash(), target.root_hash());
  EXPECT_TRUE(contents(*store_->current()) == contents(target));
  EXPECT_EQ(store_->verify().problems, std::vector<std::string>{});
}

void TestStore::crash_and_reopen() {
  store_.reset();
  world_.disk.crash();
  open();
}

void TestStore::rot(const Ref& ref) {
  const Geometry geometry = store_->geometry();
  store_.reset();
  for (unsigned copy = 0; copy < ref.copies(); ++copy) {
    world_.disk.rot(Path(kDirectory) / "data", byte_of(ref, geometry, copy));
  }
  open();
}

History::History(uint64_t seed) : random_(seed), keys_(uint64_t{8} << below(9)), key_style_(below(3)) {}

std::string History::key(uint64_t id) const {
  if (key_style_ == 0) return fmt::format("k/{:06}", id);
  // Long separators make tall trees.
  if (key_style_ == 1) return fmt::format("{:04}{}{}", id / 8, std::string(50, '.'), id % 8);
  // Some keys are others with a zero byte added, so that nothing fits between them.
  return fmt::format("{:c}{:c}{}", static_cast<char>(id >> 10), static_cast<char>(id >> 2),
                     std::string(id % 4, '\0'));
}

std::string History::fresh_value() {
  const uint64_t kind = below(20);
  if (kind < 10)
    return fmt::format(R"({{"n":{},"tag":"{:04x}","on":{}}})", below(5000), below(65536), below(2) == 0);
  std::string value(kind < 19 ? below(120) : below(3000), '\0');
  for (char& byte : value) byte = static_cast<char>(kind % 2 == 0 ? random_() : "ab~1 ,-"[below(7)]);
  return value;
}

std::string History::edited(std::string value) {
  for (uint64_t edits = below(3); edits > 0; --edits) {
    value.replace(below(value.size() + 1), below(3), below(3), "07z~,"[below(5)]);
  }
  return value;
}

void History::add_operation(Commit& commit, unsigned erase_percent) {
  const uint64_t id = below(keys_);
  const uint64_t run = below(10) == 0 ? 1 + below(keys_ / 8) : 1;
  if (below(100) < erase_percent) {
    if (run == 1) return commit.erase(key(id));
    if (below(40) == 0) return commit.erase_range(below(2) == 0 ? "" : key(id), "");
    return commit.erase_range(key(id), key(id + run));
  }
  for (uint64_t i = id; i < id + std::min<uint64_t>(run, 60); ++i) {
    const auto old = primary->current()->get(key(i));
    commit.put(key(i), (old && below(3) != 0 ? edited(*old) : fresh_value()).substr(0, longest_value));
  }
}

SnapshotPtr History::advance(unsigned commits) {
  const unsigned erase_percent = std::array{5U, 30U, 50U, 90U}[below(4)];
  std::vector<Commit> group(1 + below(2 * commits));
  for (Commit& commit : group) {
    for (uint64_t left = 1 + below(3); left > 0; --left) add_operation(commit, erase_percent);
  }
  primary->commit(group);
  if (below(4) == 0) primary->checkpoint();
  return primary->sync();
}

}  // namespace tidemark

// Pages without a key, which are empty leaves and parents of an only child, can share a hash.
#include "transfer/fixture.h"

namespace tidemark {
namespace {

// Long bounds make parents of few children, and ordered inserts leave some with only one.
class Thinning {
 public:
  explicit Thinning(uint64_t seed) : random_(seed) {}

  SnapshotPtr grow() {
    const uint64_t per_folder = 2 + below(4);
    const std::string value(60 + below(100), 'v');
    std::vector<Commit> commits;
    const auto put = [&](std::string key) { commits.emplace_back().put(keys_.emplace_back(key), value); };
    for (uint64_t i = 0, count = 12 + below(150); i < count; ++i)
      put(fmt::format("{:03}{}{:03}", i / per_folder, std::string(56, 'x'), i));
    const size_t loaded = keys_.size();
    for (uint64_t runs = below(6); runs > 0; --runs) {
      const std::string stem = keys_[below(2) == 0 ? below(loaded) : loaded - 1 - below(12)];
      for (uint64_t i = 0, count = 1 + below(9); i < count; ++i) put(stem + std::to_string(i));
    }
    std::ranges::sort(keys_);
    keys_.erase(std::ranges::unique(keys_).begin(), keys_.end());
    primary_->commit(commits);
    return primary_->sync();
  }

  // Deletes a few neighbouring keys near either end or anywhere, one by one or as a range.
  SnapshotPtr thin() {
    const size_t count = std::min<size_t>(1 + below(8), keys_.size());
    const size_t last = keys_.size() - count;
    if (below(8) == 0) side_ = below(4);
    const size_t margin = std::min<size_t>(below(2) * below(7), last);
    const size_t first = side_ == 0 ? margin : side_ == 1 ? below(last + 1) : last - margin;
    const auto doomed = std::span(keys_).subspan(first, count);
    Commit commit;
    if (below(4) == 0) {
      commit.erase_range(doomed.front(), doomed.back() + '\0');
    } else {
      for (const std::string& key : doomed) commit.erase(key);
    }
    keys_.erase(keys_.begin() + static_cast<ptrdiff_t>(first),
                keys_.begin() + static_cast<ptrdiff_t>(first + count));
    return primary_.commit(commit);
  }

  [[nodiscard]] bool empty() const { return keys_.empty(); }
  uint64_t below(uint64_t limit) { return random_() % limit; }

 private:
  std::mt19937_64 random_;
  TestStore primary_;
  std::vector<std::string> keys_;
  uint64_t side_ = below(4);
};

// Leaves pages of two versions for the second body to name.
void resume_toward(TestStore& follower, const SnapshotPtr& first, const SnapshotPtr& second, uint64_t draw) {
  const Floors held(follower->current()->version());
  const Body abandoned = drain(Encoder(first, held, {.pages = 1}));
  Rebuilder rebuilder(follower->stager().stage());
  while (rebuilder.chunks() < draw % abandoned.size()) rebuilder.apply(abandoned[rebuilder.chunks()]);
  rebuilder.abandon_body(first->version());
  for (const std::string& raw : drain(Encoder(second, rebuilder.floors(held)))) rebuilder.apply(raw);
  follower.finish_staging(rebuilder.root(), *second);
}

void follow_thinning(uint64_t seed) {
  Thinning history(seed);
  std::vector versions{history.grow()};
  while (!history.empty()) versions.push_back(history.thin());
  TestStore follower;
  follower.stage_to(drain(Encoder(versions[0], Floors(0))), *versions[0]);
  for (size_t at = 0; at + 1 < versions.size();) {
    const size_t later = std::min(at + 1 + history.below(6), versions.size() - 1);
    const Floors floors(versions[at - history.below(std::min<size_t>(at, 2) + 1)]->version());
    const Body delta = drain(Encoder(versions[later], floors, {.pages = 1 + history.below(20)}));
    ASSERT_TRUE(follower.rebuilds(delta, *versions[later]));
    if (history.below(8) == 0) {
      resume_toward(follower, versions[at + 1], versions[later], history.below(1000));
      at = later;
    } else {
      follower.step_to(drain(Encoder(versions[at + 1], versions[at])), *versions[at + 1]);
      ++at;
    }
  }
}

TEST(Keyless, DeltasRebuildWhileATallTreeIsEmptied) {
  // About one history in a hundred meets twins.
  for (uint64_t seed = 0; seed < 5 * histories(); ++seed) {
    SCOPED_TRACE(seed);
    EXPECT_NO_THROW(follow_thinning(seed));
  }
}

// A subtree with at most one cell, and one page at each level.
Ref chain(Draft& draft, unsigned level, Bytes key, Version birth) {
  Cells cells;
  if (!key.empty()) cells.push_back({.key = {{}, key}, .value = "value", .stamp = 2});
  Ref ref = draft.add_page(0, cells, birth);
  for (unsigned above = 1; above <= level; ++above) ref = draft.add_page(above, Cells{{.ref = ref}}, birth);
  return ref;
}

class Twins : public testing::TestWithParam<unsigned> {
 protected:
  // Version 2 has a subtree with a cell, and then two without. In version 3 the first absorbs the second.
  Twins() {
    const unsigned level = GetParam();
    base = make(2, [&](Draft& draft) {
      return Cells{{.ref = chain(draft, level, "a", 2)},
                   {.key = {{}, second_}, .ref = chain(draft, level, "", 2)},
                   {.key = {{}, third_}, .ref = chain(draft, level, "", 2)}};
    });
    const Ref kept = base->pages().load(base->root(), Access::kKeep)->ref(2);
    target = make(3, [&](Draft& draft) {
      return Cells{{.ref = chain(draft, level, "a", 3)}, {.key = {{}, third_}, .ref = kept}};
    });
    follower.stage_to(drain(Encoder(base, Floors(0))), *base);
  }

  TestStore primary;
  TestStore follower;
  SnapshotPtr base;
  SnapshotPtr target;

 private:
  SnapshotPtr make(Version version, const std::function<Cells(Draft&)>& children) {
    primary->steps().apply("step", [&](Draft& draft) {
      return Target{draft.add_page(GetParam() + 1, children(draft), version), {.version = version}};
    });
    return primary->sync();
  }

  std::string second_ = std::string(40, 'b');
  std::string third_ = std::string(40, 'c');
};

TEST_P(Twins, APageCanAbsorbTheFirstOfTwo) {
  EXPECT_TRUE(follower.rebuilds(drain(Encoder(target, Floors(base->version()))), *target));
  EXPECT_TRUE(follower.rebuilds(drain(Encoder(target, base)), *target));
}

INSTANTIATE_TEST_SUITE_P(AtLevel, Twins, testing::Values(0, 1, 2));

}  // namespace
}  // namespace tidemark

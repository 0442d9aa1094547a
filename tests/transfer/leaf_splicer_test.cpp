// A leaf that ends in another chunk is built cell by cell, so the two ways can be given the same
// instructions.
#include "transfer/fixture.h"
#include "transfer/instruction.h"

namespace tidemark {
namespace {

using Instructions = std::vector<Instruction>;

Body chunks_of(const Instructions& instructions, ChunkHeader header, bool cuts_leaves) {
  Body body;
  InstructionWriter out;
  header.pages = 0;
  for (size_t left = instructions.size(); const Instruction& instruction : instructions) {
    out.add(instruction);
    header.pages += closes_page(instruction.op) ? 1 : 0;
    header.last = --left == 0;
    if (!header.last && !(cuts_leaves && opens_page(instruction.op))) continue;
    body.push_back(out.take(header));
    header.pages = 0;
    ++header.index;
  }
  return body;
}

// Nothing if it is refused.
std::optional<Digest> root_from(TestStore& follower, const Body& body) {
  Rebuilder rebuilder(follower->stager().stage());
  rebuilder.check_only_the_root();
  try {
    for (const std::string& raw : body) rebuilder.apply(raw);
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), Code::kCorrupt);
    return std::nullopt;
  }
  return hash_of(rebuilder.root());
}

class Splicing : public testing::TestWithParam<bool> {
 protected:
  uint64_t below(uint64_t limit) { return random() % limit; }

  // Keys of many lengths, so that splits and merges change the leaves' prefixes. No value is large.
  SnapshotPtr change(int keys) {
    Commit commit;
    for (int i = 0; i < keys; ++i) {
      const uint64_t id = below(400);
      const std::string key =
          fmt::format("{:c}{}{:03o}", 'a' + id / 100, std::string(id / 50 % 2 * 40, '.'), id);
      below(3) == 0 ? commit.erase(key)
                    : commit.put(key, fmt::format("{{n:{},tag:{:.<{}}}}", below(99), id, id % 40));
    }
    return primary.commit(commit);
  }

  void spoil(Instructions& instructions) {
    const auto at = instructions.begin() + static_cast<ptrdiff_t>(1 + below(instructions.size() - 2));
    if (opens_page(at->op) || closes_page(at->op)) return;
    const Instruction other = instructions[below(instructions.size())];
    switch (below(5)) {
      case 0:
        return void(instructions.erase(at));
      case 1:
        return void(instructions.insert(at, Instruction(*at)));
      case 2:
        return void(at->record.key = other.record.key);
      case 3:
        return void(at->number = below(8));
      default:
        at->op = static_cast<Op>(static_cast<uint64_t>(Op::kCopyCells) + below(8));
    }
  }

  std::mt19937_64 random{1};
  TestStore primary;
  TestStore follower;
};
INSTANTIATE_TEST_SUITE_P(WithAnExactBase, Splicing, testing::Bool());

TEST_P(Splicing, AgreesWithBuildingCellByCellOnRightAndWrongInstructions) {
  SnapshotPtr base = change(400);
  follower.stage_to(drain(Encoder(base, Floors(0))), *base);
  std::map<bool, int> wrong;  // by whether they made a tree
  for (uint64_t round = 0; round < histories(); ++round) {
    change(static_cast<int>(below(40)));
    const SnapshotPtr target = change(static_cast<int>(1 + below(80)));
    const Body body = drain(GetParam() ? Encoder(target, base) : Encoder(target, Floors(base->version())));
    const ChunkParts parts = ChunkParts::split(body.at(0));
    Instructions instructions;
    for (InstructionReader reader(parts); !reader.done();) instructions.push_back(reader.next());
    ASSERT_EQ(root_from(follower, chunks_of(instructions, parts.header, true)), target->root_hash());
    for (int trial = 0; trial < 40 && instructions.size() > 2; ++trial) {
      Instructions spoiled = instructions;
      spoil(spoiled);
      const auto spliced = root_from(follower, chunks_of(spoiled, parts.header, false));
      ASSERT_EQ(spliced, root_from(follower, chunks_of(spoiled, parts.header, true)))
          << round << " " << trial;
      if (spliced != target->root_hash()) ++wrong[spliced.has_value()];
    }
    follower->stager().discard();
    follower.stage_to(body, *target);
    base = target;
  }
  EXPECT_GT(wrong[true], histories());
  EXPECT_GT(wrong[false], histories());
}

}  // namespace
}  // namespace tidemark

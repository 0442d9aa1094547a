#include "transfer/branches.h"

#include "transfer/bounds_walker.h"

namespace tidemark {
namespace {

struct BranchSize {
  size_t instructions = 0;  // after the opening; 0 if the page stays open
  size_t pages = 0;
};

// For each opening, in order.
std::vector<BranchSize> measure(const ChunkParts& chunk, Geometry geometry) {
  std::vector<BranchSize> extents;
  std::vector<std::pair<size_t, BranchSize>> open;  // an index, and how much came before that opening
  BranchSize passed;
  for (InstructionReader reader(chunk); !reader.done() && extents.size() <= kMaxChunkPages;) {
    const Instruction instruction = reader.next();
    ++passed.instructions;
    if (opens_page(instruction.op)) {
      open.emplace_back(extents.size(), passed);
      extents.emplace_back();
    } else if (closes_page(instruction.op) && !open.empty()) {
      const auto [index, before] = open.back();
      open.pop_back();
      extents[index] = {passed.instructions - before.instructions, ++passed.pages - before.pages};
    } else if (instruction.record.value.size() >= geometry.page_size) {
      passed.pages += pages_of_value(instruction.record.value.size(), geometry);
    }
  }
  return extents;
}

}  // namespace

std::vector<BranchList> find_branch_lists(const ChunkParts& chunk, const RebuildState& state,
                                          HeldPages& held_pages, Geometry geometry, size_t count) {
  const size_t most_pages = chunk.header.pages / count + 1;
  std::vector<BranchList> branch_lists;
  size_t pages = most_pages;  // in the last branch list
  try {
    const std::vector<BranchSize> extents = measure(chunk, geometry);
    BoundsWalker walker(state, held_pages, 0);
    size_t openings = 0;
    for (InstructionReader reader(chunk); !reader.done() && openings < extents.size();) {
      const Instruction instruction = reader.next();
      walker.follow(instruction);
      if (!opens_page(instruction.op)) continue;
      const BranchSize extent = extents[openings++];
      if (extent.instructions == 0 || (extent.pages > most_pages && walker.level() > 0)) continue;
      // It is made as it is opened.
      if (reader.comes_next(Op::kPatchLeaf)) continue;

      const InstructionReader inside = reader.first(extent.instructions);
      for (size_t i = 0; i < extent.instructions; ++i) openings += opens_page(reader.next().op) ? 1 : 0;
      if (pages + extent.pages > most_pages) {
        branch_lists.emplace_back();
        pages = 0;
      }
      pages += extent.pages;
      branch_lists.back().push_back({{walker.level(), {walker.cursor(), walker.high()}}, inside, reader});
      walker.follow({Op::kClose});
    }
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the rebuild meets the same fault, and reports it
  }
  return branch_lists;
}

}  // namespace tidemark

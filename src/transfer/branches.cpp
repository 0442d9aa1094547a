#include "transfer/branches.h"

#include "transfer/scout.h"

namespace tidemark {
namespace {

struct Extent {
  size_t instructions = 0;  // after the opening; 0 if the page stays open
  size_t pages = 0;
};

// For each opening, in order.
std::vector<Extent> measure(const ChunkParts& chunk, Geometry geometry) {
  std::vector<Extent> extents;
  std::vector<std::pair<size_t, Extent>> open;  // an index, and how much came before that opening
  Extent passed;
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

std::vector<Bough> find_boughs(const ChunkParts& chunk, const RebuildState& state, Holdings& holdings,
                               Geometry geometry, size_t count) {
  const size_t most_pages = chunk.header.pages / count + 1;
  std::vector<Bough> boughs;
  size_t pages = most_pages;  // in the last bough
  try {
    const std::vector<Extent> extents = measure(chunk, geometry);
    Scout scout(state, holdings, 0);
    size_t openings = 0;
    for (InstructionReader reader(chunk); !reader.done() && openings < extents.size();) {
      const Instruction instruction = reader.next();
      scout.follow(instruction);
      if (!opens_page(instruction.op)) continue;
      const Extent extent = extents[openings++];
      if (extent.instructions == 0 || (extent.pages > most_pages && scout.level() > 0)) continue;

      const InstructionReader inside = reader.first(extent.instructions);
      for (size_t i = 0; i < extent.instructions; ++i) openings += opens_page(reader.next().op) ? 1 : 0;
      if (pages + extent.pages > most_pages) {
        boughs.emplace_back();
        pages = 0;
      }
      pages += extent.pages;
      boughs.back().push_back({{scout.level(), {scout.cursor(), scout.high()}}, inside, reader});
      scout.follow({Op::kClose});
    }
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the rebuild meets the same fault, and reports it
  }
  return boughs;
}

}  // namespace tidemark

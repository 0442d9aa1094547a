// A transfer's note of its progress, in the format that has a cut leaf and gaps.
#include <gtest/gtest.h>

#include "io/environment.h"
#include "transfer/rebuild_state.h"

namespace tidemark {
namespace {

TEST(ProgressFormat, KeepsACutLeafAndGaps) {
  const std::string saved =
      read_file(system_environment().disk, Path(TIDEMARK_GOLDEN) / "0.5.0/cut-leaf.progress");
  const RebuildState state = RebuildState::load(saved);
  const PartialTree& tree = state.partial_trees.at(0);
  EXPECT_EQ(tree.target, 7);
  EXPECT_EQ(tree.end(), std::string("scan/1") + '\0');
  EXPECT_EQ(tree.cut_leaf.value().cells.at(0).large_size, 10'000);
  EXPECT_TRUE(tree.gaps.at(0) == (KeyRange{"a", "b"}));
  EXPECT_EQ(state.save(), saved);
}

}  // namespace
}  // namespace tidemark

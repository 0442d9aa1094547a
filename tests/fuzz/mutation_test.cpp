// Keeps the fuzz targets working, with no need for libFuzzer.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "fuzz/targets/target.h"
#include "support/seeded_random.h"

namespace tidemark::fuzz {
namespace {

using Parser = testing::TestWithParam<std::string>;

TEST_P(Parser, TakesItsSamplesAndSurvivesChangesToThem) {
  spdlog::set_level(spdlog::level::off);
  const Target target = all_targets().at(GetParam());
  const Samples samples = target.samples();
  for (const std::string& sample : samples) EXPECT_NO_THROW(target.parse(sample));
  SeededRandom random(1);
  for (int round = 0; round < 200; ++round) {
    std::string input = random.pick(samples);
    const size_t at = random.skewed(0, input.size() - 1);
    if (round % 8 == 0) {
      input.resize(at);
    } else {
      input[at] = static_cast<char>(random.bits());
    }
    target.run(input);
  }
}

std::vector<std::string> names() {
  const Targets targets = all_targets();
  const auto keys = std::views::keys(targets);
  return {keys.begin(), keys.end()};
}

INSTANTIATE_TEST_SUITE_P(Fuzz, Parser, testing::ValuesIn(names()),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace tidemark::fuzz

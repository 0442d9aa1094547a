// Chunks that are packed in columns, and the records that go into them.
#include <ranges>

#include "base/attempt.h"
#include "fuzz/targets/target.h"
#include "support/mixed_records.h"
#include "transfer/pack/columns/chunk.h"

namespace tidemark::fuzz {
namespace {

constexpr char kSeparator = '\x1e';

std::string in_columns(Bytes raw) {
  return columns::pack_chunk(ChunkParts::split(raw), Effort::kFast).value();
}

// Enough keys to be cut at their words.
std::string index_chunk() {
  workload::SplitMix random{1};
  const auto word = [&](uint64_t among) {
    return fmt::format("{:x}Z", workload::SplitMix{random.below(among)}.next() >> 40);
  };
  std::vector<std::string> keys(1400);
  for (std::string& key : keys) key = fmt::format("index/{}/{}/{}", word(30), word(40), random.below(10));
  std::ranges::sort(keys);
  return chunk_of(keys.size(), [&](uint64_t row) { return std::pair(keys[row], std::string()); });
}

Samples packed_chunks() {
  return {in_columns(mixed_chunk(3)), in_columns(mixed_chunk(60)), in_columns(index_chunk())};
}

Samples records() {
  Samples samples(6);
  for (uint64_t row = 0; row < 4 * samples.size(); ++row)
    samples[row / 4] += mixed_key(row / 4, row) + kSeparator + mixed_value(row / 4, row) + kSeparator;
  return samples;
}

// Each text comes many times with other digits and last letters, since it takes many rows to make a pattern
// or a guess.
void pack_records(Bytes input) {
  std::vector<std::string> texts;
  for (const auto text : input.substr(0, 4096) | std::views::split(kSeparator))
    texts.emplace_back(text.begin(), text.end());
  const size_t pairs = texts.size() / 2;
  if (pairs == 0) return;
  const auto varied = [](std::string text, uint64_t round) {
    for (workload::SplitMix random{round - round / 8}; char& byte : text) {
      if (byte >= 'x' && byte <= 'z') byte = static_cast<char>('g' + random.below(20));
      if (round > 0 && byte >= '0' && byte <= '9' && random.below(4) == 0)
        byte = static_cast<char>('0' + random.below(10));
    }
    return text;
  };
  const std::string raw = chunk_of(pairs + 120, [&](uint64_t row) {
    return std::pair(varied(texts[row % pairs * 2], row / pairs),
                     varied(texts[row % pairs * 2 + 1], row / pairs));
  });
  const auto unpacked = attempt([&] { return unpack(in_columns(raw)); });
  TIDEMARK_CHECK(unpacked && *unpacked == raw);
}

}  // namespace

Targets column_targets() {
  return {
      {"columns_packed", {packed_chunks, unpack}},
      {"columns_records", {records, pack_records}},
  };
}

}  // namespace tidemark::fuzz

#include <gtest/gtest.h>

#include <fstream>
#include <random>
#include <set>
#include <sstream>

#include "base/attempt.h"
#include "support/mixed_records.h"
#include "transfer/pack/columns/bins.h"
#include "transfer/pack/columns/chunk.h"
#include "transfer/pack/fresh_bytes.h"

namespace tidemark {
namespace {

using workload::SplitMix;

// Even if the chunk is short.
std::string in_columns(Bytes raw) {
  std::string packed = columns::pack_chunk(ChunkParts::split(raw), Effort::kNormal).value();
  EXPECT_TRUE(unpack(packed) == raw);
  return packed;
}

// For each of 4,000 values under numbered keys.
double bits_for(const std::function<std::string(uint64_t row, SplitMix& random)>& make) {
  constexpr size_t kRows = 4000;
  SplitMix random{1};
  const std::string raw = chunk_of(
      kRows, [&](uint64_t row) { return std::pair(fmt::format("k/{:06}", row), make(row, random)); });
  return 8.0 * static_cast<double>(in_columns(raw).size()) / kRows;
}

size_t binned_bytes(const std::vector<uint64_t>& numbers) {
  columns::Writer out;
  put_binned(out, numbers);
  std::string bytes;
  out.finish(bytes);
  const std::string followed = bytes + std::string(8, '\0');
  ByteReader rest(followed);
  columns::Reader in(rest);
  std::vector<uint64_t> read(numbers.size());
  read_binned(in, read);
  EXPECT_EQ(read, numbers);
  return bytes.size();
}

TEST(Bins, AnyNumbersSurvive) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 3000 && !HasFailure(); ++round) {
    std::vector<uint64_t> numbers(random() % (round % 50 == 0 ? 20'000 : 200));
    const uint64_t offset = std::array<uint64_t, 4>{0, 1ULL << 63, ~0ULL - 5, random()}[random() % 4];
    const uint64_t step = random() % 2 == 0 ? 1 : random() >> random() % 64;
    const unsigned narrowing = random() % 64;
    for (uint64_t& number : numbers)
      number = offset + step * (random() >> (random() % 8 == 0 ? random() % 64 : narrowing));
    binned_bytes(numbers);
  }
}

TEST(Bins, CostLittleMoreThanTheEntropy) {
  std::mt19937_64 random(2);
  for (const uint64_t range : {3ULL, 200'000ULL, 3ULL << 46}) {
    std::vector<uint64_t> numbers(8000);
    for (uint64_t& number : numbers) number = 77 + 25 * (random() % range);
    EXPECT_LT(binned_bytes(numbers), 1000 * std::log2(range) + 100) << range;
  }
}

TEST(Columns, AnOptionalFieldCostsOnlyItsPresence) {
  const double bits = bits_for([](uint64_t, SplitMix& random) {
    std::string value = R"({"id":1)";
    for (char name = 'a'; name < 'm'; ++name) {
      if (random.below(2) == 0) value += fmt::format(R"(,"{}":{})", name, name * 1000 + random.below(256));
    }
    return value + "}";
  });
  EXPECT_LT(bits, 12 * (1 + 4) * 1.05);
}

TEST(Columns, AFieldKeepsItsColumnInAnyOrderAndSpacing) {
  const double bits = bits_for([](uint64_t row, SplitMix& random) {
    const uint64_t kg = random.below(256);
    return random.below(2) == 0 ? fmt::format(R"({{"n":{},"kg":{}}})", 3 * row, kg)
                                : fmt::format(R"({{"kg": {}, "n": {}}})", kg, 3 * row);
  });
  EXPECT_LT(bits, 1 + 8 + 0.7);
}

TEST(Columns, ATimeInTextIsOneNumber) {
  const double bits = bits_for([](uint64_t row, SplitMix& random) {
    const uint64_t ms = 7'000 * row + random.below(64);
    return fmt::format("at=2031-12-31T{:02}:{:02}:{:02}.{:03}Z ok", ms / 3'600'000, ms / 60'000 % 60,
                       ms / 1000 % 60, ms % 1000);
  });
  EXPECT_LT(bits, 6 + 1.5);
}

TEST(Columns, AFieldThatFollowsFromAnotherIsSentOnce) {
  const double bits = bits_for([](uint64_t, SplitMix& random) {
    const uint64_t customer = random.below(64);
    return fmt::format("{},{},{}", customer, random.below(16), SplitMix{customer}.next() >> 32);
  });
  EXPECT_LT(bits, 6 + 4 + 2);
}

TEST(Columns, AFieldWithPartsOfItsOwnIsCutFurther) {
  const auto word = [](SplitMix& random) {
    return std::string{static_cast<char>('k' + random.below(16)), 'q'};
  };
  const auto four = [&](SplitMix& random) {
    return std::array{word(random), word(random), word(random), word(random)};
  };
  const double in_url = bits_for([&](uint64_t, SplitMix& random) {
    const auto [host, folder, page, query] = four(random);
    return fmt::format(R"({{"url":"https://{}.example/{}/{}?{}"}})", host, folder, page, query);
  });
  EXPECT_LT(in_url, 16 + 2);
  const double in_log = bits_for([&](uint64_t, SplitMix& random) {
    const auto [user, did, to, by] = four(random);
    return fmt::format("{} {} {} {} port {}", user, did, to, by, random.below(256));
  });
  EXPECT_LT(in_log, 24 + 2);
}

TEST(Columns, SortedPathsLeaveOutWhatTheyShare) {
  const double bits = bits_for([](uint64_t row, SplitMix&) {
    std::string path;
    for (const uint64_t part : {row / 1000, row / 100, row})
      path += fmt::format("/{:x}x", SplitMix{part}.next() >> (part == row ? 56 : 0));
    return path;
  });
  EXPECT_LT(bits, 20);
}

TEST(Columns, AnIndexsKeysAreCutAtTheirWords) {
  SplitMix random{3};
  const auto word = [&](uint64_t among) {
    return fmt::format("{:x}z", SplitMix{random.below(among)}.next() >> 30);
  };
  // With thirteen numbers, the last part has more than the room that its heads leave.
  for (const unsigned numbers : {1, 13}) {
    std::set<std::string> keys{"index", "index/a", "index/b/"};
    while (keys.size() < 8000) {
      std::string key = fmt::format("index/{}/{}/", word(100), word(500));
      for (unsigned i = 0; i < numbers; ++i) key += fmt::format("-{}", 1024 + random.below(1024));
      keys.insert(key);
    }
    auto next = keys.begin();
    const std::string raw =
        chunk_of(keys.size(), [&](uint64_t) { return std::pair(*next++, std::string()); });
    EXPECT_LT(in_columns(raw).size(), pack(raw).size() * (numbers == 1 ? 1 : 2)) << numbers;
  }
}

TEST(Columns, BinaryRecordsHaveFieldsToo) {
  const double message = bits_for([](uint64_t row, SplitMix& random) {
    std::string value = "\x08";
    put_varint(value, 1'900'000'000'000 + 1000 * row + random.below(256));
    if (random.below(2) == 0) put_sized(value += '\x12', "left at the gate");
    return value;
  });
  EXPECT_LT(message, 8 + 1 + 1.5);
  const double words = bits_for([](uint64_t row, SplitMix& random) {
    return std::string(bytes_of(std::array{1001 * row, 70'000 + random.below(1024)}));
  });
  EXPECT_LT(words, 10 + 1);
}

TEST(Columns, WholeValuesThatRepeatCostLittleMoreThanInTables) {
  SplitMix random{4};
  const std::string raw = chunk_of(5000, [&](uint64_t row) {
    SplitMix customer{random.below(1000)};
    std::string value;
    for (int field = 0; field < 12; ++field) value += fmt::format("{},", customer.below(100'000'000));
    return std::pair(std::to_string(row), value);
  });
  EXPECT_LT(in_columns(raw).size(), pack(raw).size() * 102 / 100);
}

// Pieces of every syntax, and numbers and times that are nearly right.
std::string hostile_text(SplitMix& random, uint64_t most_pieces) {
  static const std::vector<std::string> kPieces{"\"",
                                                "\":",
                                                "\\",
                                                "\\\"",
                                                "{",
                                                "}",
                                                "[",
                                                "]",
                                                ",",
                                                " ",
                                                "=",
                                                "==",
                                                ": ",
                                                "\n",
                                                "\r\n",
                                                "\t",
                                                "a",
                                                "Name",
                                                "é",
                                                "-",
                                                ".",
                                                "/",
                                                "0",
                                                "00",
                                                "007",
                                                "42",
                                                "999999999999999999",
                                                "18446744073709551616",
                                                "dead",
                                                "BEEF",
                                                "00ff00ff00ff00ff0",
                                                "2031-02-28",
                                                "2031-02-30",
                                                "0000-01-01",
                                                "9999-12-31",
                                                "T23:59:59",
                                                " 23:59:60",
                                                ".000",
                                                ".1234567",
                                                "Z",
                                                "\x08",
                                                "\x12\x02",
                                                "\x0d",
                                                "\x80",
                                                std::string("\x80\0", 2),
                                                std::string(9, '\xff') + '\x01',
                                                std::string(1, '\0'),
                                                "\xfd",
                                                "\xfd "};
  std::string text;
  for (uint64_t left = random.below(most_pieces + 1); left > 0; --left)
    text += kPieces[random.below(kPieces.size())];
  return text;
}

TEST(Columns, HostileValuesSurvive) {
  SplitMix random{5};
  for (int round = 0; round < 600 && !HasFailure(); ++round) {
    // Most rows are like a few models, so that they make columns and patterns.
    std::array<std::string, 6> models;
    for (std::string& model : models) model = hostile_text(random, 1 + round % 30);
    const auto varied = [&](std::string text) {
      for (char& byte : text) {
        if (byte >= 'a' && byte <= 'z' && round % 2 == 0) byte = static_cast<char>('a' + random.below(26));
        if (byte >= '0' && byte <= '9' && random.below(4) == 0)
          byte = static_cast<char>('0' + random.below(10));
      }
      return random.below(8) == 0 ? text.insert(random.below(text.size() + 1), hostile_text(random, 2))
                                  : text;
    };
    in_columns(chunk_of(random.below(500), [&](uint64_t) {
      std::string key = varied(models[random.below(2)]);
      return std::pair(key, varied(models[2 + random.below(4)]));
    }));
  }
}

// It takes hundreds of rows before keys are cut at their words, or a column is judged early.
TEST(Columns, LongRunsOfHostileKeysSurvive) {
  SplitMix random{10};
  for (int round = 0; round < 100 && !HasFailure(); ++round) {
    std::vector<std::vector<std::string>> words(1 + random.below(7));
    for (std::vector<std::string>& place : words) {
      const char mark = "/:|#"[random.below(4)];
      const bool hostile = random.below(3) == 0;
      place.resize(1 + (random.below(400) >> random.below(6)));
      for (std::string& word : place)
        word = (hostile ? hostile_text(random, 3) : fmt::format("{:x}Z", random.next() >> 40)) + mark;
    }
    const std::string model = hostile_text(random, 1 + round % 30);
    const uint64_t numbers = random.below(16) >> random.below(3);
    std::vector<std::string> keys(512 + random.below(3000));
    for (std::string& key : keys) {
      for (const auto& place : words) key += place[random.below(place.size())];
      for (uint64_t i = 0; i < numbers; ++i) key += fmt::format("-{}", random.below(2000));
      if (random.below(30) == 0) key.resize(random.below(key.size() + 1));
    }
    if (round % 4 != 0) std::ranges::sort(keys);
    in_columns(chunk_of(keys.size(), [&](uint64_t row) {
      const bool changes = row > keys.size() / 8 && round % 3 == 0;
      return std::pair(keys[row],
                       changes ? keys[random.below(row)] : model + words[0][row % words[0].size()]);
    }));
  }
}

TEST(Columns, MoreNamesAndKeysThanItCanTellApartSurvive) {
  const auto word = [](uint64_t number) {
    return std::string{static_cast<char>('a' + number % 26), static_cast<char>('a' + number / 26 % 26)};
  };
  in_columns(chunk_of(9000, [&](uint64_t row) {
    return std::pair(word(row / 100) + std::string(1 + row / 100, '/'),
                     fmt::format(R"({{"u{}":{},"v{}":[1,2]}})", row, row % 7, row % 5000));
  }));
}

TEST(Columns, AChunkWithTooManyFieldsGoesAnotherWay) {
  SplitMix random{6};
  const std::string raw = chunk_of(800, [&](uint64_t row) {
    std::string value;
    while (value.size() < 8000) value += fmt::format("{},", random.below(10));
    return std::pair(std::to_string(row), value);
  });
  EXPECT_TRUE(unpack(pack(raw, Effort::kFast, Packing::kColumns)) == raw);
}

TEST(Columns, AreUsedOnlyWhenAskedForAndWorthIt) {
  const auto uses_columns = [](uint64_t rows, auto... how) {
    const std::string raw = mixed_chunk(rows);
    const std::string packed = pack(raw, how...);
    EXPECT_TRUE(unpack(packed) == raw);
    return packed.front() != raw.front();
  };
  EXPECT_FALSE(uses_columns(1000));
  EXPECT_TRUE(uses_columns(1000, Effort::kNormal, Packing::kColumns));
  EXPECT_FALSE(uses_columns(100, Effort::kNormal, Packing::kColumns));
  EXPECT_TRUE(uses_columns(100, Effort::kBest, Packing::kColumns));
  EXPECT_FALSE(uses_columns(1, Effort::kBest, Packing::kColumns));
}

// A follower's leftover of one chunk can then stand for part of another.
TEST(Columns, ALongTextPacksToTheSameBytesBesideAnyRecords) {
  std::string text;
  for (SplitMix random{9}; text.size() < 1'500'000;)
    text += fmt::format("{:x} ", SplitMix{random.below(9000)}.next() >> 40);
  const auto beside = [&](uint64_t rows) {
    return in_columns(chunk_of(rows + 1, [&](uint64_t row) {
      return std::pair(mixed_key(5, row), row == rows ? text : text.substr(70 * row, 500));
    }));
  };
  const std::string alone = beside(0);
  ASSERT_GT(alone.size(), 100'000U);
  EXPECT_NE(beside(50).find(alone.substr(200, alone.size() - 300)), std::string::npos);
}

TEST(Columns, GarbageIsRefusedOrDecodesWithinTheLimit) {
  SplitMix random{7};
  const std::string packed = in_columns(mixed_chunk(60));
  unsigned refused = 0;
  for (int round = 0; round < 5000; ++round) {
    std::string bad = packed;
    bad[random.below(bad.size())] = static_cast<char>(random.next());
    if (round % 10 == 0) bad.resize(random.below(bad.size()));
    const auto raw = attempt([&] { return unpack(bad); });
    refused += raw ? 0 : 1;
    EXPECT_LE(raw.value_or("").size(), kMaxChunkBytes);
  }
  EXPECT_GT(refused, 1000U);
}

TEST(Columns, TheGoldenChunkUnpacks) {
  std::ostringstream packed;
  packed << std::ifstream(TIDEMARK_GOLDEN "/0.6.0-columns/chunk").rdbuf();
  ASSERT_EQ(packed.str().at(0), kBodyFormat + kPackedInColumns);
  EXPECT_TRUE(unpack(packed.str()) == mixed_chunk(300));
}

TEST(FreshBytes, AnySurvive) {
  SplitMix random{8};
  std::vector<std::pair<std::string, uint64_t>> pieces;
  FreshWriter writer;
  for (int i = 0; i < 20'000; ++i) {
    const std::string fresh = hostile_text(random, 1 + i % 6);
    pieces.emplace_back(fresh, writer.add(fresh, i % 2 == 0));
  }
  columns::Writer out;
  PackedWriter text;
  writer.put(out, text);
  std::string packed;
  out.finish(packed);
  text.finish(packed, 1);

  ByteReader rest(packed);
  columns::Reader in(rest);
  PackedReader text_in(rest, kMaxChunkBytes);
  FreshReader reader(in, text_in);
  for (size_t i = 0; i < pieces.size(); ++i) {
    std::string fresh;
    reader.append(pieces[i].second, i % 2 == 0, fresh);
    ASSERT_EQ(fresh, pieces[i].first);
  }
}

}  // namespace
}  // namespace tidemark

#include <gtest/gtest.h>
#include <zstd.h>

#include <fstream>
#include <random>

#include "base/byte_patch.h"
#include "support/mixed_records.h"
#include "transfer/pack/digits.h"
#include "transfer/pack/series.h"

namespace tidemark {
namespace {

size_t zstd_size(Bytes raw) {
  std::string out(ZSTD_compressBound(raw.size()), '\0');
  return ZSTD_compress(out.data(), out.size(), raw.data(), raw.size(), 3);
}

size_t round_trip(const Numbers& series, RelatedSeries related = {}) {
  RangeEncoder out;
  put_series(out, series, related);
  const std::string bytes = out.finish();
  RangeDecoder in(bytes);
  EXPECT_EQ(read_series(in, series.size(), related), series);
  return bytes.size();
}

std::string noise(size_t bytes, uint64_t seed) {
  std::string made(bytes, '\0');
  std::ranges::generate(made,
                        [random = std::mt19937_64(seed)]() mutable { return static_cast<char>(random()); });
  return made;
}

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
size_t peak_kib() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "VmHWM:") continue;
  status >> word;
  return std::stoul(word);
}

TEST(Pack, ALargeValueTakesUnderSixTimesItsSizeAtTheBestEffort) {
  constexpr size_t kValueBytes = 8 << 20;
  const std::string raw = chunk_of(1, [](uint64_t) { return std::pair("key", noise(kValueBytes, 1)); });
  for (const Packing packing : {Packing::kTables, Packing::kColumns}) {
    std::ofstream("/proc/self/clear_refs") << "5";  // forgets the peak so far
    const size_t before = peak_kib();
    const std::string packed = pack(raw, Effort::kBest, packing);
    EXPECT_LT((peak_kib() - before) << 10, 6 * kValueBytes);
    EXPECT_EQ(unpack(packed), raw);
  }
}
#endif

TEST(Pack, APatchThatFailsTakesNoCopyOfTheValue) {
  constexpr size_t kValueBytes = 1 << 20;
  std::string patch;
  EXPECT_FALSE(make_byte_patch(noise(kValueBytes, 1), noise(kValueBytes, 2), kValueBytes / 2, patch));
  EXPECT_LE(patch.capacity(), kValueBytes / 2);
}

TEST(Digits, AreThoseOfFormat) {
  std::mt19937_64 random(1);
  for (uint64_t round = 0; round < 300'000; ++round) {
    const uint64_t number =
        round < 20'000 ? round * (round % 2 == 0 ? 1 : 10'000) : random() >> random() % 64;
    const size_t least = 1 + random() % 20;
    const auto written = [&](Radix radix) {
      std::array<char, 32> text{};
      return std::string(text.data(), write_number(text.data(), number, radix, least));
    };
    ASSERT_EQ(written(Radix::kDecimal), fmt::format("{:0{}}", number, least));
    ASSERT_EQ(written(Radix::kLowerHex), fmt::format("{:0{}x}", number, least));
    ASSERT_EQ(written(Radix::kUpperHex), fmt::format("{:0{}X}", number, least));
  }
}

TEST(SharedTotal, DividesExactly) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 300'000; ++round) {
    const uint64_t total = 1 + (random() >> (40 + random() % 24));
    const uint64_t range =
        round % 3 == 0 ? ~uint64_t{0} - random() % 3 : random() / total * total - random() % 2;
    ASSERT_EQ(range / SharedTotal(total), range / total);
  }
}

TEST(Series, AnyNumbersSurvive) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 3000 && !HasFailure(); ++round) {
    Numbers other(random() % 200);
    Numbers series(other.size());
    const uint64_t offset = std::array<uint64_t, 4>{0, 1ULL << 63, ~0ULL - 5, random()}[random() % 4];
    const uint64_t step = random() % 2 == 0 ? 1 : random() >> random() % 64;
    const unsigned narrowing = random() % 64;
    const uint64_t slope = random() % 3;
    for (size_t i = 0; i < series.size(); ++i) {
      other[i] = random() >> narrowing / 2;
      series[i] =
          offset + slope * other[i] + step * (random() >> (random() % 8 == 0 ? random() % 64 : narrowing));
    }
    round_trip(series, std::array<const Numbers*, 1>{&other});
  }
}

TEST(Series, CostsLittleMoreThanItsEntropy) {
  std::mt19937_64 random(1);
  Numbers versions(8000);
  Numbers times(versions.size());
  Numbers prices(versions.size());
  Numbers ids(versions.size());
  for (size_t i = 0; i < versions.size(); ++i) {
    versions[i] = random() % (1 << 24);
    times[i] = 1'700'000'000'000 + versions[i] / 7;
    prices[i] = 5000 + 25 * (random() % 256);
    ids[i] = i == 0 ? 0 : ids[i - 1] + random() % 16;
  }
  EXPECT_LT(round_trip(times, std::array<const Numbers*, 1>{&versions}), 8000 * 2 / 8);
  EXPECT_LT(round_trip(prices), 8000 + 100);
  EXPECT_LT(round_trip(ids), 4000 + 100);
}

// Fields that come close to being numbers, in shapes that recur often enough to form tables.
std::string awkward_field(std::mt19937_64& random, uint64_t kind) {
  const uint64_t number = random() >> random() % 64;
  switch (random() % 16 == 0 ? random() % 8 : kind) {
    case 0:
      return std::to_string(number);
    case 1:
      return fmt::format("{:0{}}", number % 2000, 1 + random() % 24);
    case 2:
      return fmt::format("{:016x}", number);
    case 3:
      return fmt::format("{:X}", number);
    case 4:
      return fmt::format("-{}", number % 3);
    case 5:
      return fmt::format("{}{:04}", std::array{"AB", "ab", "é", "~"}[random() % 4], number % 100'000);
    case 6:
      return std::array{"0", "00", "18446744073709551615", "99999999999999999999", "true", "-"}[random() % 6];
    default:
      return std::string(1 + random() % 3, static_cast<char>(random()));
  }
}

TEST(Pack, AnyRecordsSurviveAtEveryEffort) {
  std::mt19937_64 random(2);
  for (int round = 0; round < 300 && !HasFailure(); ++round) {
    const std::array kinds{random() % 8, random() % 8, random() % 8, random() % 8};
    const std::string raw = chunk_of(random() % 300, [&](uint64_t) {
      const auto field = [&](size_t i) { return awkward_field(random, kinds[i]); };
      return std::pair(random() % 9 == 0 ? "" : "k/" + field(0),
                       random() % 9 == 0 ? "" : fmt::format("[{},{}:{}]", field(1), field(2), field(3)));
    });
    for (const Effort effort : {Effort::kFast, Effort::kNormal, Effort::kBest}) {
      EXPECT_TRUE(unpack(pack(raw, effort)) == raw) << round;
    }
  }
}

TEST(Pack, ManyShapesAndManyFieldsSurvive) {
  const std::string raw = chunk_of(700 * 13, [](uint64_t row) {
    std::string value;
    for (uint64_t field = 0; field < row % 700; field += 1)
      value += field % 50 == 0 ? fmt::format("{},", row) : "a,";
    return std::pair(std::to_string(row), value);
  });
  EXPECT_TRUE(unpack(pack(raw)) == raw);
}

TEST(Pack, ColumnsBeatZstdOnTabularText) {
  std::mt19937_64 random(3);
  const std::string raw = chunk_of(5000, [&](uint64_t row) {
    return std::pair(fmt::format("order:{}", 100'000 + 3 * row),
                     fmt::format("2031-{:02}-{:02};{:08x}-{:04x};{}.{:02};{}", 1 + random() % 12,
                                 1 + random() % 28, random() >> 32, random() >> 48, random() % 900,
                                 random() % 100, std::array{"paid", "sent back", "open"}[random() % 3]));
  });
  EXPECT_LT(pack(raw).size(), zstd_size(raw) * 6 / 10);
}

TEST(Pack, FieldsThatRepeatTogetherCostNoMoreThanWithZstd) {
  std::mt19937_64 random(4);
  const std::string raw = chunk_of(5000, [&](uint64_t row) {
    std::mt19937_64 customer(random() % 100);
    std::string value;
    for (int field = 0; field < 12; ++field) value += fmt::format("{},", customer() % 100'000'000);
    return std::pair(std::to_string(row), value);
  });
  EXPECT_LT(pack(raw).size(), zstd_size(raw));
}

TEST(Pack, GarbageIsRefusedOrDecodesWithinTheLimit) {
  std::mt19937_64 random(5);
  const std::string packed = pack(chunk_of(200, [&](uint64_t row) {
    return std::pair(fmt::format("k/{}", row),
                     fmt::format("{},{},{}", awkward_field(random, 5), random() % 99, row));
  }));
  unsigned refused = 0;
  for (int round = 0; round < 5000; ++round) {
    std::string bad = packed;
    bad[random() % bad.size()] = static_cast<char>(random());
    try {
      EXPECT_LE(unpack(bad).size(), kMaxChunkBytes);
    } catch (const Error&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 1000U);
}

TEST(Pack, NamesAnUnknownFormat) {
  std::string packed = pack(chunk_of(0, {}));
  packed[0] = 99;
  try {
    unpack(packed);
    FAIL();
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), Code::kInvalid);
  }
}

}  // namespace
}  // namespace tidemark

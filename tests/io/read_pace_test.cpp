#include "io/read_pace.h"

#include <gtest/gtest.h>

#include <deque>

namespace tidemark {
namespace {

using namespace std::chrono_literals;

// Serves reads at once until the allowance of a tenth of a second is spent, as Linux's io.max does.
struct RationedDisk {
  static constexpr Duration kSlice = 100ms;
  uint64_t operations_per_slice = 0;
  uint64_t bytes_per_slice = 0;
  Duration least_wait{};
  Instant slice{};
  uint64_t operations = 0;
  uint64_t bytes = 0;

  // Returns when it is done.
  Instant read(uint64_t size, Instant now) {
    while (now >= slice + kSlice || operations == operations_per_slice || bytes + size > bytes_per_slice) {
      slice += kSlice;
      operations = bytes = 0;
    }
    ++operations;
    bytes += size;
    return std::max(now, slice) + least_wait;
  }
};

struct Outcome {
  double patient_reads_per_second = 0;
  Duration client_p99{};
};

// A job that keeps 200 reads under way, beside a client that reads every 10 ms.
Outcome run(RationedDisk& disk, ReadPace& pace, uint64_t read_bytes, Instant start = {}) {
  constexpr Duration kLength = 30s;
  std::deque<Instant> under_way;
  std::vector<Duration> waits;
  uint64_t reads = 0;
  uint64_t quick_reads = 0;
  Instant asked = start;
  Instant answered = start;
  for (Instant now = start; now < start + kLength; now += 100us) {
    while (!under_way.empty() && under_way.front() <= now) under_way.pop_front();
    for (; under_way.size() < 200 && pace.next_turn() <= now; ++reads) {
      under_way.push_back(disk.read(read_bytes, now));
      pace.note_read(read_bytes, now);
    }
    if (now == answered + 10ms) answered = disk.read(4096, asked = now);
    if (now != answered) continue;
    if (waits.emplace_back(answered - asked) < ReadPace::kLongWait) {
      ++quick_reads;
    } else {
      pace.note_wait(waits.back(), now, std::exchange(quick_reads, 0));
    }
  }
  std::ranges::sort(waits);
  return {static_cast<double>(reads) / (kLength / 1s), waits[waits.size() * 99 / 100]};
}

TEST(ReadPace, StaysJustUnderALimitOnOperations) {
  RationedDisk disk{300, 1 << 30};
  ReadPace pace;
  const Outcome outcome = run(disk, pace, 4096);
  EXPECT_LT(outcome.client_p99, 20ms);
  EXPECT_GT(outcome.patient_reads_per_second, 2700);
}

TEST(ReadPace, StaysJustUnderALimitOnBytes) {
  RationedDisk disk{100'000, 50 << 20};
  ReadPace pace;
  const Outcome outcome = run(disk, pace, 128 << 10);
  EXPECT_LT(outcome.client_p99, 20ms);
  EXPECT_GT(outcome.patient_reads_per_second, 3700);
}

TEST(ReadPace, RisesWhenTheDiskBecomesQuicker) {
  RationedDisk disk{300, 1 << 30};
  ReadPace pace;
  run(disk, pace, 4096);
  disk.operations_per_slice = 3000;
  EXPECT_GT(run(disk, pace, 4096, Instant(30s)).patient_reads_per_second, 24'000);
}

TEST(ReadPace, CostsLittleWhereEveryReadIsSlow) {
  RationedDisk disk{300, 1 << 30, 20ms};
  ReadPace pace;
  EXPECT_GT(run(disk, pace, 4096).patient_reads_per_second, 2600);
}

// A body's first part is mostly cached, or waits for the link.
TEST(ReadPace, ASlowStartIsNotTakenForWhatTheDiskCanDo) {
  RationedDisk disk{300, 1 << 30, 10ms};
  ReadPace pace;
  Instant now;
  for (int i = 0; i < 20; ++i) pace.note_read(4096, now += 50ms);
  pace.note_wait(10ms, now);
  EXPECT_GT(run(disk, pace, 4096, now).patient_reads_per_second, 1500);
}

// As when a body's last walk begins with pages that are cached.
TEST(ReadPace, AJamDuringALullIsNotTakenForWhatTheDiskCanDo) {
  ReadPace pace;
  Instant now(1h);
  for (int i = 0; i < 5000; ++i) pace.note_read(4096, now += 500us);
  while (!pace.limits()) {
    pace.note_read(4096, now += 20ms);
    pace.note_wait(10ms, now += 10ms);
  }
  const Instant limited = now;
  for (int i = 0; i < 1000; ++i) pace.note_read(4096, now = std::max(now, pace.next_turn()));
  EXPECT_LT(now - limited, 1s);
}

TEST(ReadPace, AJamLeavesAFifthOfTheDiskToThoseWhomItHeldUp) {
  ReadPace pace;
  Instant now(1h);
  while (!pace.limits()) {
    for (int i = 0; i < 100; ++i) pace.note_read(4096, now += 1ms);
    pace.note_wait(90ms, now);
  }
  const Instant limited = now = pace.next_turn();
  for (int i = 0; i < 400; ++i) pace.note_read(4096, now = std::max(now, pace.next_turn()));
  EXPECT_GT(now - limited, 490ms);
  EXPECT_LT(now - limited, 530ms);
}

TEST(ReadPace, TheOddWaitAmongManyReadsIsNoJam) {
  const auto limits_after = [](uint64_t quick_reads_per_wait) {
    ReadPace pace;
    bool limited = false;
    for (Instant now(1h); now < Instant(1h + 5s); now += 50ms) {
      pace.note_read(4096, now);
      pace.note_wait(10ms, now, quick_reads_per_wait);
      limited |= pace.limits();
    }
    return limited;
  };
  EXPECT_FALSE(limits_after(200));
  EXPECT_TRUE(limits_after(20));
}

TEST(ReadPace, SetsALimitOnlyForWaitsInARowBesideItsOwnReads) {
  ReadPace pace;
  Instant now(1h);
  const auto pass = [&](int reads_between_waits, Duration wait) {
    for (int waits = 0; waits < 6; ++waits) {
      for (int i = 0; i < reads_between_waits; ++i) pace.note_read(4096, now += 1ms);
      pace.note_wait(wait, now += wait);
    }
    return pace.limits();
  };
  EXPECT_FALSE(pass(0, 100ms));
  EXPECT_FALSE(pass(500, 50ms));
  EXPECT_FALSE(pass(100, 1ms));
  EXPECT_TRUE(pass(50, 50ms));
  pace.note_read(4096, now + 10s);
  EXPECT_FALSE(pace.limits());
}

}  // namespace
}  // namespace tidemark

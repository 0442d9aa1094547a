#include "page/slabs.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <random>
#include <set>
#include <sstream>
#include <thread>
#include <utility>

#include "base/bytes.h"

namespace tidemark {
namespace {

using Frames = std::vector<void*>;

std::string mapping_flags(const void* address) {
  const auto wanted = reinterpret_cast<uintptr_t>(address);
  std::ifstream maps("/proc/self/smaps");
  bool inside = false;
  for (std::string line; std::getline(maps, line);) {
    std::istringstream fields(line);
    uintptr_t start = 0;
    uintptr_t end = 0;
    char dash = 0;
    if (fields >> std::hex >> start >> dash >> end && dash == '-') inside = start <= wanted && wanted < end;
    if (inside && line.starts_with("VmFlags:")) return line;
  }
  return {};
}

// Frames smaller than a page of the system, astride two, and over several.
class SlabsOfFrames : public testing::TestWithParam<size_t> {
 protected:
  [[nodiscard]] static size_t per_slab() { return Slabs::kSlabBytes / GetParam(); }

  Frames take(size_t count, char fill) {
    Frames frames(count);
    slabs_.take(frames);
    for (void* frame : frames) std::memset(frame, fill, GetParam());
    return frames;
  }

  void give_back_shuffled(Frames frames) {
    std::ranges::shuffle(frames, std::mt19937(frames.size()));
    slabs_.give_back(frames);
  }

  void trim(unsigned times = Slabs::kIdleTrims + 1) {
    for (unsigned i = 0; i < times; ++i) slabs_.trim();
  }

  void keep_ready(size_t count) { slabs_.keep_ready(count); }

  std::jthread trim_meanwhile() {
    return std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) trim(1);
    });
  }

  static bool hold(const Frames& frames, char fill) {
    return std::ranges::all_of(frames, [&](void* frame) {
      return Bytes(static_cast<char*>(frame), GetParam()).find_first_not_of(fill) == Bytes::npos;
    });
  }

  static double resident_share(const Frames& frames) {
    const auto resident = [](void* frame) {
      unsigned char state = 0;
      char* page = static_cast<char*>(frame) - reinterpret_cast<uintptr_t>(frame) % getpagesize();
      EXPECT_EQ(mincore(page, 1, &state), 0);
      return (state & 1) != 0;
    };
    return static_cast<double>(std::ranges::count_if(frames, resident)) / static_cast<double>(frames.size());
  }

  // Moves every nth frame out.
  static Frames pick(Frames& frames, size_t nth) {
    Frames picked;
    for (size_t i = nth / 2; i < frames.size(); i += nth) picked.push_back(std::exchange(frames[i], nullptr));
    std::erase(frames, nullptr);
    return picked;
  }

 private:
  Slabs slabs_{GetParam()};
};

INSTANTIATE_TEST_SUITE_P(Sizes, SlabsOfFrames, testing::Values(576, 4160, 16448));

TEST_P(SlabsOfFrames, ReturnABurstThoughEverySlabHasAFrameInUse) {
  Frames burst = take(12 * per_slab(), 'b');
  const Frames survivors = pick(burst, per_slab() / 2);
  give_back_shuffled(burst);
  trim();
  EXPECT_LT(resident_share(burst), 0.1);
  EXPECT_TRUE(hold(survivors, 'b'));

  const Frames again = take(burst.size(), 'a');
  EXPECT_EQ(std::set(again.begin(), again.end()), std::set(burst.begin(), burst.end()));
  EXPECT_TRUE(hold(again, 'a'));
  EXPECT_TRUE(hold(survivors, 'b'));
}

TEST_P(SlabsOfFrames, KeepReadyWhatWillBeTakenNext) {
  const Frames in_use = take(per_slab() / 2, 'u');
  const Frames burst = take(6 * per_slab(), 'b');
  give_back_shuffled(burst);
  trim();
  for (unsigned round = 0; round < 2 * Slabs::kIdleTrims; ++round) {
    keep_ready(burst.size());
    trim(1);
  }
  EXPECT_GT(resident_share(burst), 0.95);
  EXPECT_TRUE(hold(in_use, 'u'));
  trim();
  EXPECT_LT(resident_share(burst), 0.15);
}

TEST_P(SlabsOfFrames, ReturnAPeakWhileASteadyLoadGoesOn) {
  Frames peak = take(16 * per_slab(), 'p');
  const Frames all = peak;
  Frames steady = pick(peak, 2);
  give_back_shuffled(peak);
  for (unsigned round = 0; round <= Slabs::kIdleTrims; ++round) {
    // Too little at a time for any one trim to find a slab empty by chance.
    for (int part = 0; part < 16; ++part) {
      const size_t count = steady.size() / 16;
      give_back_shuffled({steady.begin(), steady.begin() + static_cast<ptrdiff_t>(count)});
      std::ranges::copy(take(count, 's'),
                        std::shift_left(steady.begin(), steady.end(), std::ssize(steady) / 16));
    }
    trim(1);
  }
  trim(1);
  EXPECT_LT(resident_share(all), 0.6);
  EXPECT_TRUE(hold(steady, 's'));
}

TEST_P(SlabsOfFrames, KeepWhatWasLatelyNeeded) {
  for (int round = 0; round < 3; ++round) {
    const Frames burst = take(8 * per_slab(), 'b');
    give_back_shuffled(burst);
    trim(Slabs::kIdleTrims);
    EXPECT_EQ(resident_share(burst), 1);
  }
}

TEST_P(SlabsOfFrames, ReturnASlabOnceItsLastFramesComeBack) {
  Frames late = take(8 * per_slab(), 'b');
  const Frames early = pick(late, 3);
  give_back_shuffled(early);
  trim();
  EXPECT_EQ(resident_share(early), 1);

  const Frames last = pick(late, 10);
  give_back_shuffled(late);
  trim(1);
  EXPECT_TRUE(hold(last, 'b'));
  give_back_shuffled(last);
  trim(1);
  EXPECT_EQ(resident_share(last), 0);
}

TEST_P(SlabsOfFrames, ReuseTheOldestSlabFirstWithoutATrim) {
  const Frames frames = take(3 * per_slab(), 'b');
  for (const size_t index : {per_slab(), size_t{0}, 2 * per_slab()}) give_back_shuffled({frames[index]});
  EXPECT_EQ(take(3, 'a'), (Frames{frames[0], frames[per_slab()], frames[2 * per_slab()]}));
}

TEST_P(SlabsOfFrames, SpareTheFramesInUseAtEitherEndOfASlab) {
  Frames frames = take(per_slab(), 'b');
  std::ranges::sort(frames);
  give_back_shuffled({frames.begin() + 1, frames.end() - 1});
  trim();
  EXPECT_TRUE(hold({frames.front(), frames.back()}, 'b'));
}

TEST_P(SlabsOfFrames, AskForAHugePageOnlyWhileDrawnOn) {
  if (access("/sys/kernel/mm/transparent_hugepage", F_OK) != 0)
    GTEST_SKIP() << "this kernel has no huge pages";
  const Frames frames = take(6 * per_slab(), 'b');
  EXPECT_TRUE(mapping_flags(frames.back()).contains(" hg"));
  give_back_shuffled(frames);
  trim();
  EXPECT_TRUE(mapping_flags(frames.back()).contains(" nh"));
  take(frames.size(), 'a');
  EXPECT_TRUE(mapping_flags(frames.back()).contains(" hg"));
}

TEST_P(SlabsOfFrames, LoseNoFrameThatComesBackDuringATrim) {
  Frames early = take(8 * per_slab(), 'b');
  const std::set all(early.begin(), early.end());
  const Frames late = pick(early, 3);
  give_back_shuffled(early);
  {
    const std::jthread trimmer = trim_meanwhile();
    for (void* frame : late) give_back_shuffled({frame});
  }
  const Frames again = take(all.size(), 'a');
  EXPECT_EQ(std::set(again.begin(), again.end()), all);
}

TEST_P(SlabsOfFrames, NeverTakeMemoryFromAThreadThatUsesIt) {
  const std::jthread trimmer = trim_meanwhile();
  std::vector<std::jthread> users;
  for (const char fill : {'x', 'y', 'z'}) {
    users.emplace_back([&, fill] {
      for (size_t round = 0; round < 30; ++round) {
        const Frames frames = take(per_slab() * round / 5, fill);
        EXPECT_TRUE(hold(frames, fill));
        give_back_shuffled(frames);
      }
    });
  }
}

}  // namespace
}  // namespace tidemark

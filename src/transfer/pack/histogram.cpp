#include "transfer/pack/histogram.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace tidemark {
namespace {

constexpr size_t kBuckets = 512;

struct Bin {
  uint64_t low = ~uint64_t{0};
  uint64_t high = 0;
  uint64_t count = 0;
  uint64_t first_slot = 0;
};

// Each number is `least + step * n`, and it is n that is coded.
struct Scale {
  uint64_t least = 0;
  uint64_t step = 0;  // 0 if all are the same

  static Scale of(std::span<const uint64_t> numbers) {
    Scale scale{std::ranges::min(numbers, {}, [](uint64_t number) { return static_cast<int64_t>(number); })};
    for (size_t i = 0; i < numbers.size() && scale.step != 1; ++i) {
      const uint64_t distance = numbers[i] - scale.least;
      if (scale.step == 0 || distance % scale.step != 0) scale.step = std::gcd(scale.step, distance);
    }
    return scale;
  }
  [[nodiscard]] uint64_t reduce(uint64_t number) const {
    return step == 1 ? number - least : (number - least) / step;
  }
};

// Buckets are single numbers near the centre, and then four to each doubling of the distance.
size_t bucket_of(uint64_t number, uint64_t centre) {
  const uint64_t below = number < centre ? ~uint64_t{0} : 0;
  const uint64_t distance = ((number - centre) ^ below) - below;
  const unsigned dropped = std::bit_width(distance | 4) - 3;
  return kBuckets / 2 + (((4 * dropped + (distance >> dropped)) ^ below) - below);
}

uint64_t rough_median(std::span<const uint64_t> numbers, Scale scale) {
  std::array<uint64_t, 15> sample{};
  for (size_t i = 0; i < sample.size(); ++i)
    sample[i] = scale.reduce(numbers[i * numbers.size() / sample.size()]);
  std::ranges::nth_element(sample, sample.begin() + sample.size() / 2);
  return sample[sample.size() / 2];
}

double bits_for(const Bin& bin, size_t total) {
  const double width = static_cast<double>(bin.high - bin.low) + 1;
  const auto count = static_cast<double>(bin.count);
  const double description = 24 + 2 * std::bit_width(bin.high - bin.low);
  return description + count * std::log2(width * static_cast<double>(total) / count);
}

std::vector<Bin> merge_buckets(std::span<const Bin> buckets, size_t total) {
  std::vector<Bin> bins;
  for (Bin bin : buckets) {
    if (bin.count == 0) continue;
    while (!bins.empty()) {
      const Bin both{bins.back().low, bin.high, bins.back().count + bin.count};
      if (bits_for(both, total) > bits_for(bins.back(), total) + bits_for(bin, total)) break;
      bin = both;
      bins.pop_back();
    }
    bins.push_back(bin);
  }
  return bins;
}

void put_bins(RangeEncoder& out, std::span<Bin> bins, size_t total) {
  uint64_t next = 0;
  uint64_t slot = 0;
  for (Bin& bin : bins) {
    out.put_uniform(bin.count - 1, total - slot - 1);
    out.put_number(bin.low - next);
    out.put_number(bin.high - bin.low);
    bin.first_slot = slot;
    slot += bin.count;
    next = bin.high + 1;
  }
}

std::vector<Bin> read_bins(RangeDecoder& in, size_t total) {
  std::vector<Bin> bins;
  for (uint64_t next = 0, slot = 0; slot < total; slot += bins.back().count, next = bins.back().high + 1) {
    if (bins.size() == kBuckets) RangeDecoder::malformed();
    Bin& bin = bins.emplace_back(Bin{.count = in.uniform(total - slot - 1) + 1, .first_slot = slot});
    bin.low = next + in.number();
    bin.high = bin.low + in.number();
  }
  return bins;
}

}  // namespace

void put_by_histogram(RangeEncoder& out, std::span<const uint64_t> numbers) {
  if (numbers.empty()) return;
  const Scale scale = Scale::of(numbers);
  out.put_signed(static_cast<int64_t>(scale.least));
  out.put_number(scale.step);
  if (scale.step == 0) return;

  const uint64_t centre = rough_median(numbers, scale);
  std::array<Bin, kBuckets> buckets{};
  for (const uint64_t number : numbers) {
    const uint64_t reduced = scale.reduce(number);
    Bin& bucket = buckets[bucket_of(reduced, centre)];
    bucket = {std::min(bucket.low, reduced), std::max(bucket.high, reduced), bucket.count + 1};
  }
  std::vector<Bin> bins = merge_buckets(buckets, numbers.size());
  put_bins(out, bins, numbers.size());

  std::array<const Bin*, kBuckets> bin_of{};
  const Bin* holder = bins.data();
  for (size_t i = 0; i < kBuckets; ++i) {
    if (buckets[i].count != 0 && buckets[i].low > holder->high) ++holder;
    bin_of[i] = holder;
  }
  for (const uint64_t number : numbers) {
    const uint64_t reduced = scale.reduce(number);
    const Bin& bin = bins.size() == 1 ? bins[0] : *bin_of[bucket_of(reduced, centre)];
    if (bins.size() > 1) out.put_slots(bin.first_slot, bin.count, numbers.size());
    out.put_uniform(reduced - bin.low, bin.high - bin.low);
  }
}

[[gnu::flatten]] Numbers read_by_histogram(RangeDecoder& in, size_t count) {
  if (count == 0) return {};
  const Scale scale{static_cast<uint64_t>(in.signed_number()), in.number()};
  Numbers numbers(count, scale.least);
  if (scale.step == 0) return numbers;

  const std::vector<Bin> bins = read_bins(in, count);
  std::vector<uint16_t> bin_at;
  for (size_t i = 0; bins.size() > 1 && i < bins.size(); ++i) {
    bin_at.insert(bin_at.end(), bins[i].count, static_cast<uint16_t>(i));
  }
  std::vector<SharedTotal> widths;  // 1 where it is too wide for one choice
  widths.reserve(bins.size());
  for (const Bin& bin : bins)
    widths.emplace_back(bin.high - bin.low < kMaxRangeTotal ? bin.high - bin.low + 1 : 1);
  const SharedTotal total(count);
  // A copy that the numbers cannot alias stays in registers.
  RangeDecoder decoder = in;
  for (uint64_t& number : numbers) {
    const size_t index = bins.size() == 1 ? 0 : bin_at[decoder.peek_slot(total)];
    const Bin& bin = bins[index];
    if (bins.size() > 1) decoder.take_slots(bin.first_slot, bin.count);
    const uint64_t within =
        widths[index] > 1 ? decoder.one_of(widths[index]) : decoder.uniform(bin.high - bin.low);
    number += scale.step * (bin.low + within);
  }
  in = decoder;
  return numbers;
}

}  // namespace tidemark

#include "transfer/pack/columns/bins.h"

#include <cmath>
#include <numeric>

namespace tidemark::columns {
namespace {

constexpr size_t kMostBins = 256;
constexpr unsigned kMostWeightBits = 12;  // the bins' weights add up to a power of two
constexpr unsigned kMostPlaceBits = 10;   // of a place within a bin are a choice, and the others plain bits
constexpr size_t kSingleBuckets = 256;
constexpr size_t kBuckets = kSingleBuckets + 512;

// Each number is `least + step * n`, and it is n that is coded.
struct Scale {
  uint64_t least = 0;
  uint64_t step = 0;  // 0 if all are the same
  uint64_t most = 0;

  static Scale of(std::span<const uint64_t> numbers) {
    int64_t least = INT64_MAX;
    int64_t most = INT64_MIN;
    for (const uint64_t number : numbers) {
      least = std::min(least, static_cast<int64_t>(number));
      most = std::max(most, static_cast<int64_t>(number));
    }
    Scale scale{static_cast<uint64_t>(least), 0, static_cast<uint64_t>(most)};
    scale.step = scale.most - scale.least;
    for (size_t i = 0; i < numbers.size() && scale.step > 1; ++i) {
      const uint64_t distance = numbers[i] - scale.least;
      if (distance % scale.step != 0) scale.step = std::gcd(scale.step, distance);
    }
    return scale;
  }
  [[nodiscard]] uint64_t reduce(uint64_t number) const {
    return step == 1 ? number - least : (number - least) / step;
  }
};

struct Bucket {
  uint64_t low = ~uint64_t{0};
  uint64_t high = 0;
  uint64_t count = 0;
};

// Single numbers at the bottom and near the centre, and then four buckets to each doubling of the distance.
size_t bucket_of(uint64_t number, uint64_t centre) {
  const uint64_t below = number < centre ? ~uint64_t{0} : 0;
  const uint64_t distance = ((number - centre) ^ below) - below;
  const unsigned dropped = std::bit_width(distance | 4) - 3;
  const size_t far = kSingleBuckets + 256 + (((4 * dropped + (distance >> dropped)) ^ below) - below);
  const size_t single = number < kSingleBuckets ? ~size_t{0} : 0;
  return (number & single) | (far & ~single);
}

uint64_t rough_median(std::span<const uint64_t> numbers, Scale scale) {
  std::array<uint64_t, 15> sample{};
  for (size_t i = 0; i < sample.size(); ++i)
    sample[i] = scale.reduce(numbers[i * numbers.size() / sample.size()]);
  std::ranges::nth_element(sample, sample.begin() + sample.size() / 2);
  return sample[sample.size() / 2];
}

double bits_to_write(uint64_t number) {
  const unsigned width = std::bit_width(number);
  return width + 2 * std::bit_width(width);
}

std::vector<Bucket> merge_buckets(std::span<const Bucket> buckets, double bits_per_bin) {
  const auto bits_for = [&](const Bucket& bin) {
    const auto count = static_cast<double>(bin.count);
    return bits_per_bin + bits_to_write(bin.high - bin.low) +
           count * std::log2((static_cast<double>(bin.high - bin.low) + 1) / count);
  };
  std::vector<Bucket> bins;
  std::vector<double> bits;
  for (Bucket bin : buckets) {
    if (bin.count == 0) continue;
    double own = bits_for(bin);
    for (; !bins.empty(); bins.pop_back(), bits.pop_back()) {
      const Bucket both{bins.back().low, bin.high, bins.back().count + bin.count};
      const double together = bits_for(both);
      if (together > bits.back() + own + bits_to_write(bin.low - bins.back().high - 1)) break;
      bin = both;
      own = together;
    }
    bins.push_back(bin);
    bits.push_back(own);
  }
  return bins.size() <= kMostBins ? bins : merge_buckets(bins, 2 * bits_per_bin);
}

// A total that is no less than the count leaves room for every bin.
unsigned weight_bits_for(size_t count) { return std::min<unsigned>(std::bit_width(count), kMostWeightBits); }

std::vector<uint32_t> weights_of(std::span<const Bucket> bins, size_t count) {
  const uint64_t total = uint64_t{1} << weight_bits_for(count);
  std::vector<uint32_t> weights;
  uint64_t sum = 0;
  for (const Bucket& bin : bins)
    sum += weights.emplace_back(std::max<uint64_t>(1, (bin.count * total + count / 2) / count));
  for (; sum > total; --sum) --*std::ranges::max_element(weights);
  *std::ranges::max_element(weights) += total - sum;
  return weights;
}

struct Bin {
  uint64_t low = 0;
  uint64_t inverse = 0;  // of `slots`
  uint32_t first_slot = 0;
  uint32_t slots = 0;  // of each place
  unsigned plain_bits = 0;

  Bin() = default;
  Bin(uint64_t lowest, uint64_t span, uint32_t first, uint32_t all_slots)
      : low(lowest),
        first_slot(first),
        plain_bits(std::max<unsigned>(std::bit_width(span), kMostPlaceBits) - kMostPlaceBits) {
    slots = all_slots / static_cast<uint32_t>((span >> plain_bits) + 1);
    inverse = ~uint64_t{0} / slots + 1;
  }
  [[nodiscard]] Choice choice_of(uint64_t number) const {
    return {first_slot + static_cast<uint32_t>((number - low) >> plain_bits) * slots, slots};
  }
};

// Returns the bins, and leaves in `bin_of` that of each bucket.
std::vector<Bin> put_bins(Writer& out, std::span<const Bucket> buckets, size_t count,
                          std::span<uint8_t> bin_of) {
  const std::vector<Bucket> merged = merge_buckets(buckets, 12);
  const std::vector<uint32_t> weights = weights_of(merged, count);
  const unsigned shift = kSlotBits - weight_bits_for(count);
  std::vector<Bin> bins;
  bins.reserve(merged.size());
  out.put_number(merged.size() - 1);
  for (uint64_t i = 0, next = 0, first = 0; i < merged.size();
       first += weights[i], next = merged[i++].high + 1) {
    if (i + 1 < merged.size()) out.put_number(weights[i] - 1);
    out.put_number(merged[i].low - next);
    out.put_number(merged[i].high - merged[i].low);
    bins.emplace_back(merged[i].low, merged[i].high - merged[i].low, first << shift, weights[i] << shift);
  }
  for (size_t i = 0, bin = 0; i < buckets.size(); ++i) {
    if (buckets[i].count != 0 && buckets[i].low > merged[bin].high) ++bin;
    bin_of[i] = static_cast<uint8_t>(bin);
  }
  return bins;
}

// Most series have a narrow range, and then each number's choice is looked up.
void put_narrow(Writer& out, std::span<const uint64_t> numbers, Scale scale) {
  const size_t size = scale.reduce(scale.most) + 1;
  std::array<std::array<uint32_t, kSingleBuckets>, 2> counts{};  // one would make a run wait for each sum
  for (size_t i = 0; i < numbers.size(); ++i) ++counts[i % 2][scale.reduce(numbers[i])];
  std::vector<Bucket> buckets(size);
  for (size_t i = 0; i < size; ++i) buckets[i] = {i, i, counts[0][i] + counts[1][i]};
  std::array<uint8_t, kSingleBuckets> bin_of{};
  const std::vector<Bin> bins = put_bins(out, buckets, numbers.size(), bin_of);
  std::array<Choice, kSingleBuckets> choices{};
  for (size_t i = 0; i < size; ++i) choices[i] = bins[bin_of[i]].choice_of(i);
  std::ranges::transform(numbers, out.add_choices(numbers.size()),
                         [&](uint64_t number) { return choices[scale.reduce(number)]; });
}

void put_wide(Writer& out, std::span<const uint64_t> numbers, Scale scale) {
  const uint64_t centre = rough_median(numbers, scale);
  std::array<Bucket, kBuckets> buckets{};
  Choice* const choices = out.add_choices(numbers.size());
  for (size_t i = 0; i < numbers.size(); ++i) {
    const uint64_t reduced = scale.reduce(numbers[i]);
    // Its choice keeps the bucket meanwhile.
    Bucket& bucket = buckets[choices[i].first = static_cast<uint32_t>(bucket_of(reduced, centre))];
    bucket = {std::min(bucket.low, reduced), std::max(bucket.high, reduced), bucket.count + 1};
  }
  std::array<uint8_t, kBuckets> bin_of{};
  const std::vector<Bin> bins = put_bins(out, buckets, numbers.size(), bin_of);
  for (size_t i = 0; i < numbers.size(); ++i) {
    const Bin& bin = bins[bin_of[choices[i].first]];
    const uint64_t reduced = scale.reduce(numbers[i]);
    choices[i] = bin.choice_of(reduced);
    out.put_bits((reduced - bin.low) & ((uint64_t{1} << bin.plain_bits) - 1), bin.plain_bits);
  }
}

template <bool kHasPlainBits>
[[gnu::noinline]] void read_places(Reader& in, std::span<uint64_t> numbers, Scale scale, auto bin_for) {
  Reader reader = in;  // a copy that the numbers cannot alias stays in registers
  for (uint64_t& number : numbers) {
    const Bin& bin = bin_for(reader.slot());
    const uint32_t slot = reader.slot() - bin.first_slot;
    auto place = static_cast<uint64_t>(static_cast<unsigned __int128>(slot) * bin.inverse >> 64);
    reader.take_choice(bin.slots, slot - static_cast<uint32_t>(place) * bin.slots);
    if constexpr (kHasPlainBits) place = place << bin.plain_bits | reader.bits(bin.plain_bits);
    number = scale.least + scale.step * (bin.low + place);
  }
  in = reader;
}

}  // namespace

void put_binned(Writer& out, std::span<const uint64_t> numbers) {
  if (numbers.empty()) return;
  const Scale scale = Scale::of(numbers);
  out.put_signed(scale.least);
  if (numbers.size() == 1) return;
  out.put_number(scale.step);
  if (scale.step == 0) return;
  scale.reduce(scale.most) < kSingleBuckets ? put_narrow(out, numbers, scale) : put_wide(out, numbers, scale);
}

void read_binned(Reader& in, std::span<uint64_t> numbers) {
  if (numbers.empty()) return;
  const Scale scale{in.signed_number(), numbers.size() == 1 ? 0 : in.number()};
  if (scale.step == 0) return static_cast<void>(std::ranges::fill(numbers, scale.least));

  const uint32_t total = 1U << weight_bits_for(numbers.size());
  const unsigned shift = kSlotBits - weight_bits_for(numbers.size());
  std::vector<Bin> bins(in.number(std::min<size_t>(kMostBins, total) - 1) + 1);
  std::array<uint8_t, size_t{1} << kMostWeightBits> bin_at;  // NOLINT(*-member-init): filled up to the total
  unsigned any_plain_bits = 0;
  for (uint64_t i = 0, next = 0, first = 0; i < bins.size(); ++i) {
    const uint64_t most = total - first - (bins.size() - i - 1);
    const uint64_t weight = i + 1 < bins.size() ? in.number(most - 1) + 1 : most;
    const uint64_t low = next + in.number();
    const uint64_t span = in.number();
    bins[i] = Bin(low, span, first << shift, weight << shift);
    any_plain_bits |= bins[i].plain_bits;
    std::memset(&bin_at[first], static_cast<int>(i), weight);
    first += weight;
    next = low + span + 1;
  }
  const auto bin_for = [all = bins.data(), &bin_at, shift](uint32_t slot) -> const Bin& {
    return all[bin_at[slot >> shift]];
  };
  const auto only_bin = [only = bins.front()](uint32_t) -> const Bin& { return only; };
  if (any_plain_bits == 0) {
    bins.size() == 1 ? read_places<false>(in, numbers, scale, only_bin)
                     : read_places<false>(in, numbers, scale, bin_for);
  } else {
    bins.size() == 1 ? read_places<true>(in, numbers, scale, only_bin)
                     : read_places<true>(in, numbers, scale, bin_for);
  }
}

}  // namespace tidemark::columns

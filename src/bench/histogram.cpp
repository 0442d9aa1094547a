#include "bench/histogram.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace tidemark::bench {
namespace {

constexpr double kShortest = 1e-6;
constexpr double kLongest = 86'400;
constexpr double kBucketsPerE = 100;

std::string readable(double seconds) {
  return seconds < 1 ? fmt::format("{:.3g} ms", seconds * 1e3) : fmt::format("{:.2f} s", seconds);
}

}  // namespace

void Histogram::add(double seconds) {
  const double steps = std::log(std::clamp(seconds, kShortest, kLongest) / kShortest) * kBucketsPerE;
  const auto bucket = static_cast<size_t>(std::ceil(steps));
  if (bucket >= buckets_.size()) buckets_.resize(bucket + 1);
  ++buckets_[bucket];
  ++count_;
  max_ = std::max(max_, seconds);
}

void Histogram::merge(const Histogram& other) {
  buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
  for (size_t bucket = 0; bucket < other.buckets_.size(); ++bucket)
    buckets_[bucket] += other.buckets_[bucket];
  count_ += other.count_;
  max_ = std::max(max_, other.max_);
}

double Histogram::quantile(double fraction) const {
  const auto wanted = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(count_)));
  uint64_t seen = 0;
  for (size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
    seen += buckets_[bucket];
    if (seen >= wanted)
      return std::min(max_, kShortest * std::exp(static_cast<double>(bucket) / kBucketsPerE));
  }
  return 0;
}

std::string Histogram::summary() const {
  if (count_ == 0) return "no samples";
  return fmt::format("p50 {}, p99 {}, p99.9 {}, max {} ({} samples)", readable(quantile(0.5)),
                     readable(quantile(0.99)), readable(quantile(0.999)), readable(max_), count_);
}

}  // namespace tidemark::bench

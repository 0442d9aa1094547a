#include "transfer/pack/series.h"

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/give_way.h"

namespace tidemark {
namespace {

constexpr size_t kSampleSize = 64;
constexpr int kSlopeFractionBits = 32;

// As coded. Related series follow these.
enum Source : uint8_t { kNothing, kPrevious, kFirstRelated };

struct Guess {
  uint64_t source = kNothing;
  int64_t slope = 0;

  // Only integers, so that every machine guesses alike.
  [[nodiscard]] uint64_t at(size_t index, const Numbers& series, RelatedSeries related) const {
    if (source == kNothing || index == 0) return series[0];
    if (source == kPrevious) return series[index - 1];
    const Numbers& other = *related[source - kFirstRelated];
    const __int128 distance = static_cast<int64_t>(other[index] - other[0]);
    return series[0] + static_cast<uint64_t>((distance * slope) >> kSlopeFractionBits);
  }
};

class Chooser {
 public:
  Chooser(const Numbers& series, RelatedSeries related)
      : series_(series), related_(related), size_(std::min(kSampleSize, series.size() - 1)) {
    for (size_t i = 0; i < size_; ++i) rows_[i] = 1 + i * (series.size() - 1) / size_;
  }

  [[nodiscard]] Guess best() const {
    Guess best;
    // A sample is noisy, so a guess has to beat having none by a third of a bit.
    double least = bits_after(best) - 0.33;
    const auto consider = [&](const Guess& guess, double description_bits) {
      const double bits = bits_after(guess) + description_bits / static_cast<double>(series_.size());
      if (bits < least) std::tie(best, least) = std::tie(guess, bits);
    };
    if (least > 0) consider({kPrevious}, 0);
    for (size_t i = 0; i < related_.size() && least > 0; ++i) {
      if (const auto slope = slope_against(*related_[i])) consider({kFirstRelated + i, *slope}, 48);
    }
    return best;
  }

 private:
  // Roughly, for each number.
  [[nodiscard]] double bits_after(const Guess& guess) const {
    std::array<int64_t, kSampleSize> storage{};
    const std::span left(storage.data(), size_);
    for (size_t i = 0; i < size_; ++i) {
      left[i] = static_cast<int64_t>(series_[rows_[i]] - guess.at(rows_[i], series_, related_));
    }
    std::ranges::nth_element(left, left.begin() + static_cast<ptrdiff_t>(size_ / 2));
    const int64_t median = left[size_ / 2];
    uint64_t bits = 0;
    for (const int64_t number : left) {
      const uint64_t distance =
          static_cast<uint64_t>(std::max(number, median)) - static_cast<uint64_t>(std::min(number, median));
      bits += std::bit_width(distance) + (distance != 0 ? 1 : 0);
    }
    return static_cast<double>(bits) / static_cast<double>(size_);
  }

  // By least squares, if the line explains at least half of the variance.
  [[nodiscard]] std::optional<int64_t> slope_against(const Numbers& other) const {
    double sum_x = 0, sum_y = 0, sum_xx = 0, sum_xy = 0, sum_yy = 0;
    for (const size_t row : std::span(rows_.data(), size_)) {
      const auto x = static_cast<double>(static_cast<int64_t>(other[row] - other[rows_[0]]));
      const auto y = static_cast<double>(static_cast<int64_t>(series_[row] - series_[rows_[0]]));
      sum_x += x, sum_y += y, sum_xx += x * x, sum_xy += x * y, sum_yy += y * y;
    }
    const auto n = static_cast<double>(size_);
    const double xx = n * sum_xx - sum_x * sum_x;
    const double xy = n * sum_xy - sum_x * sum_y;
    const double yy = n * sum_yy - sum_y * sum_y;
    if (xx <= 0 || 2 * xy * xy <= xx * yy || std::abs(xy / xx) > 1e9) return std::nullopt;
    return std::llround(std::ldexp(xy / xx, kSlopeFractionBits));
  }

  const Numbers& series_;
  RelatedSeries related_;
  size_t size_;
  std::array<size_t, kSampleSize> rows_{};
};

}  // namespace

void put_series(RangeEncoder& out, const Numbers& series, RelatedSeries related) {
  if (series.empty()) return;
  out.put_number(series[0]);
  if (series.size() == 1) return;
  give_way();
  const Guess guess = Chooser(series, related).best();
  out.put_number(guess.source);
  if (guess.source >= kFirstRelated) out.put_signed(guess.slope);
  Numbers left(series.size() - 1);
  for (size_t i = 1; i < series.size(); ++i) left[i - 1] = series[i] - guess.at(i, series, related);
  put_by_histogram(out, left);
}

Numbers read_series(RangeDecoder& in, size_t count, RelatedSeries related) {
  if (count == 0) return {};
  Numbers series(count);
  series[0] = in.number();
  if (count == 1) return series;
  give_way();
  Guess guess{in.number(kPrevious + related.size())};
  if (guess.source >= kFirstRelated) guess.slope = in.signed_number();
  const Numbers left = read_by_histogram(in, count - 1);
  for (size_t i = 1; i < count; ++i) series[i] = left[i - 1] + guess.at(i, series, related);
  return series;
}

}  // namespace tidemark

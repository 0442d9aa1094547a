#include "transfer/pack/columns/guess_chooser.h"

#include <cmath>
#include <numeric>

#include "transfer/pack/columns/bins.h"

namespace tidemark::columns {
namespace {

constexpr size_t kMostSampled = 80;
constexpr float kLineBits = 60;  // to describe one
constexpr float kMemoBits = 80;
// From milliseconds to whole seconds, exactly.
constexpr Line kThousandth{(int64_t{1} << 62) / 1000 + 1, 62};

using Sample = std::array<uint64_t, kMostSampled>;
using SampleBits = std::array<float, kMostSampled>;

// How many of the positions are below `position`. The search begins at `guess`.
size_t count_below(std::span<const Position> positions, Position position, size_t guess) {
  size_t low = std::min(guess, positions.size());
  size_t high = low;
  for (size_t step = 1; low > 0 && positions[low - 1] >= position; step *= 4)
    high = std::exchange(low, low - std::min(low, step));
  for (size_t step = 1; high < positions.size() && positions[high] < position; step *= 4)
    low = std::exchange(high, std::min(positions.size(), high + step));
  for (size_t left = high - low; left > 0; left /= 2)
    low += positions[low + left / 2] < position ? (left + 1) / 2 : 0;
  return low;
}

struct Point {
  double x;
  double y;
};

struct Fit {
  Point mean{};
  double slope = 0;
  double variance = 0;  // that is left

  static Fit of(std::span<const Point> points) {
    double sum_x = 0, sum_y = 0, xx = 0, xy = 0, yy = 0;
    for (const auto& [x, y] : points) sum_x += x, sum_y += y, xx += x * x, xy += x * y, yy += y * y;
    const auto count = static_cast<double>(points.size());
    xx -= sum_x * sum_x / count;
    xy -= sum_x * sum_y / count;
    yy -= sum_y * sum_y / count;
    if (xx <= 0 || 4 * xy * xy <= xx * yy || std::abs(xy / xx) > 1e15) return {};
    return {{sum_x / count, sum_y / count}, xy / xx, (yy - xy * xy / xx) / count};
  }
  [[nodiscard]] bool is_far(Point point) const {
    const double off = point.y - mean.y - slope * (point.x - mean.x);
    return off * off > 5 * variance + 1;
  }
};

class Chooser {
 public:
  Chooser(const Series& series, std::span<const uint32_t> rows)
      : series_(series), rows_(rows.size()), size_(std::min({kMostSampled, 16 + rows_ / 24, rows_ - 1})) {
    for (size_t i = 0; i < size_; ++i) {
      // Unevenly, or the sample could fall in step with a cycle in the data.
      const size_t from = 1 + i * (rows_ - 1) / size_;
      const size_t width = 1 + (i + 1) * (rows_ - 1) / size_ - from;
      const size_t index = from + ((i * 0x9e3779b9 & 0xffffffff) * width >> 32);
      sampled_[i] = rows[index];
      before_[i] = series.numbers[rows[index - 1]];
      numbers_[i] = series.numbers[sampled_[i]];
    }
  }

  Guess best(std::span<const Series* const> sources, std::span<const float> label_bits) {
    if (series_.labels) {
      for (size_t i = 0; i < size_; ++i) bits_[i] = label_bits[numbers_[i]];
      guess_.bits = std::reduce(bits_.begin(), bits_.end()) / static_cast<float>(size_);
    } else {
      guess_.bits = bits_after({}, numbers_);
    }
    std::vector<std::pair<Source, Sample>> seen;
    seen.reserve(sources.size() + 1);
    const Sample& own = seen.emplace_back(Source::of(series_), latest_of(series_)).second;
    if (!series_.labels) try_line(Source::of(series_), own, {1});
    if (!series_.labels && own != before_) try_line({kLastOfPart}, before_, {1});
    // A short series cannot repay a long search.
    for (const Series* source : sources.first(std::min(sources.size(), 2 + rows_ / 16))) {
      if (guess_.bits < 0.1) break;
      const Sample& latest = seen.emplace_back(Source::of(*source), latest_of(*source)).second;
      if (!series_.labels && !source->labels) try_lines(Source::of(*source), latest);
    }
    if (!series_.labels) weigh_numbers();
    float most = std::max(0.03F, kMemoBits / static_cast<float>(rows_));
    const auto consider = [&](Source source, float saved) {
      if (saved > most) std::tie(most, guess_.memo_source) = std::tie(saved, source);
    };
    if (series_.labels) consider({kZero}, saved_by_repeats());
    for (const auto& [source, latest] : seen) consider(source, saved_by_memo(latest));
    if (guess_.memo_source.code != kNoGuess) guess_.bits -= most;
    return guess_;
  }

 private:
  [[nodiscard]] Sample latest_of(const Series& source) const {
    Sample latest{};
    const uint64_t pace = (source.numbers.size() << 16) / series_.numbers.size();
    for (size_t i = 0, count = 0, row = 0; i < size_; row = sampled_[i++]) {
      count = count_below(source.positions, series_.positions[sampled_[i]],
                          count + ((sampled_[i] - row) * pace >> 16));
      latest[i] = source.numbers[count == 0 ? 0 : count - 1];
    }
    return latest;
  }

  // The density at each number is judged from how close its neighbours in order are.
  [[nodiscard]] float bits_after(Line line, const Sample& latest) const {
    constexpr size_t kNeighbours = 4;
    std::array<int64_t, kMostSampled> storage{};
    const std::span left(storage.data(), size_);
    for (size_t i = 0; i < size_; ++i) left[i] = static_cast<int64_t>(numbers_[i] - line.at(latest[i]));
    std::ranges::sort(left);
    const auto distance = [&](size_t from, size_t to) {
      return static_cast<uint64_t>(left[to]) - static_cast<uint64_t>(left[from]);
    };
    uint64_t step = 0;
    for (size_t i = 1; i < size_ && step != 1; ++i) {
      if (step == 0 || distance(i - 1, i) % step != 0) step = std::gcd(step, distance(i - 1, i));
    }
    if (step == 0) return 0;
    float sum = 0;
    for (size_t from = 0, to = 0; from < size_; from = to) {
      while (to < size_ && left[to] == left[from]) ++to;
      const size_t low = from - std::min(from, kNeighbours);
      const size_t high = std::min(size_, to + kNeighbours) - 1;
      const auto same = static_cast<float>(to - from);
      const float width = static_cast<float>(distance(low, high)) / static_cast<float>(step) + 1;
      const float density = to - from > 2 ? same : static_cast<float>(high - low + 1) / width;
      sum += same * rough_log2(static_cast<float>(size_) / density);
    }
    return sum / static_cast<float>(size_);
  }

  void try_line(Source source, const Sample& latest, Line line) {
    // A sample is noisy, so a guess has to beat having none by some way.
    const float margin = guess_.line_source.code == kNoGuess ? 0.15F : 0;
    const float bits =
        bits_after(line, latest) + (line.shift == 0 ? 20 : kLineBits) / static_cast<float>(rows_);
    if (bits + margin < guess_.bits) guess_ = {source, line, {}, bits};
  }

  void try_lines(Source source, const Sample& latest) {
    const double ratio =
        (static_cast<double>(latest[size_ / 2]) + 1) / (static_cast<double>(numbers_[size_ / 2]) + 1);
    if (std::abs(ratio - 1000) < 10) try_line(source, latest, kThousandth);
    const double slope = slope_against(latest);
    if (std::abs(ratio - 1) < 0.01 || std::abs(slope - 1) < 0.2) try_line(source, latest, {1});
    if (slope == 0 || slope == 1) return;
    const int shift = std::clamp(30 - std::ilogb(slope), 0, 63);
    try_line(source, latest, {std::llround(std::ldexp(slope, shift)), static_cast<unsigned>(shift)});
  }

  // By least squares, again and again without the points that lie far off. 0 if a line explains little.
  [[nodiscard]] double slope_against(const Sample& latest) const {
    std::array<Point, kMostSampled> storage;
    std::span points(storage.data(), size_);
    for (size_t i = 0; i < size_; ++i) {
      points[i] = {static_cast<double>(static_cast<int64_t>(latest[i] - latest[0])),
                   static_cast<double>(static_cast<int64_t>(numbers_[i] - numbers_[0]))};
    }
    for (;;) {
      const Fit fit = Fit::of(points);
      if (fit.slope == 0) return 0;
      const size_t far =
          std::ranges::remove_if(points, [&](Point point) { return fit.is_far(point); }).size();
      if (far == 0 || points.size() - far < size_ * 2 / 3) return fit.slope;
      points = points.first(points.size() - far);
    }
  }

  // One that is frequent takes less than most.
  void weigh_numbers() {
    std::array<uint8_t, 256> counts{};
    const auto count_of = [&](size_t i) -> uint8_t& {
      return counts[numbers_[i] * 0x9e3779b97f4a7c15 >> 56];
    };
    for (size_t i = 0; i < size_; ++i) ++count_of(i);
    for (size_t i = 0; i < size_; ++i) {
      const float by_count = rough_log2(static_cast<float>(size_) / static_cast<float>(count_of(i)));
      bits_[i] = count_of(i) > size_ / 8 ? std::min(by_count, guess_.bits) : guess_.bits;
    }
  }

  // For each number.
  [[nodiscard]] float saved_by_memo(const Sample& latest) const {
    std::array<uint8_t, 512> last_with{};  // from 1
    float known = 0;
    float hits = 0;
    float saved = 0;
    for (size_t i = 0; i < size_; ++i) {
      const size_t before = std::exchange(last_with[latest[i] * 0x9e3779b97f4a7c15 >> 55], i + 1);
      if (before == 0 || latest[before - 1] != latest[i]) continue;
      ++known;
      if (numbers_[before - 1] == numbers_[i]) ++hits, saved += bits_[i];
    }
    return 3 * hits < 2 * known ? 0 : less_the_flags(saved, hits, known);
  }

  [[nodiscard]] float saved_by_repeats() const {
    float hits = 0;
    float saved = 0;
    for (size_t i = 0; i < size_; ++i) {
      if (before_[i] == numbers_[i]) ++hits, saved += bits_[i];
    }
    return less_the_flags(saved, hits, static_cast<float>(size_));
  }

  [[nodiscard]] float less_the_flags(float saved, float hits, float known) const {
    if (hits < 3) return 0;
    const float rate = (hits + 0.25F) / (known + 0.5F);
    return (saved + hits * rough_log2(rate) + (known - hits) * rough_log2(1 - rate)) /
           static_cast<float>(size_);
  }

  const Series& series_;
  const size_t rows_;
  const size_t size_;
  std::array<uint32_t, kMostSampled> sampled_{};
  Sample numbers_{};
  Sample before_{};    // in the rows
  SampleBits bits_{};  // of each, with the best line so far
  Guess guess_;
};

}  // namespace

Guess choose_guess(const Series& series, std::span<const uint32_t> rows,
                   std::span<const Series* const> sources, std::span<const float> label_bits) {
  return rows.size() < 8 ? Guess{} : Chooser(series, rows).best(sources, label_bits);
}

}  // namespace tidemark::columns

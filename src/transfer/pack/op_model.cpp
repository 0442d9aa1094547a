#include "transfer/pack/op_model.h"

#include <numeric>
#include <utility>

namespace tidemark {
namespace {

constexpr size_t kSymbols = kOpSymbols;

// Where each symbol's slots start, then their total, then padding to whole vectors that is above any slot.
using Starts = std::array<uint16_t, (kSymbols + 8) / 8 * 8>;

// What each symbol adds to the starts.
constexpr auto kLessons = [] {
  std::array<Starts, kSymbols> lessons{};
  for (size_t symbol = 0; symbol < kSymbols; ++symbol) {
    for (size_t i = symbol + 1; i <= kSymbols; ++i) lessons[symbol][i] = 64;
  }
  return lessons;
}();

class Model {
 public:
  Model() : contexts_(kSymbols * kSymbols) {}

  [[nodiscard]] uint32_t total() const { return contexts_[recent_].starts[kSymbols]; }
  [[nodiscard]] uint32_t start(size_t symbol) const { return contexts_[recent_].starts[symbol]; }
  [[nodiscard]] uint32_t width(size_t symbol) const { return start(symbol + 1) - start(symbol); }
  // A few symbols are nearly all that follow any two, and the last one to have done so most often does again.
  [[nodiscard]] size_t symbol_at(uint64_t slot) const {
    const size_t likely = contexts_[recent_].last;
    if (slot - start(likely) < width(likely)) return likely;
    uint16_t symbol = 0;
    for (const uint16_t first : contexts_[recent_].starts)
      symbol += first <= static_cast<uint16_t>(slot) ? 1 : 0;
    return symbol - 1;
  }

  void learn(size_t symbol) {
    contexts_[recent_].last = static_cast<uint8_t>(symbol);
    auto& starts = contexts_[recent_].starts;
    for (size_t i = 0; i < starts.size(); ++i) starts[i] += kLessons[symbol][i];
    if (total() > kMemory) {
      for (uint32_t i = 1; i <= kSymbols; ++i) starts[i] = starts[i] / 2 + i;
    }
    recent_ = std::exchange(last_, symbol) * kSymbols + symbol;
  }

 private:
  static constexpr uint32_t kMemory =
      1 << 15;  // halving at this total lets the model follow a change of key range

  struct Context {
    Context() {
      starts.fill(UINT16_MAX);
      std::iota(starts.begin(), starts.begin() + kSymbols + 1, 0);
    }
    Starts starts{};
    uint8_t last = 0;
  };
  std::vector<Context> contexts_;
  size_t last_ = 0;
  size_t recent_ = 0;  // the last two symbols
};

}  // namespace

void put_ops(RangeEncoder& out, Bytes ops) {
  out.put_number(ops.size());
  Model model;
  for (const char op : ops) {
    const auto symbol = static_cast<uint8_t>(op);
    TIDEMARK_CHECK(symbol < kSymbols);
    out.put_slots(model.start(symbol), model.width(symbol), model.total());
    model.learn(symbol);
  }
}

[[gnu::flatten]] std::string read_ops(RangeDecoder& in, size_t most) {
  std::string ops(in.number(most), '\0');
  Model model;
  RangeDecoder decoder = in;  // as in read_by_histogram
  for (char& op : ops) {
    const size_t symbol = model.symbol_at(decoder.peek_slot(model.total()));
    decoder.take_slots(model.start(symbol), model.width(symbol));
    model.learn(symbol);
    op = static_cast<char>(symbol);
  }
  in = decoder;
  return ops;
}

}  // namespace tidemark

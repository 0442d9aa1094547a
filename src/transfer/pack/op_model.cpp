#include "transfer/pack/op_model.h"

#include <numeric>

namespace tidemark {
namespace {

constexpr size_t kSymbols = kOpSymbols;

class Model {
 public:
  Model() : contexts_(kSymbols * kSymbols) {}

  [[nodiscard]] uint32_t total() const { return contexts_[recent_].starts[kSymbols]; }
  [[nodiscard]] uint32_t start(size_t symbol) const { return contexts_[recent_].starts[symbol]; }
  [[nodiscard]] uint32_t width(size_t symbol) const { return start(symbol + 1) - start(symbol); }
  [[nodiscard]] size_t symbol_at(uint64_t slot) const {
    size_t symbol = 0;
    for (size_t i = 1; i <= kSymbols; ++i) symbol += start(i) <= static_cast<uint32_t>(slot) ? 1 : 0;
    return symbol;
  }

  void learn(size_t symbol) {
    auto& starts = contexts_[recent_].starts;
    for (uint32_t i = 1; i <= kSymbols; ++i) starts[i] += i > static_cast<uint32_t>(symbol) ? kLesson : 0;
    if (total() > kMemory) {
      for (uint32_t i = 1; i <= kSymbols; ++i) starts[i] = starts[i] / 2 + i;
    }
    recent_ = recent_ % kSymbols * kSymbols + symbol;
  }

 private:
  static constexpr uint32_t kLesson = 64;
  static constexpr uint32_t kMemory =
      1 << 15;  // halving at this total lets the model follow a change of key range

  struct Context {
    Context() { std::iota(starts.begin(), starts.end(), 0); }
    std::array<uint32_t, kSymbols + 1> starts{};
  };
  std::vector<Context> contexts_;
  size_t recent_ = 0;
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

std::string read_ops(RangeDecoder& in, size_t most) {
  std::string ops(in.number(most), '\0');
  Model model;
  for (char& op : ops) {
    const size_t symbol = model.symbol_at(in.peek_slot(model.total()));
    in.take_slots(model.start(symbol), model.width(symbol));
    model.learn(symbol);
    op = static_cast<char>(symbol);
  }
  return ops;
}

}  // namespace tidemark

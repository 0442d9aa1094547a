#include "server/key_pattern.h"

#include "page/geometry.h"
#include "transfer/slice_ranges.h"

namespace tidemark::server {
namespace {

constexpr size_t kMaxPatternBytes = 4 * kMaxKeyBytes;

uint8_t take(Bytes& text) {
  const auto byte = static_cast<uint8_t>(text.front());
  text.remove_prefix(1);
  return byte;
}

// From after the opening bracket. Without a closing one it takes the rest.
std::bitset<256> take_class(Bytes& text) {
  std::bitset<256> bytes;
  const bool negated = text.starts_with('^');
  if (negated) take(text);
  while (!text.empty()) {
    const uint8_t first = take(text);
    if (first == ']') break;
    if (first == '\\' && !text.empty()) {
      bytes.set(take(text));
    } else if (text.size() >= 2 && text.starts_with('-')) {
      take(text);
      const uint8_t last = take(text);
      bytes |= ~std::bitset<256>() >> (255 - std::abs(last - first)) << std::min(first, last);
    } else {
      bytes.set(first);
    }
  }
  return negated ? ~bytes : bytes;
}

}  // namespace

KeyPattern::KeyPattern(Bytes text) : text_bytes_(text.size()) {
  if (text.size() > kMaxPatternBytes)
    fail(Code::kInvalid, "a pattern has {} bytes; the limit is {}", text.size(), kMaxPatternBytes);
  while (!text.empty()) {
    uint8_t byte = take(text);
    Step step{.after_star = std::exchange(ends_with_star_, byte == '*')};
    if (ends_with_star_) continue;
    if (byte == '?') {
      step.bytes.set();
    } else if (byte == '[') {
      step.bytes = take_class(text);
    } else {
      if (byte == '\\' && !text.empty()) byte = take(text);
      if (steps_.empty() && !step.after_star) {
        prefix_ += static_cast<char>(byte);
        continue;
      }
      step.bytes.set(byte);
    }
    steps_.push_back(step);
  }
}

KeyRange KeyPattern::range() const {
  return steps_.empty() && !ends_with_star_ ? KeyRange{prefix_, prefix_ + '\0'} : prefix_range(prefix_);
}

// Only the last star ever needs to take more, so no pattern costs more than its length for each byte.
bool KeyPattern::matches(Bytes key, size_t& effort) const {
  if (!key.starts_with(prefix_)) return false;
  size_t at = prefix_.size();
  size_t step = 0;
  std::optional<size_t> star_step;
  size_t star_end = 0;
  while (step < steps_.size() || (at < key.size() && !ends_with_star_)) {
    ++effort;
    if (at == key.size()) return false;
    if (step < steps_.size() && steps_[step].after_star) {
      star_step = step;
      star_end = at;
    }
    if (step < steps_.size() && steps_[step].bytes[static_cast<uint8_t>(key[at])]) {
      ++step;
      ++at;
    } else if (star_step) {
      step = *star_step;
      at = star_end + 1;
    } else {
      return false;
    }
  }
  return true;
}

}  // namespace tidemark::server

// A print describes a large value in under a hundredth of its bytes, well enough to make a patch against it.
// The value is cut where its content says so, which an insert does not shift, and each part is hashed.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/bytes.h"

namespace tidemark {

// Parts have about two to this power of bytes. Each value has its own, unless that is below the one asked
// for.
constexpr unsigned kFinestGrain = 7;
constexpr unsigned kCoarsestGrain = 15;

void put_print(std::string& out, Bytes key, Bytes value, unsigned least_grain);

// The prints of values that a receiver has in its base. Once filled, it is thread-safe.
class ValuePrints {
 public:
  explicit ValuePrints(unsigned least_grain) : least_grain_(least_grain) {}
  ValuePrints(const ValuePrints&) = delete;

  // About what memory_bytes() comes to for so many values with so many bytes in all.
  static uint64_t memory_for(uint64_t values, uint64_t bytes, unsigned least_grain);

  // Takes whole prints. Throws Error(kCorrupt).
  void add(Bytes prints);
  [[nodiscard]] uint64_t memory_bytes() const { return memory_bytes_; }
  // Makes a byte patch against the value that has most in common with this one, and returns that value's key.
  // Nothing if none has much. Parts that differ may have one hash, and the patch is then wrong.
  std::optional<Bytes> make_patch(Bytes key, Bytes value, std::string& patch) const;

 private:
  struct Print {
    unsigned grain = 0;
    std::vector<uint64_t> parts;
  };
  using Prints = std::map<std::string, Print, std::less<>>;

  const unsigned least_grain_;
  Prints prints_;
  // The few lowest parts of each value, by which it is found under another key. A peer chooses them, and
  // could make them collide in a hash table.
  std::map<uint64_t, Prints::const_iterator> anchors_;
  uint64_t memory_bytes_ = 0;
};

}  // namespace tidemark

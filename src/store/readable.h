// Keys and values to read from: a snapshot, or a commit that is being decided.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "store/page_source.h"

namespace tidemark {

// What names a version, and is made durable and swapped together with its root.
struct Label {
  Version version = 0;
  uint64_t commit_time_ms = 0;
  uint64_t restore_id = 0;
  // Opaque to the store, which carries it from commit to commit: the layers above keep history here.
  std::shared_ptr<const std::string> history = std::make_shared<const std::string>();
};

enum class Direction : uint8_t { kForward, kBackward };

// Both return whether to go on. The bytes are valid during the call.
using Visitor = std::function<bool(Bytes key, Bytes value)>;
using KeyVisitor = std::function<bool(Bytes key)>;

// Called with the size of a value before it is read. It may throw.
using BeforeValue = std::function<void(size_t bytes)>;
// The same, only for values that have pages of their own.
using BeforeLarge = BeforeValue;

// The bytes of a value from `first` up to `end`.
struct ValuePart {
  size_t first = 0;
  size_t end = SIZE_MAX;

  [[nodiscard]] ValuePart within(size_t bytes) const {
    return {std::min({first, end, bytes}), std::min(end, bytes)};
  }
  [[nodiscard]] size_t size() const { return end - first; }
};

class Readable {
 public:
  virtual ~Readable() = default;

  [[nodiscard]] virtual const Label& label() const = 0;
  // Returns whether the key is there. If so, calls `before` with the size of its value, and then appends it.
  bool append_value(Bytes key, Access access, const BeforeValue& before, std::string& out) const {
    return append_part(key, {}, access, before, out);
  }
  // The same for as much of that part as the value has.
  virtual bool append_part(Bytes key, ValuePart part, Access access, const BeforeValue& before,
                           std::string& out) const = 0;
  // Nothing if the key is not there. It reads no value.
  [[nodiscard]] virtual std::optional<size_t> value_size(Bytes key, Access access) const = 0;
  void scan(const KeyRange& range, Direction direction, const Visitor& visit,
            Access access = Access::kOnce) const {
    scan(range, direction, visit, access, {});
  }
  virtual void scan(const KeyRange& range, Direction direction, const Visitor& visit, Access access,
                    const BeforeLarge& before_large) const = 0;
  // Forward, and without reading a value.
  virtual void scan_keys(const KeyRange& range, const KeyVisitor& visit, Access access) const = 0;
  // Starts reading the leaf that holds `key`. It waits only for the pages above it.
  virtual void prefetch(Bytes key) const = 0;
};

}  // namespace tidemark

// What had arrived of a chunk whose body is lost. The next body has other chunks, but a long value in them
// mostly packs to the same bytes, and those need not come again. A false match makes a bad body.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"

namespace tidemark {

// What a source is told of it.
struct LeftoverPrint {
  // A shorter leftover costs little to send again.
  static constexpr size_t kLeastBytes = size_t{64} << 10;

  struct Run {
    size_t begin = 0;
    size_t end = 0;
  };

  // It has at least kLeastBytes.
  static LeftoverPrint of(Bytes leftover);
  // For one that a peer sent.
  [[nodiscard]] bool well_formed() const;
  // The bytes of that packed chunk with which the leftover ends. They are never the chunk's last.
  [[nodiscard]] std::optional<Run> find_in(Bytes chunk) const;

  uint64_t size = 0;
  std::string tail;       // its last bytes
  std::string checksums;  // of its whole blocks, from its end backward
};

}  // namespace tidemark

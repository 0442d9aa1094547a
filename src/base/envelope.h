// The framing of every small file: a magic word, a format number, the content, and a checksum of all three.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace tidemark {

struct Envelope {
  Bytes magic;
  uint32_t format = 1;       // that is written
  uint32_t oldest = format;  // that can be read

  struct Opened {
    uint32_t format;
    Bytes content;
  };

  [[nodiscard]] constexpr size_t overhead() const { return magic.size() + 2 * sizeof(uint32_t); }
  [[nodiscard]] std::string wrap(Bytes content) const;
  // The content, or nothing if the bytes are damaged. Throws kInvalid, naming `what`, if they are sound but
  // of another format.
  [[nodiscard]] std::optional<Bytes> unwrap(Bytes wrapped, std::string_view what) const;
  // The same, for a reader of several formats.
  [[nodiscard]] std::optional<Opened> open(Bytes wrapped, std::string_view what) const;
};

}  // namespace tidemark

#pragma once

#include "base/bytes.h"

namespace tidemark {

// Takes the byte with which a record begins. Throws kInvalid unless it is the format that this build knows.
inline void expect_format(ByteReader& reader, uint8_t known, std::string_view record) {
  const unsigned found = reader.fixed<uint8_t>();
  if (found != known) {
    fail(Code::kInvalid, "{} has format {}, and this build reads format {}; use a matching Tidemark", record,
         found, unsigned{known});
  }
}

}  // namespace tidemark

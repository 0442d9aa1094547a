// Finds the fields of a value, and their names. It knows the habits that JSON, CSV, `name=value`, mail
// headers and Protocol Buffers share or have, but checks no syntax: any bytes can be cut into fields and what
// lies between.
#pragma once

#include "base/bytes.h"

namespace tidemark::columns {

enum class Syntax : uint8_t { kText, kMessage, kWords, kOpaque };

Syntax syntax_of(Bytes value);
// For one that is known to be neither text nor a message: kWords, of four bytes each, or kOpaque.
Syntax binary_syntax_of(Bytes value);

// Where in a value a field stands, and how it ends.
struct Context {
  enum Ending : uint8_t {
    kNoField,
    kBare,
    kQuoted,
    kLine,
    kAllLeft,
    kVarint,
    kFourBytes,
    kEightBytes,
    kSized,
    kPiece,  // of a field that is cut at its punctuation
    kWord,   // or at its spaces too
  };

  uint64_t name = 0;    // a hash
  uint64_t parent = 0;  // the name before the last bracket that is still open, if it is known
  uint8_t depth = 0;
  uint8_t index = 0;  // separators since the name
  uint8_t part = 0;   // fields since the last of those
  Ending ending = kNoField;
  // Within a field that is cut: how that ends, and the count and the hash of the fillers in it so far.
  Ending whole = kNoField;
  uint8_t pieces = 0;
  uint64_t path = 0;
};

// The end of the field that begins at `at`, or null if none with that ending does.
const char* field_end(Context::Ending ending, const char* at, const char* end);

// Passes what lies between two fields, and returns where the next begins. At the end there is kNoField.
const char* pass_filler(Syntax syntax, Context& context, const char* at, const char* end);
// Goes into the text field at `at`, which is to be cut, and does the same.
const char* enter_field(Context& context, Context::Ending finer, const char* at, const char* end);

}  // namespace tidemark::columns

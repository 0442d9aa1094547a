#include "transfer/fields.h"

namespace tidemark {
namespace {

enum Kind : uint8_t { kWord, kMinus, kPunctuation, kControl };

// Spaces and underscores stay within a field, so that a phrase of any length leaves the outline the same.
constexpr auto kKinds = [] {
  std::array<Kind, 256> kinds{};
  for (size_t byte = 0; byte < ' '; ++byte) kinds[byte] = kControl;
  for (const char byte : Bytes("\t\n\r!\"#$%&'()*+,./:;<=>?@[\\]^`{|}"))
    kinds[static_cast<uint8_t>(byte)] = kPunctuation;
  kinds['-'] = kMinus;
  return kinds;
}();

Kind kind_of(char byte) { return kKinds[static_cast<uint8_t>(byte)]; }

}  // namespace

void Fields::split(Bytes bytes, bool divide) {
  if (bytes.empty()) {
    outline_size_ = field_count_ = 0;
  } else if (!divide || bytes.size() > kMaxTextBytes || !split_text(bytes)) {
    outline_[0] = kFieldMark;
    fields_[0] = bytes;
    outline_size_ = field_count_ = 1;
  }
}

// A minus sign can begin a field, but after one it is punctuation, as in a date.
bool Fields::split_text(Bytes text) {
  char* outline = outline_.data();
  Bytes* field = fields_.data();
  const char* const end = text.data() + text.size();
  for (const char* at = text.data(); at != end;) {
    Kind kind = kind_of(*at);
    if (kind <= kMinus) {
      if (field == fields_.data() + kMaxFields) return false;
      const char* const start = at++;
      while (at != end && (kind = kind_of(*at)) == kWord) ++at;
      *field++ = {start, at};
      *outline++ = kFieldMark;
      if (at == end) break;
    }
    if (kind == kControl) return false;
    *outline++ = *at++;
  }
  outline_size_ = static_cast<size_t>(outline - outline_.data());
  field_count_ = static_cast<size_t>(field - fields_.data());
  return true;
}

}  // namespace tidemark

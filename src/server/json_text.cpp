#include "server/json_text.h"

#include <algorithm>
#include <boost/json/serialize.hpp>

#include "text/encodings.h"

namespace tidemark::server {

std::string json_string(Bytes text) {
  return boost::json::serialize(boost::json::string_view(repaired_utf8(text)));
}

std::string printable_utf8(Bytes text) {
  std::string printable = repaired_utf8(text);
  std::ranges::replace_if(printable, [](unsigned char c) { return c < ' '; }, ' ');
  return printable;
}

}  // namespace tidemark::server

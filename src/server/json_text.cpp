#include "server/json_text.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace tidemark::server {

std::string json_string(Bytes text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::string printable_utf8(Bytes text) {
  auto printable = nlohmann::json::parse(json_string(text)).get<std::string>();
  std::ranges::replace_if(printable, [](unsigned char c) { return c < ' '; }, ' ');
  return printable;
}

}  // namespace tidemark::server

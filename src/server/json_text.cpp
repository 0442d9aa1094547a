#include "server/json_text.h"

#include <openssl/evp.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace tidemark::server {
namespace {

const unsigned char* unsigned_data(Bytes bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}
unsigned char* unsigned_data(std::string& bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }

std::string to_base64(Bytes bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(unsigned_data(text), unsigned_data(bytes), static_cast<int>(bytes.size()));
  return text;
}

}  // namespace

std::string json_string(Bytes text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::string printable_utf8(Bytes text) {
  auto printable = nlohmann::json::parse(json_string(text)).get<std::string>();
  std::ranges::replace_if(printable, [](unsigned char c) { return c < ' '; }, ' ');
  return printable;
}

void put_json_field(std::string& out, Bytes name, Bytes bytes) {
  out.append("\"").append(name);
  try {
    const std::string quoted = nlohmann::json(bytes).dump();
    out.append("\":").append(quoted);
  } catch (const nlohmann::json::type_error&) {
    out.append("_base64\":\"").append(to_base64(bytes)).append("\"");
  }
}

std::optional<std::string> from_base64(Bytes text) {
  const size_t digits = text.find_last_not_of('=') + 1;
  const size_t padding = text.size() - digits;
  // OpenSSL would skip spaces at either end, and take padding anywhere for zeros.
  if (text.size() % 4 != 0 || padding > 2 || text.substr(0, digits).contains('=')) return std::nullopt;
  std::string bytes(text.size() / 4 * 3, '\0');
  const int size = EVP_DecodeBlock(unsigned_data(bytes), unsigned_data(text), static_cast<int>(text.size()));
  if (!std::cmp_equal(size, bytes.size())) return std::nullopt;
  bytes.resize(bytes.size() - padding);
  return bytes;
}

}  // namespace tidemark::server

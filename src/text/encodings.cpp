#include "text/encodings.h"

#include <openssl/evp.h>
#include <simdjson.h>

#include <algorithm>
#include <utility>

namespace tidemark {
namespace {

unsigned char* unsigned_bytes(char* bytes) { return reinterpret_cast<unsigned char*>(bytes); }
const unsigned char* unsigned_bytes(Bytes bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

// For each byte, the letter that follows a backslash in its place, or zero.
constexpr auto kEscapes = [] {
  std::array<char, 256> escapes{};
  std::fill_n(escapes.begin(), 0x20, 'u');
  escapes['"'] = '"';
  escapes['\\'] = '\\';
  escapes['\n'] = 'n';
  escapes['\r'] = 'r';
  escapes['\t'] = 't';
  return escapes;
}();

void append_escaped(std::string& out, Bytes text) {
  const size_t start = out.size();
  out.resize_and_overwrite(start + 6 * text.size(), [&](char* buffer, size_t) {
    char* end = buffer + start;
    for (const char letter : text) {
      const char escape = kEscapes[static_cast<uint8_t>(letter)];
      if (escape == 'u') {
        end = fmt::format_to(end, "\\u{:04x}", static_cast<int>(letter));
        continue;
      }
      // No branch for quotes: JSON values are full of them, in no pattern that a processor can predict.
      *end = '\\';
      end += escape != 0;
      *end++ = escape != 0 ? escape : letter;
    }
    return end - buffer;
  });
}

// Whether some ending would make a character of these bytes. Every lead byte allows one of the two extremes.
bool begins_character(Bytes start) {
  for (const char filler : {'\x80', '\xBF'}) {
    for (std::string whole(start); whole.size() <= 4; whole += filler) {
      if (is_utf8(whole)) return true;
    }
  }
  return false;
}

}  // namespace

bool is_utf8(Bytes bytes) { return simdjson::validate_utf8(bytes); }

std::string repaired_utf8(Bytes bytes) {
  if (is_utf8(bytes)) return std::string(bytes);
  std::string repaired;
  for (size_t size = 1; !bytes.empty(); bytes.remove_prefix(std::exchange(size, 1))) {
    while (!is_utf8(bytes.substr(0, size)) && size < bytes.size() &&
           begins_character(bytes.substr(0, size + 1)))
      ++size;
    repaired += is_utf8(bytes.substr(0, size)) ? bytes.substr(0, size) : "\uFFFD";
  }
  return repaired;
}

void append_base64(std::string& out, Bytes bytes) {
  const size_t start = out.size();
  out.resize(start + (bytes.size() + 2) / 3 * 4);
  // Its closing zero lands on the string's own.
  EVP_EncodeBlock(unsigned_bytes(out.data() + start), unsigned_bytes(bytes), static_cast<int>(bytes.size()));
}

bool decode_base64(Bytes text, std::string& bytes) {
  const size_t digits = text.find_last_not_of('=') + 1;
  const size_t padding = text.size() - digits;
  // OpenSSL takes padding anywhere for zeros, and skips spaces at either end, which shows in the size.
  if (text.size() % 4 != 0 || padding > 2 || text.substr(0, digits).contains('=')) return false;
  bytes.resize(text.size() / 4 * 3);
  const int size =
      EVP_DecodeBlock(unsigned_bytes(bytes.data()), unsigned_bytes(text), static_cast<int>(text.size()));
  if (!std::cmp_equal(size, bytes.size())) return false;
  bytes.resize(bytes.size() - padding);
  return true;
}

void append_json_string(std::string& out, Bytes text) {
  out += '"';
  append_escaped(out, text);
  out += '"';
}

void append_json_member(std::string& out, Bytes name, Bytes bytes) {
  const bool is_text = is_utf8(bytes);
  out.append("\"").append(name).append(is_text ? "\":\"" : "_base64\":\"");
  (is_text ? append_escaped : append_base64)(out, bytes);
  out += '"';
}

void append_json_record(std::string& out, Bytes key, Bytes value) {
  out += '{';
  append_json_member(out, "key", key);
  out += ',';
  append_json_member(out, "value", value);
  out += '}';
}

void append_json_deletion(std::string& out, Bytes key) {
  out += '{';
  append_json_member(out, "key", key);
  out += R"(,"deleted":true})";
}

void append_json_gap(std::string& out, Bytes key, Bytes end) {
  out.append("{\"").append(kGapField).append("\":true,");
  append_json_member(out, "key", key);
  out += ',';
  append_json_member(out, "end", end);
  out += '}';
}

}  // namespace tidemark

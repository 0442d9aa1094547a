#include "resp/writer.h"

#include <array>
#include <charconv>

namespace tidemark::resp {
namespace {

void put_number(std::string& out, char type, uint64_t value) {
  std::array<char, 24> line{type};
  char* end = std::to_chars(&line[1], &line[22], value).ptr;
  *end++ = '\r';
  *end++ = '\n';
  out.append(line.data(), static_cast<size_t>(end - line.data()));
}

void put_line(std::string& out, Bytes text) {
  for (const char c : text) out.push_back(static_cast<unsigned char>(c) < ' ' ? ' ' : c);
  out.append("\r\n");
}

}  // namespace

void put_status(std::string& out, Bytes text) {
  out.push_back('+');
  put_line(out, text);
}

void put_error(std::string& out, Bytes code, Bytes text) {
  out.append("-").append(code).append(" ");
  put_line(out, text);
}

void put_integer(std::string& out, uint64_t value) { put_number(out, ':', value); }

void put_bulk(std::string& out, Bytes bytes) {
  put_number(out, '$', bytes.size());
  // Room for the line end too, or it would double a buffer that a large value has just filled.
  if (const size_t needed = out.size() + bytes.size() + 2; needed > out.capacity()) out.reserve(needed);
  out.append(bytes).append("\r\n");
}

void put_nil(std::string& out, Protocol protocol) {
  out.append(protocol == Protocol::kResp3 ? "_\r\n" : "$-1\r\n");
}

void put_array(std::string& out, size_t count) { put_number(out, '*', count); }

void put_map(std::string& out, size_t pairs, Protocol protocol) {
  if (protocol == Protocol::kResp3) {
    put_number(out, '%', pairs);
  } else {
    put_array(out, 2 * pairs);
  }
}

void put_request(std::string& out, std::span<const Bytes> arguments) {
  put_array(out, arguments.size());
  for (const Bytes argument : arguments) put_bulk(out, argument);
}

}  // namespace tidemark::resp

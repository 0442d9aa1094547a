#include "resp/writer.h"

#include <array>
#include <charconv>

namespace tidemark::resp {
namespace {

constexpr size_t kLongestNumberLine = 23;

char* end_line(char* at) { return at + Bytes("\r\n").copy(at, 2); }

char* write_number(char* at, char type, std::integral auto value) {
  *at = type;
  return end_line(std::to_chars(at + 1, at + kLongestNumberLine - 2, value).ptr);
}

void put_number(std::string& out, char type, std::integral auto value) {
  std::array<char, kLongestNumberLine> line{};
  out.append(line.data(), write_number(line.data(), type, value) - line.data());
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
  // phpredis reads 4,096 bytes of a line, and takes the rest for the next reply.
  constexpr size_t kLongestText = 4000;
  out.append("-").append(code).append(" ");
  put_line(out, text.substr(0, kLongestText));
}

void put_integer(std::string& out, uint64_t value) { put_number(out, ':', value); }

void put_signed(std::string& out, int64_t value) { put_number(out, ':', value); }

void put_bulk(std::string& out, Bytes bytes) {
  const size_t start = out.size();
  out.resize_and_overwrite(start + kLongestNumberLine + bytes.size() + 2, [&](char* buffer, size_t) {
    char* body = write_number(buffer + start, '$', bytes.size());
    return end_line(body + bytes.copy(body, bytes.size())) - buffer;
  });
}

void begin_bulk(std::string& out, size_t size) {
  put_number(out, '$', size);
  // Room for the line end too, or it would double a buffer that a large value has just filled.
  if (const size_t needed = out.size() + size + 2; needed > out.capacity()) out.reserve(needed);
}

void end_bulk(std::string& out) { out.append("\r\n"); }

void put_nil(std::string& out, Protocol protocol) {
  out.append(protocol == Protocol::kResp3 ? "_\r\n" : "$-1\r\n");
}

void put_nil_array(std::string& out, Protocol protocol) {
  out.append(protocol == Protocol::kResp3 ? "_\r\n" : "*-1\r\n");
}

void put_array(std::string& out, size_t count) { put_number(out, '*', count); }

void put_map(std::string& out, size_t pairs, Protocol protocol) {
  if (protocol == Protocol::kResp3) {
    put_number(out, '%', pairs);
  } else {
    put_array(out, 2 * pairs);
  }
}

void put_push(std::string& out, size_t count, Protocol protocol) {
  put_number(out, protocol == Protocol::kResp3 ? '>' : '*', count);
}

void put_request(std::string& out, std::span<const Bytes> arguments) {
  put_array(out, arguments.size());
  for (const Bytes argument : arguments) put_bulk(out, argument);
}

}  // namespace tidemark::resp

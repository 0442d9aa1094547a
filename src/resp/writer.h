// Appends RESP, the Redis wire format, to a buffer.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <span>
#include <string>

#include "base/bytes.h"

namespace tidemark::resp {

enum class Protocol : uint8_t { kResp2 = 2, kResp3 = 3 };

// Control characters in `text` become spaces, so that it cannot forge a second reply.
void put_status(std::string& out, Bytes text);
void put_error(std::string& out, Bytes code, Bytes text);
void put_integer(std::string& out, uint64_t value);
void put_signed(std::string& out, int64_t value);
void put_bulk(std::string& out, Bytes bytes);
// Around the bytes of a bulk string that the caller appends itself.
void begin_bulk(std::string& out, size_t size);
void end_bulk(std::string& out);
void put_nil(std::string& out, Protocol protocol);
void put_nil_array(std::string& out, Protocol protocol);
// The caller appends the elements, or the keys and values in turn.
void put_array(std::string& out, size_t count);
void put_map(std::string& out, size_t pairs, Protocol protocol);
// An array that no request asked for.
void put_push(std::string& out, size_t count, Protocol protocol);

void put_request(std::string& out, std::span<const Bytes> arguments);
inline void put_request(std::string& out, std::initializer_list<Bytes> arguments) {
  put_request(out, std::span(arguments.begin(), arguments.size()));
}

}  // namespace tidemark::resp

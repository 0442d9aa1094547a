// The ways in which the applications of `manifests` write a record.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"

namespace tidemark::workload {

std::string quote(Bytes text);
// Rounded to `places`. A 32-bit float that was `widened` shows 17 digits.
std::string decimal(double number, uint64_t places, bool widened = false);

// One object or array. A partner's program sorts its fields, puts spaces between them, and spells out nulls.
class Json {
 public:
  explicit Json(bool partner) : partner_(partner) {}

  Json& item(std::string value);
  Json& raw(Bytes name, Bytes value);
  Json& number(Bytes name, uint64_t value) { return raw(name, std::to_string(value)); }
  Json& text(Bytes name, Bytes value) { return raw(name, quote(value)); }
  Json& maybe(bool present, Bytes name, Bytes value);

  [[nodiscard]] bool partner() const { return partner_; }
  // Epoch seconds in the first generation of the schema, then ISO 8601, then with milliseconds.
  [[nodiscard]] std::string time(uint64_t ms, unsigned generation) const;
  [[nodiscard]] std::string object();
  [[nodiscard]] std::string array() const { return join('[', ']'); }

 private:
  [[nodiscard]] std::string join(char open, char close) const;

  bool partner_;
  std::vector<std::string> items_;
};

// In the manner of protobuf, which leaves out what is zero or empty.
class Binary {
 public:
  Binary& number(uint64_t tag, uint64_t value);
  Binary& bytes(uint64_t tag, Bytes value);
  Binary& fixed32(uint64_t tag, uint32_t value);
  Binary& fixed64(uint64_t tag, uint64_t value);

  [[nodiscard]] Bytes view() const { return out_; }

 private:
  std::string out_;
};

}  // namespace tidemark::workload

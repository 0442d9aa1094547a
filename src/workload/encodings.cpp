#include "workload/encodings.h"

#include <fmt/compile.h>

#include <algorithm>
#include <charconv>
#include <chrono>
#include <cmath>

namespace tidemark::workload {

std::string quote(Bytes text) { return fmt::format(FMT_COMPILE(R"("{}")"), text); }

std::string decimal(double number, uint64_t places, bool widened) {
  const double scale = std::pow(10, static_cast<double>(places));
  const double rounded = std::round(number * scale) / scale;
  const double shown = widened ? static_cast<double>(static_cast<float>(rounded)) : rounded;
  std::array<char, 48> text;
  return {text.data(), std::to_chars(text.begin(), text.end(), shown, std::chars_format::fixed).ptr};
}

Json& Json::item(std::string value) {
  items_.reserve(16);
  items_.push_back(std::move(value));
  return *this;
}

Json& Json::raw(Bytes name, Bytes value) {
  std::string field;
  field.reserve(name.size() + value.size() + 4);
  field.append("\"").append(name).append(partner_ ? "\": " : "\":").append(value);
  return item(std::move(field));
}

Json& Json::maybe(bool present, Bytes name, Bytes value) {
  return present || partner_ ? raw(name, present ? value : "null") : *this;
}

std::string Json::time(uint64_t ms, unsigned generation) const {
  if (generation == 1) return std::to_string(ms / 1000);
  const std::chrono::year_month_day date{std::chrono::sys_days{std::chrono::days{ms / 86'400'000}}};
  return fmt::format(FMT_COMPILE(R"("{}-{:02}-{:02}T{:02}:{:02}:{:02}{}{}")"), int{date.year()},
                     unsigned{date.month()}, unsigned{date.day()}, ms / 3'600'000 % 24, ms / 60'000 % 60,
                     ms / 1000 % 60, generation == 3 ? fmt::format(FMT_COMPILE(".{:03}"), ms % 1000) : "",
                     partner_ ? "+00:00" : "Z");
}

std::string Json::object() {
  if (partner_) std::ranges::sort(items_);
  return join('{', '}');
}

std::string Json::join(char open, char close) const {
  std::string out(1, open);
  for (const std::string& each : items_) {
    if (out.size() > 1) out += partner_ ? ", " : ",";
    out += each;
  }
  out += close;
  return out;
}

Binary& Binary::number(uint64_t tag, uint64_t value) {
  if (value == 0) return *this;
  put_varint(out_, tag << 3);
  put_varint(out_, value);
  return *this;
}

Binary& Binary::bytes(uint64_t tag, Bytes value) {
  if (value.empty()) return *this;
  put_varint(out_, tag << 3 | 2);
  put_varint(out_, value.size());
  out_ += value;
  return *this;
}

Binary& Binary::fixed32(uint64_t tag, uint32_t value) {
  put_varint(out_, tag << 3 | 5);
  put_fixed(out_, value);
  return *this;
}

Binary& Binary::fixed64(uint64_t tag, uint64_t value) {
  put_varint(out_, tag << 3 | 1);
  put_fixed(out_, value);
  return *this;
}

}  // namespace tidemark::workload

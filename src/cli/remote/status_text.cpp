#include "cli/remote/status_text.h"

#include <algorithm>
#include <boost/json/serialize.hpp>

#include "cli/shell/text.h"

namespace tidemark::cli {
namespace {

size_t letter_count(Bytes utf8) {
  return std::ranges::count_if(utf8, [](char byte) { return (byte & 0xc0) != 0x80; });
}

}  // namespace

Json field_of(const Json& object, std::string_view name) {
  const Json* field = object.as_object().if_contains(name);
  return field != nullptr ? *field : Json();
}

std::string text_of(const Json& value) {
  if (value.is_null()) return "";
  return value.is_string() ? without_controls(value.get_string()) : serialize(value);
}
std::string size_of(const Json& bytes) {
  return bytes.is_null() ? "unknown" : size_text(bytes.to_number<double>());
}
std::string time_of(const Json& millis) {
  // A follower can report any number.
  constexpr uint64_t kLongest = Duration::max() / std::chrono::milliseconds(1);
  return duration_text(std::chrono::milliseconds(std::min(millis.to_number<uint64_t>(), kLongest)));
}

// A node without data has no lag that could be compared with others'.
std::string lag_of(const Json& node) {
  return node.at("version") == 0 ? "unknown" : time_of(node.at("lag_ms"));
}

Table without_empty_columns(Table table) {
  for (auto column = std::ssize(table.front()); column-- > 0;) {
    if (!std::all_of(table.begin() + 1, table.end(), [&](const auto& row) { return row[column].empty(); }))
      continue;
    for (auto& row : table) row.erase(row.begin() + column);
  }
  return table;
}

void print_table(const Table& table) {
  std::vector<size_t> widths(table.front().size());
  for (const auto& row : table) {
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], letter_count(row[column]));
    }
  }
  for (const auto& row : table) {
    std::string line;
    for (size_t column = 0; column < row.size(); ++column) {
      line.append(row[column]).append(widths[column] - letter_count(row[column]) + 2, ' ');
    }
    fmt::print("{}\n", line.substr(0, line.find_last_not_of(' ') + 1));
  }
}

}  // namespace tidemark::cli

#include "cli/config_file.h"

#include <toml++/toml.h>

#include <algorithm>

#include "cli/shell/files.h"

namespace tidemark::cli {
namespace {

// The parser counts lines and characters from 1.
size_t offset_of(Bytes file, toml::source_position position) {
  size_t offset = file.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
  for (size_t line = 1; line < position.line; ++line) offset = file.find('\n', offset) + 1;
  for (size_t column = 1; column < position.column && offset < file.size(); ++column) {
    ++offset;
    while (offset < file.size() && (static_cast<uint8_t>(file[offset]) & 0xc0) == 0x80) ++offset;
  }
  return offset;
}

SettingValue value_of(const toml::node& node, Bytes file, const Path& path) {
  if (!node.is_value()) {
    fail(Code::kInvalid, "{}, line {}: write each option as name = value, outside any [section]",
         path.string(), node.source().begin.line);
  }
  if (const auto* text = node.as_string()) return {.text = text->get()};
  // Printing the parsed form would turn 1.10 into 1.1.
  const Bytes rest = file.substr(offset_of(file, node.source().begin));
  const Bytes typed = rest.substr(0, rest.find_first_of(",]#\r\n"));
  SettingValue value{.text = std::string(typed.substr(0, typed.find_last_not_of(" \t") + 1))};
  if (const auto* number = node.as_integer()) value.number = fmt::to_string(number->get());
  if (const auto* number = node.as_floating_point()) value.number = fmt::to_string(number->get());
  return value;
}

toml::table parse(Bytes file, const Path& path) try {
  return toml::parse(file);
} catch (const toml::parse_error& error) {
  fail(Code::kInvalid, "{}, line {}: {}", path.string(), error.source().begin.line, error.description());
}

std::vector<Setting> settings_of(const toml::table& table, Bytes file, const Path& path) {
  std::vector<Setting> settings;
  for (const auto& [key, node] : table) {
    Setting setting{.name = std::string(key.str()), .line = node.source().begin.line};
    std::ranges::replace(setting.name, '_', '-');
    if (const auto* array = node.as_array()) {
      for (const toml::node& element : *array) setting.values.push_back(value_of(element, file, path));
    } else {
      setting.values.push_back(value_of(node, file, path));
    }
    settings.push_back(std::move(setting));
  }
  return settings;
}

}  // namespace

std::vector<Setting> read_config_file(const Path& path) {
  const std::string file = read_small_file(path);
  return settings_of(parse(file, path), file, path);
}

std::pair<std::vector<Setting>, std::vector<ConfigTable>> read_config_tables(const Path& path,
                                                                             std::string_view name) {
  const std::string file = read_small_file(path);
  toml::table top = parse(file, path);
  if (!top[name].is_array_of_tables())
    fail(Code::kInvalid, "{} has no table that begins with [[{}]]", path.string(), name);
  std::vector<ConfigTable> tables;
  for (const toml::node& table : *top[name].as_array())
    tables.push_back({settings_of(*table.as_table(), file, path), table.source().begin.line});
  top.erase(name);
  return {settings_of(top, file, path), std::move(tables)};
}

}  // namespace tidemark::cli

#include "cli/config_file.h"

#include <toml++/toml.h>

#include <algorithm>

#include "cli/shell/files.h"

namespace tidemark::cli {
namespace {

std::string as_typed(const toml::node& node, const Path& path) {
  if (const auto* text = node.as_string()) return text->get();
  if (const auto* number = node.as_integer()) return fmt::to_string(number->get());
  if (const auto* number = node.as_floating_point()) return fmt::to_string(number->get());
  if (const auto* flag = node.as_boolean()) return fmt::to_string(flag->get());
  fail(Code::kInvalid, "{}, line {}: write each option as name = value, outside any [section]", path.string(),
       node.source().begin.line);
}

}  // namespace

std::vector<Setting> read_config_file(const Path& path) {
  toml::table table;
  try {
    table = toml::parse(read_small_file(path));
  } catch (const toml::parse_error& error) {
    fail(Code::kInvalid, "{}, line {}: {}", path.string(), error.source().begin.line, error.description());
  }

  std::vector<Setting> settings;
  for (const auto& [key, node] : table) {
    Setting setting{.name = std::string(key.str()), .line = node.source().begin.line};
    std::ranges::replace(setting.name, '_', '-');
    if (const auto* array = node.as_array()) {
      for (const toml::node& element : *array) setting.values.push_back(as_typed(element, path));
    } else {
      setting.values.push_back(as_typed(node, path));
    }
    settings.push_back(std::move(setting));
  }
  return settings;
}

}  // namespace tidemark::cli

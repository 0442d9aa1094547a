#pragma once

#include <optional>
#include <string>
#include <vector>

#include "io/disk.h"

namespace tidemark::cli {

struct SettingValue {
  std::string text;                   // a string's content, or anything else as the file spells it
  std::optional<std::string> number;  // in plain decimals, if it is one
};

// A key of a TOML file, with its value or its array's values.
struct Setting {
  std::string name;
  std::vector<SettingValue> values;
  unsigned line = 0;
};

std::vector<Setting> read_config_file(const Path& path);

struct ConfigTable {
  std::vector<Setting> settings;
  unsigned line = 0;
};

// The settings at the top of the file, and each [[name]] table. It must have one.
std::pair<std::vector<Setting>, std::vector<ConfigTable>> read_config_tables(const Path& path,
                                                                             std::string_view name);

}  // namespace tidemark::cli

#pragma once

#include <string>
#include <vector>

#include "io/disk.h"

namespace tidemark::cli {

// A key of a TOML file, with its value or its array's values as they would be typed on the command line.
struct Setting {
  std::string name;
  std::vector<std::string> values;
  unsigned line = 0;
};

std::vector<Setting> read_config_file(const Path& path);

}  // namespace tidemark::cli

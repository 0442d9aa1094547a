// A directory that stands for the system's root, with the given files under it.
#pragma once

#include <fstream>

#include "support/temp_directory.h"

namespace tidemark {

class FakeRoot : public TempDirectory {
 public:
  using Files = std::initializer_list<std::pair<const char*, const char*>>;

  explicit FakeRoot(Files files) {
    for (const auto& [name, content] : files) {
      std::filesystem::create_directories((path() / name).parent_path());
      std::ofstream(path() / name) << content;
    }
  }
};

}  // namespace tidemark

#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "io/disk.h"

namespace tidemark {

// A new directory on the real disk, removed with all that it holds.
class TempDirectory {
 public:
  TempDirectory() {
    std::string name = std::filesystem::temp_directory_path() / "tidemark-test-XXXXXX";
    TIDEMARK_CHECK(::mkdtemp(name.data()) != nullptr);
    path_ = name;
  }
  TempDirectory(const TempDirectory&) = delete;
  ~TempDirectory() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  [[nodiscard]] const Path& path() const { return path_; }
  Path operator/(const Path& name) const { return path_ / name; }

 private:
  Path path_;
};

}  // namespace tidemark

#include "base/release.h"

namespace tidemark {

std::string_view release_name() { return TIDEMARK_VERSION; }

bool is_outdated_release(std::string_view name) {
  return name.empty() || name.starts_with("0.1.") || name.starts_with("0.2.") || name.starts_with("0.3.") ||
         name.starts_with("0.4.");
}

}  // namespace tidemark

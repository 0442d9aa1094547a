// For one experiment: TIDEMARK_WITHOUT lists parts of the memory plumbing to leave out.
#pragma once

#include <cstdlib>
#include <string_view>

namespace tidemark {

inline bool without(std::string_view part) {
  const char* parts = std::getenv("TIDEMARK_WITHOUT");
  return parts != nullptr && std::string_view(parts).contains(part);
}

}  // namespace tidemark

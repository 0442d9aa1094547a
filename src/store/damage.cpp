#include "store/damage.h"

namespace tidemark {

std::vector<Damage> unreadable_parts(const std::vector<Damage>& damage) {
  std::vector<Damage> parts;
  for (const Damage& page : damage) {
    if (page.values.empty()) parts.push_back(page);
    parts.insert(parts.end(), page.values.begin(), page.values.end());
  }
  return parts;
}

}  // namespace tidemark

#include "base/release.h"

namespace tidemark {

std::string_view release_name() { return TIDEMARK_VERSION; }

}  // namespace tidemark

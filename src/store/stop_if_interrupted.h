#pragma once

#include "base/attempt.h"
#include "store/disk/health.h"

namespace tidemark {

// A change is ready for an Error wherever one can come. Anything else, such as a lack of memory, can come
// between its record and the move of the tip, so nothing more may be written until the log is replayed.
template <class Change>
auto stop_if_interrupted(Health& health, const Change& change) try {
  return change();
} catch (const Error&) {
  throw;
} catch (const std::exception& error) {
  std::ignore = attempt([&] { health.insist([&] { throw Error(Code::kIo, error.what()); }); });
  throw;
}

}  // namespace tidemark

#pragma once

#include <fmt/format.h>

#include <map>
#include <stdexcept>
#include <string>

namespace tidemark::sim {

// A promise was broken. It is not an Error, so no code under test takes it for an expected failure.
class Violation : public std::logic_error {
 public:
  using std::logic_error::logic_error;
};

template <class... Args>
void expect(bool holds, fmt::format_string<Args...> otherwise, Args&&... args) {
  if (!holds) throw Violation(fmt::format(otherwise, std::forward<Args>(args)...));
}

// How often each thing happened in a run, to show that the faults bite.
using Tally = std::map<std::string, uint64_t, std::less<>>;

}  // namespace tidemark::sim

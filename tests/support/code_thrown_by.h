#pragma once

#include <optional>

#include "base/error.h"

namespace tidemark {

template <class Call>
std::optional<Code> code_thrown_by(const Call& call) {
  try {
    call();
  } catch (const Error& error) {
    return error.code();
  }
  return std::nullopt;
}

}  // namespace tidemark

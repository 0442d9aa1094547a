#pragma once

#include <expected>
#include <type_traits>

#include "base/error.h"

namespace tidemark {

// What `work` returns, or the Error that it throws.
template <class Work>
auto attempt(Work&& work) -> std::expected<decltype(work()), Error> try {
  if constexpr (std::is_void_v<decltype(work())>) {
    work();
    return {};
  } else {
    return work();
  }
} catch (const Error& error) {
  return std::unexpected(error);
}

}  // namespace tidemark

// The words of one RESP request. The first is the command.
#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

#include "base/printable.h"

namespace tidemark::server {

using Arguments = std::span<const Bytes>;

// Whether `word` is `upper`, in any case.
inline bool is_word(Bytes word, Bytes upper) {
  return std::ranges::equal(word, upper, {}, [](char c) { return c >= 'a' && c <= 'z' ? c - 'a' + 'A' : c; });
}

// Whether the request has that subcommand, and so many words after it.
inline bool asks(Arguments request, Bytes upper, size_t operands) {
  return request.size() == 2 + operands && is_word(request[1], upper);
}

// The start of a client's word, for an error.
inline std::string shown(Bytes word) { return printable(word.substr(0, 32)); }

// A copy, for a request that outlives the connection's input.
class OwnedArguments {
 public:
  explicit OwnedArguments(Arguments arguments)
      : block_(std::make_unique_for_overwrite<Bytes[]>(memory_for(arguments) / sizeof(Bytes) + 1)),
        count_(arguments.size()) {
    auto* next = reinterpret_cast<char*>(block_.get() + count_);
    for (size_t i = 0; i < count_; ++i) {
      block_[i] = {next, arguments[i].size()};
      next += arguments[i].copy(next, arguments[i].size());
    }
  }

  static size_t memory_for(Arguments arguments) { return bytes_in(arguments) + arguments.size_bytes(); }
  [[nodiscard]] Arguments get() const { return {block_.get(), count_}; }

 private:
  static size_t bytes_in(Arguments arguments) {
    size_t size = 0;
    for (const Bytes argument : arguments) size += argument.size();
    return size;
  }

  std::unique_ptr<Bytes[]> block_;  // the views, and then their bytes
  size_t count_;
};

}  // namespace tidemark::server

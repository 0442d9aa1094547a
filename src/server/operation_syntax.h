// The names of a commit's operations and of their operands, in both protocols.
#pragma once

#include <array>

#include "server/resp_arguments.h"
#include "store/commit.h"

namespace tidemark::server {

struct OperationSyntax {
  Bytes word;
  Operation::Kind kind;
  Bytes first;
  Bytes second;  // empty if it takes one

  [[nodiscard]] size_t operands() const { return second.empty() ? 1 : 2; }
};

inline const OperationSyntax* find_operation(Bytes word) {
  static constexpr std::array<OperationSyntax, 7> kOperations = {{
      {"PUT", Operation::Kind::kPut, "key", "value"},
      {"DEL", Operation::Kind::kErase, "key", ""},
      {"DELRANGE", Operation::Kind::kEraseRange, "start", "end"},
      {"IF", Operation::Kind::kRequire, "key", "value"},
      {"IFABSENT", Operation::Kind::kRequireAbsent, "key", ""},
      {"ADD", Operation::Kind::kAdd, "key", "amount"},
      {"IFUNWRITTEN", Operation::Kind::kRequireUnwritten, "key", "version"},
  }};
  for (const OperationSyntax& syntax : kOperations) {
    if (is_word(word, syntax.word)) return &syntax;
  }
  return nullptr;
}

}  // namespace tidemark::server

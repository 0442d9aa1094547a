// What LASTREAD tells.
#pragma once

#include "page/ref.h"

namespace tidemark::server {

// Of a read between a transaction's writes, which sees a state that no version has.
constexpr Version kNoVersion = UINT64_MAX;

struct LastRead {
  Version version = 0;  // none yet
  uint64_t restore_id = 0;
  uint64_t epoch = 0;
};

}  // namespace tidemark::server

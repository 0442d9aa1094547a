// A dictionary outlives the records that it was trained on, so it may hold only what is peculiar to none.
#pragma once

#include <span>
#include <string>

#include "base/bytes.h"

namespace tidemark {

// The runs of `text` that at least `least` of the samples contain whole, each once. They are sorted, so their
// order does not tell which followed which.
std::string shared_text(Bytes text, std::span<const Bytes> samples, size_t least);

}  // namespace tidemark

// Invented names and sentences in five languages, with words as unevenly used as real ones.
#pragma once

#include <string>

#include "workload/random.h"

namespace tidemark::workload {

constexpr size_t kLanguages = 5;

// Below kLanguages. Most text is in the first.
size_t draw_language(SplitMix& random);
std::string draw_name(SplitMix& random, size_t language);
// A third are stock phrases, which recur word for word.
std::string draw_sentence(SplitMix& random, uint64_t most_words);

}  // namespace tidemark::workload

// Finds, from a sample of its rows, what a series is best guessed from.
#pragma once

#include "transfer/pack/columns/guess.h"
#include "transfer/pack/columns/series_writer.h"

namespace tidemark::columns {

struct Source {
  uint32_t code = kNoGuess;
  const Series* series = nullptr;  // from kFirstSeries on

  static Source of(const Series& series) { return {kFirstSeries + series.index, &series}; }
};

struct Guess {
  Source line_source;
  Line line;
  Source memo_source;
  float bits = 0;  // about what each number then takes
};

// `label_bits` has what each label takes without a guess, if the series is of labels.
Guess choose_guess(const Series& series, std::span<const uint32_t> rows,
                   std::span<const Series* const> sources, std::span<const float> label_bits);

}  // namespace tidemark::columns

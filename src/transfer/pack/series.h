// Codes a series of numbers as what is left after the best of three guesses at each: nothing, the number
// before it, or a multiple of the number beside it in another series (as a time follows a version).
#pragma once

#include "transfer/pack/histogram.h"

namespace tidemark {

// Each is as long as the series.
using RelatedSeries = std::span<const Numbers* const>;

void put_series(RangeEncoder& out, const Numbers& series, RelatedSeries related = {});
Numbers read_series(RangeDecoder& in, size_t count, RelatedSeries related = {});

}  // namespace tidemark

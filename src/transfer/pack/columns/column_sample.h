// Judges from a sample of a column's fields how they are best held.
#pragma once

#include <optional>

#include "transfer/pack/columns/column_writer.h"
#include "transfer/pack/columns/scanner.h"

namespace tidemark::columns {

// Nothing unless the fields have numbers, and few patterns.
std::optional<PatternFinder> finder_for(const Column& column);
// Whether nearly all end with a number of some digits.
bool has_tails(const Column& column);
// Those digits, without any zeros in front.
Bytes tail_of(Bytes field);
// Whether most of a field is what the one before begins with, as in a list of paths.
bool begin_alike(const Column& column);
// How many of the keys' first parts are better held as words of a dictionary than as text. Often none.
size_t heads_of(const Column& keys);
// A key's first part, with the punctuation that ends it. Empty if it has none.
Bytes head_of(Bytes key);
// Whether it is text, and has enough fields for the next function.
bool may_be_cut(const Column& column);
// kPiece or kWord, if the fields have parts of their own in a few arrangements, as URLs and lines of a log
// do.
std::optional<Context::Ending> finer_ending_for(const Column& column);

}  // namespace tidemark::columns

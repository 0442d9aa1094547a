// CSV with a header, and rows of its width.
#pragma once

#include "cli/records/csv_rows.h"

namespace tidemark::cli {

// Whether its cells hold nothing but spaces and tabs.
bool is_blank(CsvRow row);

// The separator is the one with which `is_header` accepts the first row. `take_header` gets that row,
// whatever it is.
void read_csv_table(InputFile& file, const std::function<bool(CsvRow)>& is_header,
                    const CsvRowSink& take_header, const CsvRowSink& take_row);

}  // namespace tidemark::cli

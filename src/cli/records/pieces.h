// Cuts a file into pieces of whole records, parses them side by side, and visits the results one at a time in
// the file's order. Both happen on other threads, so that a pipe that blocks the reader holds no record back.
#pragma once

#include <deque>
#include <memory>
#include <utility>

#include "cli/records/record.h"
#include "io/spare_threads.h"

namespace tidemark::cli {

// `end_of_records` is given each block in turn, and says where its last whole record ends, or zero. `parse`
// turns a std::string into what `visit` takes. Throws what a visit threw, and no visit follows that one.
void read_in_pieces(InputFile& file, Bytes first_block, auto end_of_records, const auto& parse,
                    const auto& visit) {
  constexpr size_t kAhead = 4;
  // So that a parser can pad its text without moving it.
  constexpr size_t kSpareBytes = 64;
  // Each keeps the one before it until that has been visited, so none is cancelled ahead of a later one.
  std::deque<std::shared_ptr<SpareTask>> visits;
  std::string unfinished;
  const auto end_piece = [&](Bytes tail, size_t left_ahead) {
    unfinished.reserve(unfinished.size() + tail.size() + kSpareBytes);
    auto work = [&, text = std::exchange(unfinished.append(tail), {}),
                 before = visits.empty() ? nullptr : visits.back()]() mutable {
      const auto piece = parse(std::move(text));
      if (before) std::exchange(before, nullptr)->finish();
      visit(piece);
    };
    visits.push_back(std::make_shared<SpareTask>(system_spare_threads().start(std::move(work))));
    for (; visits.size() > left_ahead; visits.pop_front()) visits.front()->finish();
  };
  for (Bytes block = first_block; !block.empty() && unfinished.size() <= kMaxRecordText;
       block = file.next_block()) {
    const size_t end = end_of_records(block);
    if (end > 0) end_piece(block.substr(0, end), kAhead);
    unfinished.append(block.substr(end));
  }
  end_piece({}, 0);
}

}  // namespace tidemark::cli

// A leaf without large values, as runs of other leaves' cells and the new cells between them. Making its page
// copies each run at once.
#pragma once

#include <span>

#include "page/page.h"

namespace tidemark {

class SplicedLeaf {
 public:
  void clear();
  // Keys must ascend. What is added stays alive and unchanged until the page has been made.
  void add_run(const Page& from, size_t first, size_t end);
  void add_cell(const Key& key, Bytes value, Version stamp, Version written);

  [[nodiscard]] size_t count() const { return count_; }
  // These two need a cell.
  [[nodiscard]] Key first_key() const;
  [[nodiscard]] Key last_key() const;
  // As encoded_size() of its cells.
  [[nodiscard]] size_t size() const;
  // As cell_size(), of the new cells together.
  [[nodiscard]] size_t new_bytes() const { return new_bytes_; }
  // No stamp in the runs is above `runs_until`.
  [[nodiscard]] Version newest_stamp(Version runs_until) const;

  // It must fit.
  void fill(Page& page) const;
  void append_cells(Cells& out) const;

 private:
  // A run, or else one new cell.
  struct Piece {
    const Page* from = nullptr;
    uint32_t first = 0;
    uint32_t end = 0;
    Key key;
    Bytes value;
    Version stamp = 0;
    Version written = 0;

    [[nodiscard]] Cell new_cell() const {
      return {.key = key, .value = value, .stamp = stamp, .written = written};
    }
  };

  [[nodiscard]] size_t prefix() const;

  std::vector<Piece> pieces_;
  size_t count_ = 0;
  size_t run_bytes_ = 0;  // as new_bytes_
  size_t new_bytes_ = 0;
  Version newest_ = 0;  // of the new cells
};

}  // namespace tidemark

// Finds the byte patch between the flat forms of two leaves without large values. It pairs their cells by
// key, and so searches only the bytes of those that differ.
#pragma once

#include "base/byte_patch.h"
#include "page/page.h"

namespace tidemark {

class LeafComparison {
 public:
  // `flat` is the flat form of `leaf`.
  static std::string patch(const Page& old, const Page& leaf, Bytes flat);

 private:
  struct Side {
    explicit Side(const Page& leaf);
    // Where a cell's length and its bytes are in the flat form.
    [[nodiscard]] size_t length_at(size_t index) const { return lengths + sizeof(uint16_t) * index; }
    [[nodiscard]] size_t bytes_at(size_t index) const { return length_at(count) + page.cell_start(index); }
    // With its flags.
    [[nodiscard]] size_t length(size_t index) const { return page.slot(index) - page.cell_start(index); }
    [[nodiscard]] Bytes cells(size_t first, size_t end) const {
      return {page.cell_area() + page.cell_start(first), page.cell_area() + page.cell_start(end)};
    }

    const Page& page;
    size_t count;
    size_t lengths;
    size_t next = 0;
  };

  // Each list ascends.
  struct Copies {
    std::vector<ByteCopy> of_head;
    std::vector<ByteCopy> of_cells;
  };

  LeafComparison(const Page& old, const Page& leaf, Copies& copies)
      : old_(old), new_(leaf), copies_(copies) {}
  void compare_all();
  void pass_same_cells();
  void search_cell(size_t like);

  Side old_;
  Side new_;
  Copies& copies_;
};

}  // namespace tidemark

// Follows the instructions of one leaf in one pass, by the held leaves' indexes. It takes any leaf that has
// no large value, whether it keeps a held leaf's range or comes of a split or a merge.
#pragma once

#include <deque>

#include "page/spliced_leaf.h"
#include "transfer/held_pages.h"
#include "transfer/patch.h"

namespace tidemark {

class LeafSplicer {
 public:
  struct HeldLeaf {
    Ref ref;
    PageHandle page;
  };
  // Reads a held leaf, on the path to that key. Throws LocalDamage.
  using Load = std::function<PageHandle(const Ref&, const Key&)>;

  LeafSplicer(HeldPages& held_pages, Version target, Load load)
      : held_pages_(held_pages), target_(target), load_(std::move(load)) {}

  // The reader is just past the leaf's opening, and is left past its closing. `same_range` may name the held
  // leaf with these bounds. False, with the reader as it was, if the leaf has to go cell by cell: it or a
  // held leaf has a large value, it ends in another chunk, or an instruction is wrong.
  bool follow(InstructionReader& reader, const Key& low, const Key& high, const Ref* same_range);

  // These three are of the last that it has followed.
  [[nodiscard]] const SplicedLeaf& leaf() const { return leaf_; }
  [[nodiscard]] Version birth() const { return birth_; }
  // Those that it has looked at, in order.
  [[nodiscard]] std::span<const HeldLeaf> sources() const { return std::span(held_).last(sources_); }

 private:
  bool carry_out(const Instruction& instruction);
  bool close(const Instruction& closing, const Key& high);
  bool copy(std::optional<uint64_t> count);
  bool change_held_cell(Op op, const Record& record);
  bool add_literal(const Record& record);
  bool add_cell(const Key& key, Bytes value, Version stamp);
  Bytes whole_key(Bytes rest);
  // The lowest key that no cell has passed.
  const std::string& cursor();

  // Whether the held leaf that it is in has a cell from the cursor on. `next_` is then the first.
  bool has_next();
  // Both put `next_` at the first cell from that key on, or at the leaf's end. The second finds the leaf too.
  bool enter(const Ref& ref, Bytes key);
  bool find(Bytes key);
  // The same, but it goes on to the next leaves until it has a cell.
  bool reach_a_cell(Bytes key);
  [[nodiscard]] const Page& held() const { return *held_.back().page; }

  HeldPages& held_pages_;
  const Geometry geometry_ = held_pages_.pages().geometry();
  const Version target_;
  const Load load_;
  FieldPatcher field_patcher_;

  SplicedLeaf leaf_;
  Version birth_ = 0;
  Key low_;
  // The first may be only the leaf before's, since the two halves of a split need the same.
  std::vector<HeldLeaf> held_;
  size_t sources_ = 0;
  size_t next_ = 0;           // the first held cell that has not been passed...
  Bytes passed_;              // ...unless it is at or below this new cell's key
  uint64_t written_age_ = 0;  // from kWritten, for the next cell
  uint64_t key_prefix_ = 0;   // from kKeyPrefix, likewise
  std::deque<std::string> kept_;
  std::string cursor_;
};

}  // namespace tidemark

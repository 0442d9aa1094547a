// Follows a chunk down interior pages that keep the key range of a held page, which nearly all do. It goes by
// the held pages' indexes, with no search and no cursor, and notes only the children that change.
//
// Each call that returns false has done nothing, and leaves that instruction to the ChunkBuilder after
// spill(). So does an instruction that is wrong.
#pragma once

#include "store/draft.h"
#include "transfer/instruction.h"
#include "transfer/rebuild_state.h"

namespace tidemark {

class Amender {
 public:
  // Reads a held page, on the path to that key. Throws LocalDamage.
  using Load = std::function<PageHandle(const Ref&, const Key&)>;
  // The keys last until the next call.
  struct Child {
    Ref ref;
    Key low;
    Key high;
  };

  // Its first page is the state's top one, and its others are not in the state.
  Amender(Draft& draft, RebuildState& state, Load load)
      : draft_(draft), state_(state), load_(std::move(load)) {}

  [[nodiscard]] bool active() const { return depth_ > 0; }
  // Of the page that is open, while it is active.
  [[nodiscard]] unsigned level() const { return path_[depth_ - 1].page->level(); }

  // For the interior page that was just opened, whose range is that of `held`.
  void begin(const Subtree& held);
  // Of another interior page.
  bool open(const Instruction& opening);
  // The held leaf whose place the opening takes, without reading it.
  [[nodiscard]] std::optional<Child> leaf_for(const Instruction& opening);
  // Just after that, in place of opening and closing it.
  void replace_child(const Ref& child);
  // Without a count, the rest.
  bool copy(std::optional<uint64_t> count);
  // Without a birth, that of its newest child.
  bool close(std::optional<Version> birth);
  // Once it is no longer active.
  [[nodiscard]] const Ref& result() const { return result_; }

  // Turns its pages into open pages of the state, and sets the cursor.
  void spill();

 private:
  struct Visit {
    Child held;
    PageHandle page;
    size_t next = 0;  // the first held child that has not been passed
    Version newest = 0;
    std::vector<Amendment> amendments;

    [[nodiscard]] Key low_of(size_t index) const {
      return index == 0 ? held.low : index == page->count() ? held.high : page->key(index);
    }
  };

  void enter(const Child& held);
  [[nodiscard]] std::optional<Child> child_for(const Instruction& opening);
  [[nodiscard]] bool ends_as_held(const Visit& parent, const Instruction& opening);
  Visit& top() { return path_[depth_ - 1]; }

  Draft& draft_;
  RebuildState& state_;
  const Load load_;
  std::vector<Visit> path_;
  size_t depth_ = 0;
  KeyRange range_;  // of the first page
  std::string low_;
  Ref result_;
};

}  // namespace tidemark

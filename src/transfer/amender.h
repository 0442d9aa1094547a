// Follows a chunk down pages that keep the key range of a held page, which nearly all do. It goes by the
// held pages' indexes, with no search and no cursor, and notes only what changes.
//
// Each call that returns false has done nothing, and leaves that instruction to the ChunkBuilder after
// spill(). So does an instruction that is wrong.
#pragma once

#include "store/draft.h"
#include "transfer/instruction.h"
#include "transfer/leaf_patching.h"
#include "transfer/rebuild_state.h"

namespace tidemark {

class Amender {
 public:
  // Its first page is the state's top one, and its others are not in the state.
  Amender(Draft& draft, const PageSource& pages, RebuildState& state, LeafPatching* patching)
      : draft_(draft), pages_(pages), state_(state), patching_(patching) {}

  [[nodiscard]] bool active() const { return depth_ > 0; }
  [[nodiscard]] bool in_leaf() const { return active() && path_[depth_ - 1].page->is_leaf(); }
  // Of the page that is open, while it is active.
  [[nodiscard]] unsigned level() const { return path_[depth_ - 1].page->level(); }
  // With `prompt`, it does not begin a page that it would have to wait for, and notes that.
  void set_prompt(bool prompt) {
    prompt_ = prompt;
    live_ = live_ || prompt;
  }
  [[nodiscard]] bool met_the_disk() const { return prompt_ && met_the_disk_; }

  // For the page that was just opened, whose range is that of `held`. Throws LocalDamage, as does open().
  void begin(const Subtree& held);
  bool open(const Instruction& opening);
  // The held leaf whose place the opening takes, without reading it.
  [[nodiscard]] std::optional<Ref> leaf_for(const Instruction& opening);
  // Just after that, in place of opening and closing it.
  void replace_leaf(const Ref& leaf) { amend(top().next + 1, Cell{.ref = leaf}); }
  // Without a count, the rest.
  bool copy(std::optional<uint64_t> count);
  // These three are for a leaf. The first held cell at or after both `key` and the cursor.
  std::optional<Cell> next_cell(Bytes key);
  // Adds a small cell in place of the last next_cell(), or anywhere after the cursor.
  void replace(const Cell& cell);
  bool add(const Cell& cell);
  // Without a birth, that of its newest entry.
  bool close(std::optional<Version> birth);
  // Once it is no longer active.
  [[nodiscard]] const Ref& result() const { return result_; }

  // In a leaf.
  [[nodiscard]] std::string cursor() const;
  // Keeps the bytes while the leaf is open.
  Bytes keep(std::string bytes) { return kept_.emplace_front(std::move(bytes)); }
  // Turns its pages into open pages of the state, and sets the cursor.
  void spill();

 private:
  struct Visit {
    Ref held;
    PageHandle page;
    Key low;
    Key high;
    size_t next = 0;  // the first held entry that has not been passed
    Version newest = 0;
    std::vector<Amendment> amendments;
  };

  bool enter(const Ref& held, unsigned level, const Key& low, const Key& high);
  [[nodiscard]] bool ends_as_held(const Visit& parent, const Instruction& opening);
  void amend(size_t end, std::optional<Cell> cell);
  [[nodiscard]] std::optional<Key> last_key() const;
  Visit& top() { return path_[depth_ - 1]; }

  Draft& draft_;
  const PageSource& pages_;
  RebuildState& state_;
  LeafPatching* patching_;
  std::vector<Visit> path_;
  size_t depth_ = 0;
  size_t found_ = 0;  // by next_cell()
  KeyRange range_;    // of the first page
  std::forward_list<std::string> kept_;
  std::string low_;
  Ref result_;
  bool prompt_ = false;
  bool live_ = false;  // a step, which began promptly. If it fails, the body that follows checks every page.
  bool met_the_disk_ = false;
};

}  // namespace tidemark

// A tree that is being built, bottom-up, beside the store's newest version. No reader sees any of it until
// the store adopts its root. One thread at a time adds pages, except through build_part.
#pragma once

#include <functional>
#include <span>

#include "page/spliced_leaf.h"
#include "store/snapshot.h"

namespace tidemark {

struct Target {
  Ref root;
  Label label;  // its version is never below the store's
};

// A leaf with no large value, as a byte patch on the flat form of a held leaf that overlaps it.
struct PatchedLeaf {
  Ref held;
  bool amends = false;  // it takes that one's place, as with Draft::amend_leaf
  Version birth = 0;
  Bytes patch;
  PageHandle built{};  // the leaf itself, which no other holds; or else:
  Digest hash{};
};

// A leaf as another node has compressed it.
struct StoredLeaf {
  Bytes flat;        // what the content expands to
  Bytes content;     // a zstd frame, unless it is as long as that
  Bytes dictionary;  // empty if it needs none
};

// New pages may point to the draft's own pages and to the base's, each from one parent. A Ref taken from the
// base keeps its birth and its key range. The store works out which pages the finished tree leaves unused.
class Draft {
 public:
  virtual ~Draft() = default;
  [[nodiscard]] virtual const Snapshot& base() const = 0;
  // Loads the draft's pages and the base's.
  [[nodiscard]] virtual const PageSource& pages() const = 0;

  // Throws Error(kCorrupt) if the cells cannot be a page. `held` may name a page of the base, which is
  // returned in place of a new one if it is sound and the same in every way.
  virtual Ref add_page(unsigned level, std::span<const Cell> cells, Version birth,
                       const Ref* held = nullptr) = 0;
  // As add_page, for a leaf that is known to fit and to be in order.
  virtual Ref add_leaf(const SplicedLeaf& leaf, Version birth, const Ref* held) {
    Cells cells;
    leaf.append_cells(cells);
    return add_page(0, cells, birth, held);
  }
  // As add_page, for the cells of that leaf. A draft that stores it can keep the content as it is.
  virtual Ref add_stored_leaf(std::span<const Cell> cells, Version birth, const StoredLeaf& /*leaf*/) {
    return add_page(0, cells, birth);
  }
  // The pages of a value for which Geometry::is_large holds. `held` is as above.
  virtual Ref add_value(Bytes value, Version birth, const Ref* held = nullptr) = 0;
  // Says whose value add_value is about to get, and which cells come before it in its leaf.
  virtual void announce_value(std::span<const Cell> /*before*/, Bytes /*key*/, Bytes /*value*/) {}
  // As add_page, for an interior page that takes the place of `held` and has its key range. Each new child
  // was made by one of these two calls too. The tree must come to reach it.
  virtual Ref amend_page(const Ref& held, const Page& page, std::span<const Amendment> amendments,
                         Version birth) = 0;
  // Likewise for a leaf. The held one has no large value either.
  virtual Ref amend_leaf(const Ref& /*held*/, const Page& /*page*/, const SplicedLeaf& leaf, Version birth) {
    return add_leaf(leaf, birth, nullptr);
  }
  // Adds the leaf without reading the held one, and so checks the patch only when the leaf is read. Nothing
  // if it cannot, which a draft that wants patches always can with a built leaf.
  virtual std::optional<Ref> patch_leaf(PatchedLeaf /*leaf*/) { return std::nullopt; }
  // Whether built leaves are best given that way too: memory is short, or the log is to have their patches.
  [[nodiscard]] virtual bool wants_patches() const { return false; }
  // Says that later pages are built on this finished tree of the draft's, in place of the base. Amending may
  // then alter that tree, so the draft is of no use after an error.
  virtual void build_on(const Ref& /*root*/) {}
  // Says that the tree now being built is the last and will be hashed, which is cheaper as its pages are
  // made.
  virtual void expect_hashing() {}
  // Gives `build` a draft of its own, whose pages join this one's if it returns. Several threads may call
  // this at once.
  virtual void build_part(const std::function<void(Draft&)>& build) = 0;
  // Likewise for one thread that is about to add many pages, which a part of its own may do faster.
  virtual void build_many(const std::function<void(Draft&)>& build) { build(*this); }
  // A part's Ref lasts until a page points to it, or the part ends. This gives one that outlasts the part.
  virtual Ref lasting(const Ref& ref) { return ref; }
};

// A draft whose pages go straight into free places of the data file, so that it can be of any size.
// After Error(kNoSpace) from any call, earlier Refs stay valid and the call can be repeated.
class Staging : public Draft {
 public:
  // Makes the pages so far durable, with the caller's note of where it is, which may hold their Refs.
  virtual void save(Bytes progress) = 0;
  // As save(), and frees every staged page that the roots do not reach. If it throws kNoSpace with the new
  // note in progress(), they are freed all the same. Roots of the last note need no room on the disk.
  virtual void save_only(std::span<const Ref> roots, Bytes progress) = 0;
  // After save_only(). If the pages that it kept leave much of their room unusable, writes some of them
  // again, and returns the roots that then stand for the same pages. The next save_only() frees the room.
  virtual std::optional<std::vector<Ref>> compact(std::span<const Ref> roots) = 0;
  // The last note saved, also after a restart. Empty at first.
  [[nodiscard]] virtual Bytes progress() const = 0;
  [[nodiscard]] virtual uint64_t staged_bytes() const = 0;
};

}  // namespace tidemark

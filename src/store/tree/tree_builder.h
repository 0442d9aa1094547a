// What all drafts share: checking cells that came from outside, and keeping the base's page where it is the
// same.
#pragma once

#include <functional>
#include <mutex>

#include "page/page_hasher.h"
#include "store/draft.h"
#include "store/tree/leaf_patcher.h"
#include "store/tree/step_lister.h"

namespace tidemark {

class TreeBuilder {
 public:
  // Takes a filled page, and gives its Ref.
  using Keep = std::function<Ref(const std::function<void(Page&)>& fill, Version birth)>;

  TreeBuilder(const PageSource& pages, Keep keep) : pages_(pages), keep_(std::move(keep)) {}
  Ref add_page(unsigned level, std::span<const Cell> cells, Version birth, const Ref* held);
  Ref add_leaf(const SplicedLeaf& leaf, Version birth, const Ref* held);
  Ref add_value(Bytes value, Version birth, const Ref* held);
  Ref amend_page(const Page& held, std::span<const Amendment> amendments, Version birth);

 private:
  Ref add_filled(const std::function<void(Page&)>& fill, Version birth, const Ref* held);
  void require_page(unsigned level, std::span<const Cell> cells) const;

  const PageSource& pages_;
  Keep keep_;
};

// A draft whose pages stay in memory, as part of `change`.
class MemoryDraft final : public Draft {
 public:
  // It tells the lister, if any, of each leaf.
  MemoryDraft(const Snapshot& base, TreeChange& change, StepLister* lister = nullptr);
  [[nodiscard]] const Snapshot& base() const override { return base_; }
  [[nodiscard]] const PageSource& pages() const override { return base_.pages(); }
  Ref add_page(unsigned level, std::span<const Cell> cells, Version birth,
               const Ref* held = nullptr) override {
    return builder_.add_page(level, cells, birth, held);
  }
  Ref add_leaf(const SplicedLeaf& leaf, Version birth, const Ref* held) override {
    return builder_.add_leaf(leaf, birth, held);
  }
  Ref add_value(Bytes value, Version birth, const Ref* held = nullptr) override {
    return builder_.add_value(value, birth, held);
  }
  Ref amend_page(const Ref& held, const Page& page, std::span<const Amendment> amendments,
                 Version birth) override;
  Ref amend_leaf(const Ref& held, const Page& page, const SplicedLeaf& leaf, Version birth) override;
  std::optional<Ref> patch_leaf(PatchedLeaf leaf) override;
  [[nodiscard]] bool wants_patches() const override { return lister_ != nullptr || patcher_.saves_memory(); }
  void build_part(const std::function<void(Draft&)>& build) override;
  void build_on(const Ref& root) override;
  void expect_hashing() override { hashing_ = true; }
  // Drops the pages, of the base and of the draft, that `root` does not reach.
  void finish(const Ref& root);

 private:
  // Null unless the held page is its own, and may be changed in place.
  [[nodiscard]] Page* page_to_alter(const Ref& held) const;
  // As Page::only_repointed. Only where memory is short, since a patch then builds on unread records.
  [[nodiscard]] bool stays_only_repointed(const Ref& held, std::span<const Amendment> amendments) const;
  Ref altered(Page& own, Version birth);
  Ref in_place_of(const Ref& held, const Ref& added);
  std::optional<Ref> patch_listed(PatchedLeaf& leaf);
  void hash_in_turn(Page& page);
  void hash_parents();

  const Snapshot& base_;
  TreeChange& change_;
  StepLister* const lister_;
  // Since the last finished tree, which is `root_`. Only the added pages need a search for what they replace.
  Ref root_;
  std::vector<const Page*> added_;
  std::vector<Ref> amended_;
  // It builds on a tree of its own, whose pages it alters in place. A part does not, since other threads may
  // be hashing them.
  bool composing_ = false;
  bool hashing_ = false;
  std::vector<std::vector<Page*>> parents_;  // not yet hashed, from level 1 up
  size_t unhashed_ = 0;                      // the pages made since those before them were
  PageHasher hasher_;
  LeafPatcher patcher_{base_.file(), change_};
  std::mutex parts_mutex_;
  TreeBuilder builder_;
};

}  // namespace tidemark

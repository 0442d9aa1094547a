// Turns a tree's listed pages into unsaved ones, which a checkpoint can save. The tree's hashes stay the
// same.
#pragma once

#include "store/tree/leaf_patcher.h"
#include "store/tree/listed_tree.h"

namespace tidemark {

class ListedBuilder {
 public:
  // Gives what stands in for a page that cannot be built. The key is one of that page.
  using OnDamage = std::function<Ref(const Ref& listed, const Key& key, const Error& why)>;

  struct Manner {
    bool in_use = false;  // the file loads the tree's pages, and unsaved ones may point to them
    bool blind = false;   // leaves stay pending, and are not read
  };

  ListedBuilder(PageFile& file, const ListedTree& tree, Manner manner)
      : file_(file), tree_(tree), manner_(manner) {}

  // Does all the reading for the keys from `from` on, up to about that many parents of leaves.
  void prepare(const Ref& root, std::string from, size_t most_parents);
  // Nothing if that went to the end.
  [[nodiscard]] const std::optional<std::string>& until() const { return until_; }
  // Returns the root with those keys' pages replaced. It may be a later one than was prepared. The change
  // drops the unsaved pages that it copies, and nothing of the lists' base.
  Ref build(const Ref& root, TreeChange& change, const OnDamage& on_damage);

 private:
  struct Building {
    TreeChange& change;
    LeafPatcher patcher;
    const OnDamage& on_damage;
  };

  [[nodiscard]] bool may_lead_to_listed(const Ref& ref) const;
  // The children that lie among its keys.
  [[nodiscard]] std::pair<size_t, size_t> children_of(const Page& page) const;
  PageHandle load(const Ref& ref);
  PageHandle try_load(const Ref& ref);
  void gather(const Ref& ref, const KeyRange& range, size_t most, std::vector<Ref>& parents);
  void prepare_leaves(const Page& parent, std::vector<Ref>& to_read);
  Ref build_page(const Ref& ref, const Key& low, Building& building);
  std::optional<Ref> build_pending(const Ref& leaf, Building& building);

  PageFile& file_;
  const ListedTree& tree_;
  const Manner manner_;
  const PageSource& pages_ = manner_.in_use ? static_cast<const PageSource&>(file_) : tree_;
  std::string from_;
  std::optional<std::string> until_;
  // Both by Ref::where
  boost::unordered_flat_map<uint64_t, PageHandle> loaded_;
  boost::unordered_flat_map<uint64_t, ListedTree::BasePatch> patches_;
};

}  // namespace tidemark

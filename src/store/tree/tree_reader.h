// Reads of the tree under one root. Each notes the key at which it met damage before throwing kCorrupt.
#pragma once

#include <boost/container/static_vector.hpp>

#include "store/commit.h"
#include "store/disk/page_file.h"
#include "store/snapshot.h"

namespace tidemark {

class TreeReader {
 public:
  TreeReader(PageFile& file, const Ref& root, Access access, TopPages* top = nullptr)
      : file_(file), root_(root), access_(access), top_(top) {}

  // In place of a damaged page, reads the same page of a later version, if one has it sound. What such a
  // reader returns must not outlive it.
  TreeReader& with_repairs() {
    uses_repairs_ = uses_cache(access_);
    return *this;
  }

  // Adds to the list the stored pages that it loads.
  TreeReader& listing(LoadedPages& pages) {
    listed_ = &pages;
    return *this;
  }

  // `key` is one that the page is for. Damage is noted there, for repair.
  [[nodiscard]] PageHandle load(const Ref& ref, const Key& key) const;
  [[nodiscard]] PageHandle leaf_for(Bytes key) const;
  // Loads the leaves that a TreeEditor is likely to read for this operation.
  void warm(const Operation& operation) const;
  void prefetch(Bytes key) const;
  // Goes down a level at a time, so that the reads of the pages above the leaves overlap too.
  void prefetch(std::span<const Operation> operations) const;
  // Waits for their leaves, and starts reading the siblings that a TreeEditor is likely to need.
  void prefetch_siblings(std::span<const Operation> operations) const;
  [[nodiscard]] bool contains(Bytes key) const;
  [[nodiscard]] std::optional<std::string> get(Bytes key) const;
  bool append_value(Bytes key, const BeforeValue& before, std::string& out, ValuePart part = {}) const;
  [[nodiscard]] std::optional<size_t> value_size(Bytes key) const;
  // Whether the key is there, and the version that put it, or else the last that can have erased it.
  [[nodiscard]] std::pair<bool, Version> last_write(Bytes key) const;
  [[nodiscard]] std::optional<std::string> first_key(const KeyRange& range) const;
  void scan(const KeyRange& range, Direction direction, const Visitor& visit,
            const BeforeLarge& before_large) const;
  void scan_keys(const KeyRange& range, Direction direction, const KeyVisitor& visit) const;
  // This tree's pointer to a page or value of another tree, if it has the same. `key` is one that it is for.
  [[nodiscard]] std::optional<Ref> find_same(const Ref& other, Bytes key) const;

 private:
  using Siblings = boost::container::static_vector<Ref, 2>;
  using CellVisitor = std::function<bool(const Cell&)>;
  // Calls `read` with copies of the damaged page or value until it does not throw. Returns whether one did.
  bool borrow(const Ref& damaged, Bytes key, const std::function<void(const Ref&)>& read) const;
  [[nodiscard]] PageHandle load_and_list(const Ref& ref) const;
  [[nodiscard]] PageHandle load_top(size_t slot, const Ref& ref, Bytes key) const;
  // Loads the leaf that holds `key`.
  [[nodiscard]] Siblings siblings_needed(Bytes key, const Operation& operation) const;
  void append_large(const Cell& cell, ValuePart part, std::string& out) const;
  [[nodiscard]] bool walk(const Ref& ref, const Key& low, const KeyRange& range, Direction direction,
                          const CellVisitor& visit) const;

  PageFile& file_;
  Ref root_;
  Access access_;
  TopPages* top_;
  bool uses_repairs_ = false;
  LoadedPages* listed_ = nullptr;
  mutable std::vector<SnapshotPtr> lenders_;  // which keep the repaired pages
};

}  // namespace tidemark

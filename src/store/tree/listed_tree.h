// The trees that lists of pages make of a snapshot's. Taking a list reads no page. A page is built when it is
// loaded, from the few of the snapshot's that overlap it, and is checked against its hash.
// One thread may add lists while any load.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <shared_mutex>

#include "store/snapshot.h"
#include "store/tree/page_list.h"

namespace tidemark {

class ListedTree final : public PageSource {
 public:
  explicit ListedTree(SnapshotPtr base) : base_(std::move(base)), root_(base_->root()) {}

  // Takes the list of the step after the last, and returns that step's root. Earlier roots stay valid.
  // Throws Error(kCorrupt), with nothing changed, if the list is malformed.
  Ref add(std::string list);

  // Throws Error(kLoading) for a leaf that needs one which was listed without a patch.
  [[nodiscard]] PageHandle load(const Ref& ref, Access access) const override;
  void prefetch(const Ref& ref) const override;
  [[nodiscard]] Geometry geometry() const override { return base_->pages().geometry(); }

 private:
  using Index = uint32_t;

  // It never moves or changes once it has been added.
  struct Entry {
    Digest hash;
    Version birth;
    Bytes patch;           // in its list
    const char* bounds{};  // the three, one after another
    uint16_t low_size;
    uint16_t high_size;
    uint16_t base_low_size;
    uint8_t level;
    bool patched;
    Index index{};
    Index first_of_list{};
    const Entry* earlier{};  // the last before it with the same fingerprint

    [[nodiscard]] Bytes low() const { return {bounds, low_size}; }
    [[nodiscard]] Bytes high() const { return {bounds + low_size, high_size}; }
    [[nodiscard]] Bytes base_low() const { return {bounds + low_size + high_size, base_low_size}; }
    [[nodiscard]] Ref ref() const;
  };

  // The snapshot's pages of one level, from the left.
  class StoredRow;

  static uint64_t fingerprint(unsigned level, Bytes low);
  // Null for a page of the snapshot.
  [[nodiscard]] const Entry* entry_of(const Ref& ref) const;
  // The last page before `end` that begins there, or null.
  [[nodiscard]] const Entry* find(unsigned level, Bytes low, Index end) const;
  // The same, among `from` and those that it leads to.
  static const Entry* find_from(const Entry* from, unsigned level, Bytes low, Index end);
  void build_interior(const Entry& entry, Access access, Page& page) const;
  void build_leaf(const Entry& entry, Access access, Page& page) const;

  const SnapshotPtr base_;
  Ref root_;
  std::vector<std::unique_ptr<const std::string>> viewed_;  // the lists, and their bounds
  mutable std::shared_mutex mutex_;                         // for the two below, and never across a read
  std::deque<Entry> entries_;
  boost::unordered_flat_map<uint64_t, const Entry*> last_;  // by fingerprint
};

}  // namespace tidemark

// The trees that lists of pages make of a snapshot's. Taking a list reads no page. A page is built when it is
// loaded, from the few of the snapshot's that overlap it, and is checked against its hash.
// Any threads may load at once, but not beside add().
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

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
  static constexpr Index kNone = UINT32_MAX;

  struct Entry {
    Digest hash;
    Version birth;
    Bytes patch;  // in its list
    uint64_t bounds_start;
    uint16_t low_size;
    uint16_t high_size;
    uint16_t base_low_size;
    uint8_t level;
    bool patched;
    Index first_of_list;
    Index earlier = kNone;  // the last before it with the same fingerprint
  };

  // The snapshot's pages of one level, from the left.
  class StoredRow;

  static uint64_t fingerprint(unsigned level, Bytes low);
  [[nodiscard]] std::optional<Index> index_of(const Ref& ref) const;
  [[nodiscard]] Ref ref_to(Index index) const;
  [[nodiscard]] Bytes low_of(const Entry& entry) const;
  [[nodiscard]] Bytes high_of(const Entry& entry) const;
  [[nodiscard]] Bytes base_low_of(const Entry& entry) const;
  // The last page before `end` that begins there.
  [[nodiscard]] Index find(unsigned level, Bytes low, Index end) const;
  // The same, among `from` and those that it leads to.
  [[nodiscard]] Index find_from(Index from, unsigned level, Bytes low, Index end) const;
  void build_interior(Index index, Access access, Page& page) const;
  void build_leaf(Index index, Access access, Page& page) const;

  const SnapshotPtr base_;
  Ref root_;
  std::deque<std::string> lists_;
  std::deque<Entry> entries_;
  std::string bounds_;
  boost::unordered_flat_map<uint64_t, Index> last_;  // by fingerprint
};

}  // namespace tidemark

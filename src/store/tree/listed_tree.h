// The tree that lists of pages make of a base tree. Taking a list reads no page. A page is built when it is
// loaded, from the few of the base's that overlap it, and is checked against its hash.
// Once the last list has been added, it is thread-safe.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "store/disk/file_layout.h"
#include "store/tree/page_list.h"

namespace tidemark {

inline bool is_listed(const Ref& ref) { return FileLayout::is_listed(ref.where); }

// What a tree has, or will have, that no checkpoint has saved.
struct UnsavedSize {
  uint64_t pages = 0;
  uint64_t memory = 0;
};

class ListedTree final : public PageSource {
 public:
  // The base has no listed page. The caller keeps its pages for as long as it loads any.
  ListedTree(const PageSource& pages, const Ref& base) : pages_(pages), base_(base), root_(base) {}

  // Takes the list of the step after the last. Earlier roots stay valid. Throws Error(kCorrupt), with nothing
  // changed, if the list is malformed.
  void add(Bytes list);
  [[nodiscard]] const Ref& base() const { return base_; }
  [[nodiscard]] const Ref& root() const { return root_; }
  // Of memory.
  [[nodiscard]] uint64_t bytes() const;
  // An estimate, for when all its pages have been built.
  [[nodiscard]] UnsavedSize size_when_built() const { return unsaved_; }

  [[nodiscard]] PageHandle load(const Ref& ref, Access access) const override;
  void prefetch(const Ref& ref) const override;
  void prefetch_all(std::span<const Ref> refs) const override;
  [[nodiscard]] Geometry geometry() const override { return pages_.geometry(); }

  // The base's page that this one needs, if that can be told without a wait.
  [[nodiscard]] std::optional<Ref> first_to_read(const Ref& ref) const;

  struct BasePatch {
    Ref base;
    std::string bytes;
  };
  // A listed leaf as one patch on a leaf of the base, which it does not read. Nothing if the leaf has to be
  // loaded instead, which also tells of any damage.
  [[nodiscard]] std::optional<BasePatch> as_patch(const Ref& leaf) const;

 private:
  using Index = uint32_t;
  static constexpr Index kNone = UINT32_MAX;

  struct Entry {
    Digest hash;
    Version birth;
    const char* text{};  // the four whose sizes follow
    uint16_t low_size;
    uint16_t high_size;
    uint16_t base_low_size;
    uint16_t content_size;
    uint8_t level;
    bool patched;
    bool same_base;  // its base began where it does
    Index index{};
    Index first_of_list{};
    Index earlier = kNone;  // the last before it with the same fingerprint

    [[nodiscard]] Bytes low() const { return {text, low_size}; }
    [[nodiscard]] Bytes high() const { return {text + low_size, high_size}; }
    [[nodiscard]] Bytes base_low() const { return same_base ? low() : Bytes(high().end(), base_low_size); }
    [[nodiscard]] Bytes content() const { return {high().end() + base_low_size, content_size}; }
  };
  // A leaf, and then each listed one that the last is a patch on.
  using Ancestry = boost::container::small_vector<const Entry*, 8>;

  // The base's pages of one level, from the left.
  class BaseRow;

  static uint64_t fingerprint(unsigned level, Bytes low);
  static Ref ref_of(const Entry& entry);
  [[nodiscard]] const Entry& entry_of(const Ref& ref) const;
  // The last page before `end` that begins there, or null.
  [[nodiscard]] const Entry* find(unsigned level, Bytes low, Index end) const;
  // The same, among `from` and those that it leads to.
  [[nodiscard]] const Entry* find_from(Index from, unsigned level, Bytes low, Index end) const;
  [[nodiscard]] Ancestry ancestry_of(const Entry& leaf) const;
  void build_interior(const Entry& entry, Access access, Page& page) const;
  void build_leaf(const Entry& entry, Access access, Page& page) const;

  const PageSource& pages_;
  const Ref base_;
  Ref root_;
  std::deque<std::string> texts_;  // one for each list
  uint64_t text_bytes_ = 0;
  std::deque<Entry> entries_;
  boost::unordered_flat_map<uint64_t, Index> last_;  // by fingerprint
  UnsavedSize unsaved_;
};

}  // namespace tidemark

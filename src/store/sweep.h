// One step of the cleaner's walk. It reads and copies without the tip's lock, and then changes the tip
// without reading.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "io/spare_threads.h"
#include "store/disk/page_sink.h"
#include "store/tree/tree_change.h"

namespace tidemark {

// The leaves whose records have been copied, which the tip has and no checkpoint has captured.
struct CopiedLeaves {
  explicit CopiedLeaves(Geometry geometry) : use(geometry) {}

  // The chains that they had, so that dropping those needs no second read. Empty if it is not known.
  void note_old_chain(const ChainPlaces& chain);
  [[nodiscard]] ChainPlaces old_chain(uint64_t where) const;

  SegmentUse use;
  boost::unordered_flat_set<uint64_t> built_on;             // the records that stayed
  boost::unordered_flat_map<uint64_t, ChainPlaces> folded;  // old stacks, by their tops
  boost::unordered_flat_map<uint64_t, uint64_t> below;      // the record under each single old patch
  // The chains that it could not move, since pending leaves build on them. Their checkpoint must do that.
  boost::unordered_flat_set<uint64_t> passed;
  SegmentSet segments;  // to which nothing more is written
};

class Sweep {
 public:
  struct Plan {
    const SegmentSet& victims;
    Version oldest_birth;  // of the pages that need them
    Version cold_until;    // a leaf born by then is written whole, to save its readers the patches
    Generation made;       // no earlier generation has a copy
    Bytes from;
  };

  Sweep(PageFile& file, PageSink& sink, Plan plan, size_t pages)
      : file_(file), sink_(sink), plan_(plan), pages_left_(pages) {}

  // The copies are then pending in the sink.
  void look(const Ref& root, const SpareThreads& threads);
  // The same subtree, with the pages that move in their new places, and copies of those above them.
  Ref move(TreeChange& change, const Ref& ref, CopiedLeaves& copied) const;

  // Unset if the walk reached the last key.
  [[nodiscard]] const std::optional<std::string>& until() const { return until_; }
  [[nodiscard]] size_t moving() const { return moving_; }
  [[nodiscard]] size_t leaves_seen() const { return leaves_seen_; }
  [[nodiscard]] const std::vector<uint64_t>& passed() const { return passed_; }
  // Of the victims' records that those pages had.
  [[nodiscard]] uint64_t bytes_left_behind() const { return bytes_left_behind_; }

 private:
  struct Seen {
    PageHandle page;
    bool moves;
  };
  struct Copy {
    ChainPlaces chain;
    size_t copied;  // from its front
    ChainPlaces old_chain;
  };

  struct Leaf {
    Ref ref;
    Key low;
    bool pending = false;  // `ref` is then of what it builds on
    ChainPlaces chain{};
    size_t to_move = 0;  // from its front
  };

  // Both return whether to go on.
  bool look_at(const Ref& ref, const Key& low);
  bool look_below(const Page& page, const Key& low);
  void count_page() { pages_left_ -= pages_left_ > 0 ? 1 : 0; }
  void despite_damage(const Key& low, const auto& work);
  [[nodiscard]] bool lies_in_victim(uint64_t where) const;
  size_t records_to_move(const ChainPlaces& chain);
  void for_each_leaf(const SpareThreads& threads, const auto& work);
  [[nodiscard]] bool goes_whole(const Leaf& leaf) const;
  void copy_leaf(Leaf& leaf);
  [[nodiscard]] bool is_doubtful(const ChainPlaces& chain) const;
  bool try_fold(ChainPlaces& chain);
  bool try_copy(ChainPlaces& chain, size_t count);
  uint64_t write_whole(const Ref& ref, uint64_t old_whole);

  PageFile& file_;
  PageSink& sink_;
  Plan plan_;
  size_t pages_left_;
  std::atomic<size_t> moving_ = 0;
  std::atomic<uint64_t> bytes_left_behind_ = 0;
  std::optional<std::string> until_;
  boost::unordered_flat_map<uint64_t, Seen> seen_;
  std::vector<Leaf> leaves_;  // childless pages that may have to move
  size_t leaves_seen_ = 0;
  std::vector<uint64_t> passed_;  // as in CopiedLeaves
  std::mutex mutex_;
  boost::unordered_flat_map<uint64_t, Copy> copies_;
};

}  // namespace tidemark

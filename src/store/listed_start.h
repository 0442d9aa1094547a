// Lets a follower start without reading a page. The steps that its log holds as lists become a ListedTree,
// whose root is the tip's. Readers and further steps use that tree as any other. Before a checkpoint or the
// cleaner can, its listed pages are built, a few at a time.
// The caller holds checkpoint_mutex, or is the replay, except where noted.
#pragma once

#include "store/options.h"
#include "store/tip.h"
#include "store/tree/listed_tree.h"

namespace tidemark {

class ListedStart {
 public:
  // What becomes of a page that cannot be built, since a stored one that it needs is damaged.
  enum class Damaged : uint8_t {
    kWaits,  // for its repair, or for the disk to recover
    kIsLost  // until another node has sent it again, but not while the disk may yet recover
  };

  ListedStart(PageFile& file, Tip& tip, Clock& clock, const StoreOptions& options);
  ~ListedStart();

  // Moves the tip by such a record. Takes the tip's lock.
  void replay(Bytes record);

  // Whether the tip may have listed pages. From any thread.
  [[nodiscard]] bool unbuilt() const { return unbuilt_; }
  // Whether to build some now though nothing waits for it. Steps that are `behind` need the disk first.
  [[nodiscard]] bool due(bool behind) const;
  // Builds some. Throws if the only ones left must wait: kCorrupt with kWaits, and otherwise kIo.
  void build_some(Damaged damaged);
  void build_all(Damaged damaged);
  // With the tip's lock, too. Frees the lists once no snapshot needs them.
  void collect();

 private:
  [[nodiscard]] bool can_take_a_list() const;
  [[nodiscard]] bool disk_may_recover() const;
  void build_at_once(Bytes list, const Label& label);
  void count_dropped(Damaged damaged);

  PageFile& file_;
  Tip& tip_;
  Clock& clock_;
  const StoreOptions& options_;
  const uint64_t saved_root_;  // its Ref::where
  std::unique_ptr<ListedTree> tree_;
  std::atomic<bool> unbuilt_ = false;
  Generation first_ = 0;  // of the snapshots that may have listed pages
  Generation end_ = 0;
  UnsavedSize left_;  // to build
  std::string built_until_;
  bool passed_damage_ = false;  // before that key
  std::optional<Instant> first_failed_read_;
  Instant started_;
  Instant not_before_;
};

}  // namespace tidemark

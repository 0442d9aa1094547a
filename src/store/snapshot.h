// One exact version of the database. It is immutable and thread-safe. While it is held, none of its pages is
// reused, so it costs at most one copy of what changes meanwhile. Release it before its Store.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "store/commit.h"
#include "store/page_source.h"
#include "store/tree/top_pages.h"

namespace tidemark {

// What names a version, and is made durable and swapped together with its root.
struct Label {
  Version version = 0;
  uint64_t commit_time_ms = 0;
  uint64_t restore_id = 0;
  // Opaque to the store, which carries it from commit to commit: the layers above keep history here.
  std::shared_ptr<const std::string> history = std::make_shared<const std::string>();
};

enum class Direction : uint8_t { kForward, kBackward };

// Returns whether to go on. The bytes are valid during the call.
using Visitor = std::function<bool(Bytes key, Bytes value)>;

// Called with the size of a value before it is read. It may throw.
using BeforeValue = std::function<void(size_t bytes)>;
// The same, only for values that have pages of their own.
using BeforeLarge = BeforeValue;

class PageFile;
class Lease;
class TreeReader;

class Snapshot {
 public:
  Snapshot(PageFile& file, const Ref& root, Label label, uint64_t most_pages, std::shared_ptr<Lease> lease);
  Snapshot(const Snapshot&) = delete;
  ~Snapshot();

  // For as long as somebody holds it, older snapshots read its pages in place of their own damaged ones.
  static void lend_pages(const std::shared_ptr<const Snapshot>& mended);

  [[nodiscard]] const Label& label() const { return label_; }
  [[nodiscard]] Version version() const { return label_.version; }
  [[nodiscard]] const Ref& root() const { return root_; }
  // The first call hashes the pages that are new since the last version hashed.
  [[nodiscard]] Digest root_hash() const { return hash_of(root_); }
  // Its tree has no more pages than this, those of large values included.
  [[nodiscard]] uint64_t most_pages() const { return most_pages_; }
  // Valid for the Refs reached from root(), while this snapshot is held.
  [[nodiscard]] const PageSource& pages() const;
  // While this is held, pages() stays valid for those of them that are not in memory.
  [[nodiscard]] std::shared_ptr<const void> keep_stored_pages() const;

  // For a walk of its own, with the repairs that later versions lend.
  [[nodiscard]] TreeReader reader(Access access) const;

  [[nodiscard]] std::optional<std::string> get(Bytes key, Access access = Access::kKeep) const;
  // Returns whether the key is there. If so, calls `before` with the size of its value, and then appends it.
  bool append_value(Bytes key, Access access, const BeforeValue& before, std::string& out) const;
  void scan(const KeyRange& range, Direction direction, const Visitor& visit, Access access = Access::kOnce,
            const BeforeLarge& before_large = {}) const;
  // Starts reading the leaf that holds `key`. It waits only for the pages above it.
  void prefetch(Bytes key) const;
  // Loads the leaf that holds `key`, so that a commit need not wait for it. Ignores damage.
  // With kCachedOnly, returns false if that would need the disk.
  bool warm(Bytes key, Access access) const { return warm({Operation::Kind::kRequireAbsent, key}, access); }
  // The same, and the other leaves that the operation is likely to need.
  bool warm(const Operation& operation, Access access) const;

 private:
  PageFile& file_;
  Ref root_;
  Label label_;
  uint64_t most_pages_;
  std::shared_ptr<Lease> lease_;
  mutable TopPages top_;
};

using SnapshotPtr = std::shared_ptr<const Snapshot>;

}  // namespace tidemark

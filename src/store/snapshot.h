// One exact version of the database. It is immutable and thread-safe. While it is held, none of its pages is
// reused, so it costs at most one copy of what changes meanwhile. Release it before its Store.
#pragma once

#include "store/commit.h"
#include "store/readable.h"
#include "store/tree/top_pages.h"

namespace tidemark {

class PageFile;
class Lease;
class TreeReader;

class Snapshot final : public Readable {
 public:
  Snapshot(PageFile& file, const Ref& root, Label label, uint64_t most_pages, std::shared_ptr<Lease> lease);
  Snapshot(const Snapshot&) = delete;
  ~Snapshot() override;

  // For as long as somebody holds it, older snapshots read its pages in place of their own damaged ones.
  static void lend_pages(const std::shared_ptr<const Snapshot>& mended);

  [[nodiscard]] const Label& label() const override { return label_; }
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
  // The same as pages(), for those who make or take apart pending leaves.
  [[nodiscard]] PageFile& file() const { return file_; }

  // For a walk of its own, with the repairs that later versions lend.
  [[nodiscard]] TreeReader reader(Access access) const;

  [[nodiscard]] std::optional<std::string> get(Bytes key, Access access = Access::kKeep) const;
  bool append_part(Bytes key, ValuePart part, Access access, const BeforeValue& before,
                   std::string& out) const override;
  [[nodiscard]] std::optional<size_t> value_size(Bytes key, Access access) const override;
  using Readable::scan;
  void scan(const KeyRange& range, Direction direction, const Visitor& visit, Access access,
            const BeforeLarge& before_large) const override;
  void scan_keys(const KeyRange& range, const KeyVisitor& visit, Access access) const override;
  void prefetch(Bytes key) const override;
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

#include "store/snapshot.h"

#include "store/lifetimes.h"
#include "store/tree/tree_reader.h"

namespace tidemark {

Snapshot::Snapshot(PageFile& file, const Ref& root, Label label, uint64_t most_pages,
                   std::shared_ptr<Lease> lease)
    : file_(file), root_(root), label_(std::move(label)), most_pages_(most_pages), lease_(std::move(lease)) {}

Snapshot::~Snapshot() = default;

void Snapshot::lend_pages(const SnapshotPtr& mended) { mended->file_.add_lender(mended); }

const PageSource& Snapshot::pages() const { return file_; }

std::shared_ptr<const void> Snapshot::keep_stored_pages() const { return lease_->segments_only(); }

TreeReader Snapshot::reader(Access access) const { return TreeReader(file_, root_, access).with_repairs(); }

std::optional<std::string> Snapshot::get(Bytes key, Access access) const {
  return TreeReader(file_, root_, access, &top_).with_repairs().get(key);
}

bool Snapshot::append_part(Bytes key, ValuePart part, Access access, const BeforeValue& before,
                           std::string& out) const {
  return TreeReader(file_, root_, access, &top_).with_repairs().append_value(key, before, out, part);
}

std::optional<size_t> Snapshot::value_size(Bytes key, Access access) const {
  return TreeReader(file_, root_, access, &top_).with_repairs().value_size(key);
}

void Snapshot::scan_keys(const KeyRange& range, const KeyVisitor& visit, Access access) const {
  reader(access).scan_keys(range, Direction::kForward, visit);
}

void Snapshot::scan(const KeyRange& range, Direction direction, const Visitor& visit, Access access,
                    const BeforeLarge& before_large) const {
  reader(access).scan(range, direction, visit, before_large);
}

void Snapshot::prefetch(Bytes key) const { TreeReader(file_, root_, Access::kKeep).prefetch(key); }

bool Snapshot::warm(const Operation& operation, Access access) const {
  try {
    TreeReader(file_, root_, access).warm(operation);
  } catch (const NotCached&) {
    return false;
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the commit will report it
  }
  return true;
}

}  // namespace tidemark

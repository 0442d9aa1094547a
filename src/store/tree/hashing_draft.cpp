#include "store/tree/hashing_draft.h"

#include "page/page_pool.h"

namespace tidemark {

HashingDraft::HashingDraft(const Snapshot& empty, Visitor on_record, StoredSize* size)
    : empty_(empty),
      on_record_(std::move(on_record)),
      builder_(empty.pages(), [this, size](const auto& fill, Version birth) {
        Page* page = PagePool::take(pages().geometry().page_size);
        const PageHandle owner = PageHandle::adopt(page);
        fill(*page);
        const Ref ref{birth, page->hash(), ++pages_};
        if (size != nullptr) size->add(*page);
        return ref;
      }) {}

Ref HashingDraft::add_page(unsigned level, std::span<const Cell> cells, Version birth, const Ref* /*held*/) {
  const Ref ref = builder_.add_page(level, cells, birth, nullptr);
  if (level != 0) return ref;
  for (const Cell& cell : cells) {
    ++keys_;
    key_value_bytes_ += cell.key.size() + (cell.large() ? cell.large_size : cell.value.size());
  }
  if (on_record_) give_rest(cells);
  given_ = 0;
  return ref;
}

Ref HashingDraft::add_value(Bytes value, Version birth, const Ref* /*held*/) {
  return builder_.add_value(value, birth, nullptr);
}

// At once, since the values of one leaf can take gigabytes.
void HashingDraft::announce_value(std::span<const Cell> before, Bytes key, Bytes value) {
  if (!on_record_) return;
  give_rest(before);
  on_record_(key, value);
  ++given_;
}

void HashingDraft::give_rest(std::span<const Cell> cells) {
  for (; given_ < cells.size(); ++given_) {
    const Cell& cell = cells[given_];
    if (cell.large()) fail(Code::kCorrupt, "a snapshot points to a value that it does not give");
    on_record_(cell.key.str(), cell.value);
  }
}

Ref HashingDraft::amend_page(const Ref& /*held*/, const Page& /*page*/,
                             std::span<const Amendment> /*amendments*/, Version /*birth*/) {
  fail(Code::kCorrupt, "a snapshot builds on a page that it does not have");
}

}  // namespace tidemark

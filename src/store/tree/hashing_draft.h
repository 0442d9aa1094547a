// A draft that keeps no page, only its hash, so that a whole tree can be checked and read without room for
// it. It can build nothing that refers to earlier pages' content, as a snapshot does not.
#pragma once

#include "store/disk/stored_size.h"
#include "store/tree/tree_builder.h"

namespace tidemark {

class HashingDraft final : public Draft {
 public:
  // `empty` has no keys. `on_record`, if set, sees each record in key order, and its result is ignored.
  // `size`, if set, is given each page.
  HashingDraft(const Snapshot& empty, Visitor on_record, StoredSize* size = nullptr);

  [[nodiscard]] const Snapshot& base() const override { return empty_; }
  [[nodiscard]] const PageSource& pages() const override { return empty_.pages(); }
  Ref add_page(unsigned level, std::span<const Cell> cells, Version birth, const Ref* held) override;
  Ref add_value(Bytes value, Version birth, const Ref* held) override;
  void announce_value(std::span<const Cell> before, Bytes key, Bytes value) override;
  Ref amend_page(const Ref& held, const Page& page, std::span<const Amendment> amendments,
                 Version birth) override;
  // Not from several threads.
  void build_part(const std::function<void(Draft&)>& build) override { build(*this); }

  [[nodiscard]] uint64_t page_count() const { return pages_; }
  [[nodiscard]] uint64_t keys() const { return keys_; }
  [[nodiscard]] uint64_t key_value_bytes() const { return key_value_bytes_; }

 private:
  void give_rest(std::span<const Cell> cells);

  const Snapshot& empty_;
  const Visitor on_record_;
  TreeBuilder builder_;
  size_t given_ = 0;  // of the cells of the leaf that is being built
  uint64_t pages_ = 0;
  uint64_t keys_ = 0;
  uint64_t key_value_bytes_ = 0;
};

}  // namespace tidemark

// One thread's share of a staged tree. It writes each page as it is made: as a patch on the page that it
// amends if the change is small, and otherwise whole.
//
// A page without pointers stays in memory until its parent is made, which hashes all of them side by side.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "page/page_image.h"
#include "store/disk/page_sink.h"
#include "store/tree/tree_builder.h"

namespace tidemark {

// Chooses the staged leaves that stay in the page cache: those that changed last. Thread-safe.
class FreshLeaves {
 public:
  FreshLeaves(PageFile& file, const Snapshot& base);
  bool admit(Version birth);

 private:
  Version span_;
  std::atomic<int64_t> room_;  // in pages
  std::atomic<Version> newest_ = 0;
};

class StagedPart final : public Draft {
 public:
  // No generation before `made` has a staged page.
  StagedPart(Draft& whole, PageFile& file, PageSink& sink, Generation made, FreshLeaves& fresh);

  [[nodiscard]] const Snapshot& base() const override { return whole_.base(); }
  [[nodiscard]] const PageSource& pages() const override { return whole_.pages(); }
  Ref add_page(unsigned level, std::span<const Cell> cells, Version birth, const Ref* held) override {
    return builder_.add_page(level, cells, birth, held);
  }
  Ref add_leaf(const SplicedLeaf& leaf, Version birth, const Ref* held) override {
    return builder_.add_leaf(leaf, birth, held);
  }
  Ref add_stored_leaf(std::span<const Cell> cells, Version birth, const StoredLeaf& leaf) override;
  Ref add_value(Bytes value, Version birth, const Ref* held) override {
    return builder_.add_value(value, birth, held);
  }
  Ref amend_page(const Ref& held, const Page& page, std::span<const Amendment> amendments,
                 Version birth) override;
  Ref amend_leaf(const Ref& held, const Page& page, const SplicedLeaf& leaf, Version birth) override;
  std::optional<Ref> patch_leaf(PatchedLeaf leaf) override;
  void build_part(const std::function<void(Draft&)>& build) override { whole_.build_part(build); }
  Ref lasting(const Ref& ref) override;

 private:
  struct Amended {
    const Ref& ref;
    const Page& page;
  };

  // Whether a page with that many bytes of new entries may become a patch on the held one.
  [[nodiscard]] bool may_patch(const Amended& held, size_t new_bytes) const;
  Ref keep(const std::function<void(Page&)>& fill, Version birth, const Amended* held,
           const StoredLeaf* given = nullptr);
  std::string record_of(const Page& page, const StoredLeaf* given);
  std::optional<std::string> patch_on(const Amended& held, const Page& page, Version birth);

  Draft& whole_;
  PageFile& file_;
  PageSink& sink_;
  Generation made_;
  FreshLeaves& fresh_;
  TreeBuilder builder_;
  boost::unordered_flat_map<const Page*, PageHandle> without_parent_;
  std::string flat_;
};

}  // namespace tidemark

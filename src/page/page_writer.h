// Fills and changes a page that no reader can reach yet. A page's bytes depend on its cells alone, however it
// came to hold them, because a follower must rebuild the same bytes from the cells.
#pragma once

#include <span>

#include "page/page.h"

namespace tidemark {

class PageWriter {
 public:
  explicit PageWriter(Page& page) : page_(page) {}

  // The cells must fit, and must not view this page.
  void fill(unsigned level, std::span<const Cell> cells);
  void fill_value(std::span<const Ref> parts, Bytes rest);
  void copy(const Page& from);
  // The same, though settle() may be changing it.
  void copy_beside_settling(const Page& from);

  // Short cuts for fill() on a leaf. They return false, and change nothing, where a page would overflow, its
  // prefix would change, or a large value is involved.
  bool try_put(size_t index, bool replace, const Cell& cell);
  bool try_erase(size_t index);

  // Likewise on an interior page: `replaced` children from `first` give way to at least as many. The first
  // entry's key is not used.
  bool try_replace_children(size_t first, size_t replaced, std::span<const Cell> entries);

  // For a page that changes after it may have been hashed.
  void forget_hash() { page_.hashing_.store(Page::Hashing::kNotYet, std::memory_order_relaxed); }
  void set_ref(size_t index, const Ref& ref) { page_.refs()[index] = ref; }
  void amend(std::span<const Amendment> amendments) {
    for (const auto& [index, child] : amendments) set_ref(index, child);
  }
  // Puts the hashes of the children in memory into their pointers. A copy of the page can then be hashed
  // without a visit to each child, which would miss the processor's cache.
  void carry_hashes();

  // Points at a child's stored copy instead of at its memory. Safe while others read the parent.
  static void settle(const Page& parent, size_t index, const Ref& saved);
  static bool same(const Page& a, const Page& b);
  // The bytes that a page of a large value has for its parts and its own bytes.
  static size_t value_capacity(size_t page_size) { return page_size - sizeof(Page::Layout); }

 private:
  friend class SplicedLeaf;
  friend size_t encoded_size(unsigned level, std::span<const Cell> cells);
  static size_t size_of(unsigned level, std::span<const Cell> cells);
  static uint16_t flags_of(const Cell& cell);
  static char* write_leaf_cell(char* to, const Cell& cell, size_t prefix);
  char* splice(size_t index, size_t removed, size_t added, size_t added_bytes);

  Page& page_;
};

PageHandle make_empty_leaf(uint32_t page_size);

// The bytes that a cell adds to a page, before the page's prefix is taken off its key.
size_t cell_size(unsigned level, const Cell& cell);
size_t common_prefix(const Key& a, const Key& b);
bool is_below(const Key& a, const Key& b);
// The key's bytes from `from` up to `until`. Returns where they end.
char* write_key(char* to, const Key& key, size_t from, size_t until);

}  // namespace tidemark

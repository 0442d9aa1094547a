#include "page/page_writer.h"

#include <algorithm>

#include "page/page_pool.h"

namespace tidemark {
namespace {

constexpr size_t kSlotBytes = sizeof(uint16_t);

// Not ranges::copy, which libstdc++ 12 turns into a loop over bytes.
char* write_bytes(char* to, Bytes bytes) { return to + bytes.copy(to, bytes.size()); }

std::span<const Cell> keyed_cells(unsigned level, std::span<const Cell> cells) {
  return level == 0 ? cells : cells.subspan(1);
}

size_t prefix_of(std::span<const Cell> keyed) {
  return keyed.empty() ? 0 : common_prefix(keyed.front().key, keyed.back().key);
}

}  // namespace

char* write_key(char* to, const Key& key, size_t from, size_t until) {
  const size_t head = key.head.size();
  if (from < head) to = write_bytes(to, key.head.substr(from, std::min(until, head) - from));
  if (until <= head) return to;
  const size_t skipped = std::max(from, head);
  return write_bytes(to, key.tail.substr(skipped - head, until - skipped));
}

size_t common_prefix(const Key& a, const Key& b) {
  const size_t limit = std::min(a.size(), b.size());
  size_t length = common_prefix(a.head, b.head);
  while (length < limit && a[length] == b[length]) ++length;
  return length;
}

bool is_below(const Key& a, const Key& b) {
  if (a.head.data() == b.head.data() && a.head.size() == b.head.size()) return a.tail < b.tail;
  const size_t shared = common_prefix(a, b);
  return shared < b.size() &&
         (shared == a.size() || static_cast<uint8_t>(a[shared]) < static_cast<uint8_t>(b[shared]));
}

PageHandle make_empty_leaf(uint32_t page_size) {
  Page* page = PagePool::take(page_size);
  PageHandle owner = PageHandle::adopt(page);
  PageWriter(*page).fill(0, {});
  return owner;
}

size_t cell_size(unsigned level, const Cell& cell) {
  const size_t keyed = kSlotBytes + cell.key.size();
  if (level != 0) return keyed + sizeof(Ref);
  return keyed + sizeof(uint64_t) + (cell.written != 0 ? sizeof(Version) : 0) +
         (cell.large() ? sizeof(uint32_t) + sizeof(Ref) : cell.value.size());
}

size_t PageWriter::size_of(unsigned level, std::span<const Cell> cells) {
  const auto keyed = keyed_cells(level, cells);
  const size_t prefix = prefix_of(keyed);
  size_t size = sizeof(Page::Layout) + prefix + (level == 0 ? 0 : sizeof(Ref));
  for (const Cell& cell : keyed) size += cell_size(level, cell) - prefix;
  return size;
}

size_t encoded_size(unsigned level, std::span<const Cell> cells) { return PageWriter::size_of(level, cells); }

uint16_t PageWriter::flags_of(const Cell& cell) {
  return (cell.large() ? Page::kLargeFlag : 0) | (cell.written != 0 ? Page::kWrittenFlag : 0);
}

char* PageWriter::write_leaf_cell(char* to, const Cell& cell, size_t prefix) {
  store_fixed(to, cell.stamp | (cell.key.size() - prefix) << Page::kStampBits);
  to = write_key(to + sizeof(uint64_t), cell.key, prefix, cell.key.size());
  if (cell.written != 0) to = write_bytes(to, bytes_of(cell.written));
  return write_bytes(to, cell.large() ? bytes_of(cell.large_size) : cell.value);
}

void PageWriter::fill(unsigned level, std::span<const Cell> cells) {
  TIDEMARK_CHECK(size_of(level, cells) <= page_.size());
  const auto keyed = keyed_cells(level, cells);
  const size_t prefix = prefix_of(keyed);
  const size_t refs = level == 0 ? std::ranges::count_if(cells, &Cell::large) : cells.size();
  page_.layout() = {.level = static_cast<uint16_t>(level),
                    .keys = static_cast<uint16_t>(keyed.size()),
                    .refs = static_cast<uint16_t>(refs),
                    .prefix = static_cast<uint16_t>(prefix)};
  if (!keyed.empty()) write_key(page_.image() + sizeof(Page::Layout), keyed.front().key, 0, prefix);

  char* slot = page_.slots();
  char* const area = page_.cell_area();
  char* end = area;
  for (const Cell& cell : keyed) {
    end = level == 0 ? write_leaf_cell(end, cell, prefix) : write_key(end, cell.key, prefix, cell.key.size());
    store_fixed(slot, static_cast<uint16_t>((end - area) | (level == 0 ? flags_of(cell) : 0)));
    slot += kSlotBytes;
  }
  page_.layout().end = static_cast<uint16_t>(end - page_.image());

  Ref* ref = page_.refs();
  for (const Cell& cell : cells) {
    if (level != 0 || cell.large()) *ref++ = cell.ref;
  }
}

void PageWriter::fill_value(std::span<const Ref> parts, Bytes rest) {
  TIDEMARK_CHECK(parts.size_bytes() + rest.size() <= value_capacity(page_.size()));
  page_.layout() = {.level = Page::kValueLevel,
                    .refs = static_cast<uint16_t>(parts.size()),
                    .end = static_cast<uint16_t>(sizeof(Page::Layout) + rest.size())};
  write_bytes(page_.image() + sizeof(Page::Layout), rest);
  std::ranges::copy(parts, page_.refs());
}

void PageWriter::copy(const Page& from) {
  std::memcpy(page_.image(), from.image(), from.layout().end);
  std::memcpy(page_.refs(), from.refs(), from.ref_count() * sizeof(Ref));
}

void PageWriter::copy_beside_settling(const Page& from) {
  std::memcpy(page_.image(), from.image(), from.layout().end);
  for (size_t i = 0; i < from.ref_count(); ++i) page_.refs()[i] = from.ref(i);
}

// Takes out `removed` cells at `index` and opens a gap for `added`, each 0 or 1. Returns the gap.
char* PageWriter::splice(size_t index, size_t removed, size_t added, size_t added_bytes) {
  const size_t keys = page_.layout().keys;
  const size_t start = page_.cell_start(index);
  const size_t old_end = removed != 0 ? page_.cell_end(index) : start;
  const size_t new_end = start + added_bytes;
  char* const old_area = page_.cell_area();
  char* const new_area = old_area + added * kSlotBytes - removed * kSlotBytes;
  const size_t tail_bytes = page_.image() + page_.layout().end - (old_area + old_end);
  char* const later_slots = page_.slots() + (index + removed) * kSlotBytes;

  const auto move_tail = [&] {
    if (new_area + new_end != old_area + old_end)
      std::memmove(new_area + new_end, old_area + old_end, tail_bytes);
  };
  if (added >= removed) move_tail();
  if (added != removed) {
    std::memmove(later_slots + (new_area - old_area), later_slots, old_area + start - later_slots);
  }
  if (added < removed) move_tail();

  page_.layout().keys = static_cast<uint16_t>(keys + added - removed);
  page_.layout().end = static_cast<uint16_t>(new_area + new_end + tail_bytes - page_.image());
  char* const slots = page_.slots();
  if (added != 0) store_fixed(slots + index * kSlotBytes, static_cast<uint16_t>(new_end));
  for (size_t i = index + added; new_end != old_end && i < keys + added - removed; ++i) {
    char* const slot = slots + i * kSlotBytes;
    store_fixed(slot, static_cast<uint16_t>(load_fixed<uint16_t>(slot) + new_end - old_end));
  }
  return new_area + start;
}

bool PageWriter::try_put(size_t index, bool replace, const Cell& cell) {
  const Bytes prefix = page_.prefix();
  if (cell.large() || (replace && (page_.slot(index) & Page::kLargeFlag) != 0)) return false;
  if (page_.count() == 0 || common_prefix(cell.key, Key{prefix, {}}) != prefix.size()) return false;
  const size_t bytes = cell_size(0, cell) - kSlotBytes - prefix.size();
  const size_t freed = replace ? kSlotBytes + page_.cell_end(index) - page_.cell_start(index) : 0;
  if (page_.used_bytes() + kSlotBytes + bytes - freed > page_.size()) return false;
  write_leaf_cell(splice(index, replace ? 1 : 0, 1, bytes), cell, prefix.size());
  store_fixed(page_.slots() + index * kSlotBytes, static_cast<uint16_t>(page_.slot(index) | flags_of(cell)));
  return true;
}

bool PageWriter::try_erase(size_t index) {
  const size_t count = page_.count();
  if (count < 2 || (page_.slot(index) & Page::kLargeFlag) != 0) return false;
  const Bytes first = page_.suffix(index == 0 ? 1 : 0);
  const Bytes last = page_.suffix(index == count - 1 ? count - 2 : count - 1);
  if (common_prefix(first, last) != 0) return false;
  splice(index, 1, 0, 0);
  return true;
}

bool PageWriter::try_replace_children(size_t first, size_t replaced, std::span<const Cell> entries) {
  const Bytes prefix = page_.prefix();
  // Without its lowest or its highest key, the page may have a longer prefix.
  const bool loses_an_end = replaced > 1 && (first == 0 || first + replaced == page_.count());
  if (page_.count() < 2 || entries.size() < replaced || loses_an_end) return false;
  const size_t added = entries.size() - replaced;
  size_t most_bytes = page_.used_bytes() + added * (kSlotBytes + sizeof(Ref));
  for (const Cell& entry : entries.subspan(1)) {
    if (common_prefix(entry.key, Key{prefix, {}}) != prefix.size()) return false;
    most_bytes += entry.key.size() - prefix.size();
  }
  if (most_bytes > page_.size()) return false;

  const size_t shared = prefix.size();
  for (size_t i = 1; i < entries.size(); ++i) {
    const Key& key = entries[i].key;
    write_key(splice(first + i - 1, i < replaced ? 1 : 0, 1, key.size() - shared), key, shared, key.size());
  }
  std::memmove(page_.refs() - added, page_.refs(), first * sizeof(Ref));
  page_.layout().refs = static_cast<uint16_t>(page_.ref_count() + added);
  for (size_t i = 0; i < entries.size(); ++i) set_ref(first + i, entries[i].ref);
  return true;
}

void PageWriter::carry_hashes() {
  for (size_t i = 0; i < page_.ref_count(); ++i) {
    if (const Page* child = page_.child_to_ask(i)) page_.refs()[i].hash = child->hash();
  }
}

void PageWriter::settle(const Page& parent, size_t index, const Ref& saved) {
  Ref& stored = parent.refs()[index];
  if (parent.child_to_ask(index) != nullptr) {
    constexpr size_t kMark = sizeof(uint64_t);
    std::memcpy(&stored.hash[kMark], &saved.hash[kMark], sizeof(Digest) - kMark);
    parent.hash_mark(index).store(load_fixed<uint64_t>(bytes_of(saved.hash).data()),
                                  std::memory_order_release);
  }
  std::atomic_ref(stored.where).store(saved.where, std::memory_order_release);
}

bool PageWriter::same(const Page& a, const Page& b) {
  if (a.hash() != b.hash()) return false;
  for (size_t i = 0; i < a.ref_count(); ++i) {
    if (a.where(i) != b.where(i)) return false;
  }
  return true;
}

}  // namespace tidemark

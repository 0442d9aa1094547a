#include "page/page_image.h"

namespace tidemark {
namespace {

struct FlatCounts {
  uint16_t keys;
  uint16_t refs;
  uint16_t prefix;
};
static_assert(PageImage::kFlatHeader == 1 + sizeof(FlatCounts));

}  // namespace

Ref saved_ref(const Ref& ref) {
  const Page* page = ref.unsaved();
  return page == nullptr ? ref : Ref{ref.birth, page->hash(), page->saved_where};
}

void PageImage::flatten_cells(const Page& page, std::string& flat) {
  static_assert(kSaved == sizeof(Page::Layout) - kFlatHeader);
  const Page::Layout& layout = page.layout();
  flat.assign(1, static_cast<char>(layout.level));
  put_fixed(flat, FlatCounts{layout.keys, layout.refs, layout.prefix});
  flat.append(page.image() + sizeof(Page::Layout), layout.end - sizeof(Page::Layout));
  char* const slots = flat.data() + kFlatHeader + layout.prefix;
  for (size_t i = 1; i < layout.keys; ++i)
    store_fixed(slots + 2 * i, static_cast<uint16_t>(page.slot(i) - page.cell_end(i - 1)));
}

void PageImage::flatten(const Page& page, std::span<const Ref> children, std::string& flat) {
  flatten_cells(page, flat);
  for (const Ref& child : children) put_fixed(flat, child);
}

void PageImage::flatten(const Page& page, std::string& flat) {
  flatten_cells(page, flat);
  const size_t start = flat.size();
  flat.append(reinterpret_cast<const char*>(page.refs()), page.ref_count() * sizeof(Ref));
  for (size_t i = 0; i < page.ref_count(); ++i) {
    if ((page.where(i) & Ref::kInMemory) == 0) continue;
    const Ref child = saved_ref(page.ref(i));
    TIDEMARK_CHECK(child.where != 0);
    store_fixed(&flat[start + i * sizeof(Ref)], child);
  }
}

bool PageImage::from_flat(Bytes flat, const Ref& ref, Page& page) {
  return unflatten(flat, page) && matches(page, ref);
}

bool PageImage::unflatten(Bytes flat, Page& page) {
  if (flat.size() < kFlatHeader || flat.size() + kSaved > page.size()) return false;
  const auto [keys, refs, prefix] = load_fixed<FlatCounts>(flat.data() + 1);
  const Bytes content = flat.substr(kFlatHeader);
  const size_t ref_bytes = refs * sizeof(Ref);
  if (prefix + size_t{2} * keys + ref_bytes > content.size()) return false;
  const size_t cell_bytes = content.size() - ref_bytes;
  page.layout() = {.level = static_cast<uint8_t>(flat[0]),
                   .keys = keys,
                   .refs = refs,
                   .prefix = prefix,
                   .end = static_cast<uint16_t>(sizeof(Page::Layout) + cell_bytes)};
  content.copy(page.image() + sizeof(Page::Layout), cell_bytes);
  content.copy(reinterpret_cast<char*>(page.refs()), ref_bytes, cell_bytes);
  char* slot = page.slots();
  for (size_t i = 0, end = 0; i < keys; ++i, slot += 2) {
    const auto flagged_end = static_cast<uint16_t>(load_fixed<uint16_t>(slot) + end);
    store_fixed(slot, flagged_end);
    end = flagged_end & (Page::kWrittenFlag - 1);
  }
  return true;
}

bool PageImage::append_leaf_cells(Bytes flat, Cells& out) {
  if (flat.size() < kFlatHeader) return false;
  const auto [keys, refs, prefix] = load_fixed<FlatCounts>(flat.data() + 1);
  const size_t cells_start = kFlatHeader + prefix + size_t{2} * keys;
  if (flat[0] != 0 || refs != 0 || cells_start > flat.size()) return false;
  Bytes rest = flat.substr(cells_start);
  for (size_t i = 0; i < keys; ++i) {
    const auto slot = load_fixed<uint16_t>(&flat[kFlatHeader + prefix + 2 * i]);
    const size_t size = slot & (Page::kWrittenFlag - 1);
    if ((slot & Page::kLargeFlag) != 0 || size > rest.size() || size < sizeof(uint64_t)) return false;
    const auto word = load_fixed<uint64_t>(rest.data());
    const size_t key_end = sizeof word + (word >> Page::kStampBits);
    const size_t value_start = key_end + ((slot & Page::kWrittenFlag) != 0 ? sizeof(Version) : 0);
    if (value_start > size) return false;
    out.push_back({.key = {flat.substr(kFlatHeader, prefix), rest.substr(sizeof word, key_end - sizeof word)},
                   .value = rest.substr(value_start, size - value_start),
                   .stamp = word & (kVersionLimit - 1),
                   .written = value_start > key_end ? load_fixed<Version>(&rest[key_end]) : 0});
    rest.remove_prefix(size);
  }
  return rest.empty();
}

bool PageImage::from_bare(Bytes image, const Ref& ref, Page& page) {
  if (image.size() != page.size()) return false;
  image.copy(page.image(), image.size());
  // It covers the children's places, which the hash leaves out, and the page's own.
  const uint32_t checksum = crc32c(image.substr(sizeof(uint32_t)), static_cast<uint32_t>(ref.place()));
  return page.layout().checksum == checksum && page.layout().end >= sizeof(Page::Layout) &&
         page.used_bytes() <= page.size() && matches(page, ref);
}

bool PageImage::matches(const Page& page, const Ref& ref) {
  for (size_t i = 0; i < page.ref_count(); ++i) {
    if ((page.where(i) & Ref::kInMemory) != 0) return false;
  }
  return page.hash() == ref.hash;
}

}  // namespace tidemark

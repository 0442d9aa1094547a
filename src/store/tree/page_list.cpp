#include "store/tree/page_list.h"

namespace tidemark {
namespace {

constexpr uint8_t kListedWithPatch = 0x80;  // beside the level
constexpr uint8_t kListedOnOtherBase = 0x40;
static_assert(kMaxLevel < kListedOnOtherBase);

void put_bound(std::string& out, Bytes bound, Bytes similar) {
  const size_t shared = common_prefix(bound, similar);
  put_varint(out, shared);
  put_sized(out, bound.substr(shared));
}

// `bound` comes with the similar one.
void read_bound(ByteReader& reader, std::string& bound) {
  const uint64_t shared = reader.varint();
  const Bytes rest = reader.sized();
  if (shared > bound.size() || shared + rest.size() > Geometry::kLargestPage)
    fail(Code::kCorrupt, "a list of pages has an impossible bound");
  bound.erase(shared).append(rest);
}

void visit_newer(const PageSource& pages, const Ref& ref, unsigned level, const KeyRange& range,
                 Version since, const std::function<void(const ListedPage&, const Ref&)>& visit) {
  const PageHandle page = level > 0 ? pages.load(ref, Access::kOnce) : PageHandle();
  for (size_t i = 0; page && i < page->count(); ++i) {
    if (const Ref child = page->ref(i); child.birth > since)
      visit_newer(pages, child, level - 1, page->child_range(i, range), since, visit);
  }
  visit({level, range.low, range.high, ref.birth, hash_of(ref)}, ref);
}

}  // namespace

void for_each_newer_page(const PageSource& pages, const Ref& root, Version since,
                         const std::function<void(const ListedPage&, const Ref&)>& visit) {
  if (root.birth > since)
    visit_newer(pages, root, root.childless() ? 0 : pages.load(root, Access::kOnce)->level(), {}, since,
                visit);
}

PageListWriter::PageListWriter(Version target, std::string& bytes) : target_(target), bytes_(bytes) {
  put_varint(bytes_, target);
}

void PageListWriter::add(const ListedPage& page) {
  TIDEMARK_CHECK(page.birth <= target_ && page.level <= kMaxLevel && (page.level == 0 || !page.base_low));
  const bool other_base = page.base_low && *page.base_low != page.low;
  put_fixed(bytes_, static_cast<uint8_t>(page.level | (page.base_low ? kListedWithPatch : 0) |
                                         (other_base ? kListedOnOtherBase : 0)));
  put_bound(bytes_, page.low, last_low_);
  put_bound(bytes_, page.high, page.low);
  put_varint(bytes_, target_ - page.birth);
  put_fixed(bytes_, page.hash);
  if (other_base) put_bound(bytes_, *page.base_low, page.low);
  if (page.level == 0) put_sized(bytes_, page.content);
  last_low_ = page.low;
}

void read_page_list(Bytes list, const std::function<void(const ListedPage&)>& visit) {
  ByteReader reader(list);
  const Version target = reader.varint();
  std::string low;
  std::string high;
  std::string base_low;
  while (!reader.done()) {
    const auto first = reader.fixed<uint8_t>();
    const unsigned level = first & (kListedOnOtherBase - 1);
    const bool patched = (first & kListedWithPatch) != 0;
    const bool other_base = (first & kListedOnOtherBase) != 0;
    read_bound(reader, low);
    read_bound(reader, high = low);
    const uint64_t age = reader.varint();
    if (level > kMaxLevel || (patched && level != 0) || (other_base && !patched) ||
        (!high.empty() && high <= low) || target >= kVersionLimit || age > target) {
      fail(Code::kCorrupt, "a list of pages has an impossible page");
    }
    ListedPage page{level, low, high, target - age, reader.fixed<Digest>()};
    if (other_base) read_bound(reader, base_low = low);
    if (patched) page.base_low = other_base ? base_low : low;
    if (level == 0) page.content = reader.sized();
    visit(page);
  }
}

}  // namespace tidemark

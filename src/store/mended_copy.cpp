#include "store/mended_copy.h"

#include "page/page_pool.h"
#include "page/page_writer.h"
#include "store/tree/tree_reader.h"

namespace tidemark {
namespace {

struct Copy {
  std::vector<PageHandle> pages;
  std::optional<Snapshot> snapshot;
};

// A page that is left out reads as damaged, since nothing keeps its place.
Ref copy_subtree(const PageFile& file, const Ref& ref, size_t most_pages, std::vector<PageHandle>& pages) {
  const Ref left_out{ref.birth, hash_of(ref), FileLayout::lost(0)};
  if (pages.size() >= most_pages) return left_out;
  PageHandle from;
  try {
    from = file.load(ref, Access::kOnce);
  } catch (const Error&) {
    return left_out;
  }
  Page* page = PagePool::take(file.geometry().page_size);
  pages.push_back(PageHandle::adopt(page));
  PageWriter writer(*page);
  writer.copy(*from);
  for (size_t i = 0; i < from->ref_count(); ++i)
    writer.set_ref(i, copy_subtree(file, from->ref(i), most_pages, pages));
  return Ref::to_unsaved(page, ref.birth);
}

}  // namespace

SnapshotPtr copy_mended(PageFile& file, const Snapshot& mended, const Damage& damage, size_t most_pages) try {
  const auto found =
      TreeReader(file, mended.root(), Access::kOnce).find_same({damage.birth, damage.hash}, damage.range.low);
  if (!found) return nullptr;
  const auto copy = std::make_shared<Copy>();
  const Ref root = copy_subtree(file, *found, most_pages, copy->pages);
  if (copy->pages.empty()) return nullptr;
  return {copy, &copy->snapshot.emplace(file, root, mended.label(), copy->pages.size(), nullptr)};
} catch (const Error&) {
  return nullptr;
}

}  // namespace tidemark

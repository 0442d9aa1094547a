#include "store/tree/step_lister.h"

#include "base/byte_patch.h"
#include "page/page_image.h"

namespace tidemark {
namespace {

// Beyond this, whole leaves may take half of a list. The step as it came has them packed.
constexpr size_t kWholeBytesAllowed = 32 << 10;
// The notes and the list lie outside the cache.
constexpr size_t kMostListBytes = 32 << 20;

}  // namespace

void StepLister::note_patched(const Page& made, const PatchedLeaf& leaf) {
  const std::lock_guard lock(mutex_);
  too_large_ |= patches_.size() + noted_.size() * sizeof(Digest) > kMostListBytes;
  if (too_large_) return;
  Patch patch{leaf.held.where, leaf.amends};
  Bytes bytes = leaf.patch;
  std::string joined;
  // An earlier body of the same step has made the held one.
  if (const Page* held = change_.own_page(leaf.held)) {
    const auto earlier = noted_.find(held);
    if (earlier == noted_.end()) return static_cast<void>(noted_.erase(&made));
    bytes = joined = join_byte_patches(bytes_of(earlier->second), bytes);
    patch = {earlier->second.base, earlier->second.same_range && leaf.amends};
  }
  if (bytes.size() > 2 * base_.pages().geometry().page_size) return static_cast<void>(noted_.erase(&made));
  patch.start = patches_.size();
  patch.size = bytes.size();
  patches_ += bytes;
  noted_[&made] = patch;
}

void StepLister::note_whole(const Page& made) {
  const std::lock_guard lock(mutex_);
  noted_.erase(&made);
}

std::optional<std::string> StepLister::find_low(const Patch& patch, const ListedPage& leaf, const Ref& ref,
                                                const Key& low) const {
  if (ref.where == patch.base) return low.str();
  const PageHandle page = ref.childless() ? PageHandle() : base_.pages().load(ref, Access::kOnce);
  if (!page || !page->is_interior()) return std::nullopt;
  const size_t end = leaf.high.empty() ? page->count() : page->lower_bound(leaf.high) + 1;
  for (size_t i = page->child_for(leaf.low); i < end; ++i) {
    if (page->level() == 1 && page->where(i) != patch.base) continue;
    if (auto found = find_low(patch, leaf, page->ref(i), i == 0 ? low : page->key(i))) return found;
  }
  return std::nullopt;
}

bool StepLister::write(const Target& target, std::string& out) const try {
  if (too_large_) return false;
  const PageSource& pages = base_.pages();
  const size_t start = out.size();
  PageListWriter writer(target.label.version, out);
  size_t listed = 0;
  size_t whole_bytes = 0;
  bool possible = true;
  std::string flat;
  for_each_newer_page(pages, target.root, base_.version(), [&](ListedPage page, const Ref& ref) {
    const Page* own = change_.own_page(ref);
    possible &= out.size() <= kMostListBytes && own != nullptr && ref.birth <= target.label.version &&
                own->level() == page.level && (page.level > 0 || own->ref_count() == 0);
    if (!possible) return;
    std::optional<std::string> other_low;
    if (const auto noted = page.level == 0 ? noted_.find(own) : noted_.end(); noted != noted_.end()) {
      const Patch& patch = noted->second;
      if (!patch.same_range) other_low = find_low(patch, page, base_.root(), {});
      page.base_low = patch.same_range ? std::optional(page.low) : std::optional<Bytes>(other_low);
      page.content = bytes_of(patch);
    }
    if (page.level == 0 && !page.base_low) {
      PageImage::flatten(*pages.load(ref, Access::kOnce), flat);
      page.content = flat;
      whole_bytes += flat.size();
    }
    writer.add(page);
    ++listed;
  });
  // Pages with old births were passed over, and so was a root that is not new.
  const Ref& root = target.root;
  return possible && listed == change_.kept_pages() &&
         (listed > 0 || (root.where == base_.root().where && root.birth == base_.root().birth)) &&
         whole_bytes <= std::max(kWholeBytesAllowed, (out.size() - start) / 2);
} catch (const Error&) {
  return false;
}

}  // namespace tidemark

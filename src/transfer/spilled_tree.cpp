#include "transfer/spilled_tree.h"

#include <algorithm>

#include "base/byte_patch.h"
#include "base/give_way.h"
#include "page/page_image.h"
#include "page/page_pool.h"
#include "page/pending_leaf.h"
#include "store/disk/page_file.h"

namespace tidemark {
namespace {

constexpr size_t kWriteBytes = 256 << 10;

// A spilled page's `where` has its offset and its size, and a pair of flags that no stored page has.
// A pending leaf is marked as childless, and is spilled as the place that it builds on and its patch.
constexpr uint64_t kSpilled = Ref::kPatch;
constexpr unsigned kSizeBits = 16;

bool is_spilled(const Ref& ref) { return (ref.where & (Ref::kRecord | Ref::kPatch)) == kSpilled; }
uint64_t offset_of(const Ref& ref) { return (ref.where & (kSpilled - 1)) >> kSizeBits; }
size_t size_of(const Ref& ref) { return ref.where & ((uint64_t{1} << kSizeBits) - 1); }

class SpilledPages final : public PageSource {
 public:
  SpilledPages(const Snapshot& snapshot, std::unique_ptr<File> file)
      : stored_(snapshot.pages()), lease_(snapshot.keep_stored_pages()), file_(std::move(file)) {}

  [[nodiscard]] PageHandle load(const Ref& ref, Access access) const override {
    if (!is_spilled(ref)) return stored_.load(ref, access);
    std::string flat(size_of(ref), '\0');
    if (file_->read(offset_of(ref), flat) != flat.size()) file_is_damaged();
    if (ref.childless()) return load_pending(ref, flat, access);
    Page* page = PagePool::take(geometry().page_size);
    PageHandle handle = PageHandle::adopt(page);
    if (!PageImage::from_flat(flat, ref, *page)) file_is_damaged();
    return handle;
  }

  void prefetch(const Ref& ref) const override {
    is_spilled(ref) ? file_->prefetch(offset_of(ref), size_of(ref)) : stored_.prefetch(ref);
  }

  void prefetch_all(std::span<const Ref> refs) const override {
    std::vector<Ref> stored;
    for (const Ref& ref : refs) is_spilled(ref) ? prefetch(ref) : stored.push_back(ref);
    stored_.prefetch_all(stored);
  }

  [[nodiscard]] Geometry geometry() const override { return stored_.geometry(); }

 private:
  // Not kCorrupt, which would say that the database is damaged.
  [[noreturn]] static void file_is_damaged() { fail(Code::kIo, "its temporary file is damaged"); }

  [[nodiscard]] PageHandle load_pending(const Ref& ref, Bytes spilled, Access access) const {
    ByteReader reader(spilled);
    if (reader.fixed<uint32_t>() != crc32c(spilled.substr(sizeof(uint32_t)))) file_is_damaged();
    const auto stored = reader.fixed<uint64_t>();
    const PageHandle leaf = PageHandle::adopt(PendingLeaf::make(PagePool::take(Geometry::kLargestPage),
                                                                {.stored = stored}, reader.rest(), ref.hash));
    return stored_.load(Ref::to_pending(leaf.get(), ref.birth), access);
  }

  const PageSource& stored_;
  const std::shared_ptr<const void> lease_;
  const std::unique_ptr<File> file_;
};

class SpillWriter {
 public:
  // With no file, it only counts.
  SpillWriter(const Snapshot& snapshot, File* file, uint64_t most_bytes, SyncsSpill syncs = {})
      : snapshot_(snapshot), file_(file), most_bytes_(most_bytes), syncs_(std::move(syncs)) {}

  // Children go first, since a parent names their places.
  Ref add(const Ref& ref) {
    const Page* page = ref.unsaved();
    if (page == nullptr) return ref;
    give_way();
    std::vector<Ref> children;
    for (size_t i = 0; i < page->ref_count(); ++i) children.push_back(add(page->ref(i)));
    const Recipe recipe = page->pending() ? snapshot_.file().recipe_of(*page) : Recipe();
    if (page->pending() && recipe.patches.empty()) return {ref.birth, page->hash(), recipe.where};
    const bool pending = page->pending() && describe(recipe);
    if (!pending) PageImage::flatten(*snapshot_.pages().load(ref, Access::kOnce), children, flat_);
    const uint64_t offset = written_ + waiting_.size();
    if (offset + flat_.size() > most_bytes_) fail(Code::kNoSpace, "the disk has no room for them");
    waiting_ += flat_;
    if (waiting_.size() >= kWriteBytes) flush();
    return {ref.birth, page->hash(),
            kSpilled | (pending ? Ref::kChildless : 0) | offset << kSizeBits | flat_.size()};
  }

  // Returns the size of the file.
  uint64_t flush() {
    if (file_ != nullptr) file_->write(written_, waiting_);
    written_ += waiting_.size();
    waiting_.clear();
    if (syncs_ && syncs_(written_)) file_->sync();
    return written_;
  }

 private:
  // False if its patches are too large.
  bool describe(const Recipe& recipe) {
    std::string patch(recipe.patches.front());
    for (size_t i = 1; i < recipe.patches.size(); ++i) patch = join_byte_patches(recipe.patches[i], patch);
    const std::string content = std::string(bytes_of(recipe.where)) + patch;
    flat_.assign(bytes_of(crc32c(content))).append(content);
    return patch.size() <= PendingLeaf::most_patch_bytes(Geometry::kLargestPage);
  }

  const Snapshot& snapshot_;
  File* const file_;
  const uint64_t most_bytes_;
  const SyncsSpill syncs_;
  uint64_t written_ = 0;
  std::string waiting_;
  std::string flat_;
};

}  // namespace

uint64_t spill_bytes(const Snapshot& snapshot) {
  SpillWriter writer(snapshot, nullptr, UINT64_MAX);
  writer.add(snapshot.root());
  return writer.flush();
}

SpilledTree spill(const Snapshot& snapshot, std::unique_ptr<File> file, uint64_t most_bytes,
                  const SyncsSpill& syncs) {
  SpillWriter writer(snapshot, file.get(), most_bytes, syncs);
  const Ref root = writer.add(snapshot.root());
  const uint64_t bytes = writer.flush();
  return {{std::make_shared<SpilledPages>(snapshot, std::move(file)), root, snapshot.version()}, bytes};
}

}  // namespace tidemark

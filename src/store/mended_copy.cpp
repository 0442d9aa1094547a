#include "store/mended_copy.h"

#include "store/disk/page_sink.h"
#include "store/tree/tree_reader.h"

namespace tidemark {
namespace {

constexpr uint64_t kSegmentsPerShelf = 64;

}  // namespace

// Segments that several copies share, since most are of one page. They are free once the last has gone.
class MendedCopies::Shelf {
 public:
  explicit Shelf(PageFile& file) : file_(file), sink_(file) {}
  Shelf(const Shelf&) = delete;
  ~Shelf() {
    sink_.segments().for_each([&](Segment segment) { file_.space().release(segment); });
  }

  [[nodiscard]] bool full() const { return sink_.segments().size() >= kSegmentsPerShelf; }
  void flush() {
    sink_.flush();
    file_.records().sync();
  }

  // A page that is left out reads as damaged, since nothing keeps its place.
  Ref copy(const Ref& ref, size_t& pages_left) {
    const Ref left_out{ref.birth, hash_of(ref), FileLayout::lost(0)};
    if (pages_left == 0) return left_out;
    PageHandle page;
    try {
      page = file_.load(ref, Access::kOnce);
    } catch (const Error&) {
      return left_out;
    }
    --pages_left;
    std::vector<Ref> children(page->ref_count());
    for (size_t i = 0; i < children.size(); ++i) children[i] = copy(page->ref(i), pages_left);
    return {ref.birth, left_out.hash, sink_.add_whole(*page, children, ref.birth)};
  }

 private:
  PageFile& file_;
  PageSink sink_;
};

SnapshotPtr MendedCopies::add(const Snapshot& mended, const Damage& damage, size_t most_pages) {
  struct Copy {
    std::shared_ptr<Shelf> shelf;
    std::optional<Snapshot> snapshot;
  };

  const bool was_full = health_.is_full(Health::Writer::kPages);
  try {
    const auto found = TreeReader(file_, mended.root(), Access::kOnce)
                           .find_same({damage.birth, damage.hash}, damage.range.low);
    if (!found) return nullptr;
    const auto copy = std::make_shared<Copy>(shelf_.lock());
    if (!copy->shelf || copy->shelf->full()) shelf_ = copy->shelf = std::make_shared<Shelf>(file_);
    size_t pages_left = most_pages;
    const Ref root = copy->shelf->copy(*found, pages_left);
    if (pages_left == most_pages) return nullptr;
    copy->shelf->flush();
    return {copy, &copy->snapshot.emplace(file_, root, mended.label(), most_pages - pages_left, nullptr)};
  } catch (const Error&) {
    // Nothing needs what is still pending, and no later write may wait for room for it.
    shelf_.reset();
    if (!was_full) health_.forget_full(Health::Writer::kPages);
    return nullptr;
  }
}

}  // namespace tidemark

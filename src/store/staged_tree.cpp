#include "store/staged_tree.h"

#include "page/page_pool.h"
#include "store/tree/tree_diff.h"

namespace tidemark {
namespace {

constexpr Envelope kEnvelope{"TIDESTAG"};
constexpr size_t kPagesPerMerge = 1024;

// Durably, because the places that the file lists are about to be reused.
void remove_note(const StagedTree::Home& home) {
  home.health.insist([&] {
    home.disk.remove(home.path);
    home.disk.sync_directory(home.path.parent_path());
  });
}

}  // namespace

StagedTree::StagedTree(Home home, SnapshotPtr base, PlaceSet places, std::string progress)
    : home_(std::move(home)),
      base_(std::move(base)),
      inherited_(std::move(places)),
      sink_(std::make_unique<PageSink>(home_.file, inherited_, home_.spare_threads.executor)),
      builder_(make_builder(nullptr)),
      progress_(std::move(progress)) {
  TIDEMARK_CHECK(base_->root().unsaved() == nullptr);
  home_.file.take_all(sink_->places());
}

TreeBuilder StagedTree::make_builder(PageSink::Pen* pen) {
  return {*this, [this, pen](const auto& fill, Version birth) {
            Page* page = PagePool::take(geometry().page_size);
            const PageHandle owner = PageHandle::adopt(page);
            fill(*page);
            const Ref ref{birth, page->hash(), pen != nullptr ? sink_->add(*page, *pen) : sink_->add(*page)};
            // Finishing walks every new page that has pointers.
            if (page->ref_count() > 0 && page->level() != Page::kValueLevel)
              home_.file.cache().insert(ref.place(), owner);
            return ref;
          }};
}

class StagedTree::Part final : public Draft {
 public:
  Part(StagedTree& tree, PageSink::Pen& pen) : tree_(tree), builder_(tree.make_builder(&pen)) {}

  [[nodiscard]] const Snapshot& base() const override { return tree_.base(); }
  [[nodiscard]] const PageSource& pages() const override { return tree_.pages(); }
  Ref add_page(unsigned level, std::span<const Cell> cells, Version birth, const Ref* held) override {
    return builder_.add_page(level, cells, birth, held);
  }
  Ref add_value(Bytes value, Version birth, const Ref* held) override {
    return builder_.add_value(value, birth, held);
  }
  Ref amend_page(const Ref& /*held*/, const Page& page, std::span<const Amendment> amendments,
                 Version birth) override {
    return builder_.amend_page(page, amendments, birth);
  }
  void build_part(const std::function<void(Draft&)>& build) override { tree_.build_part(build); }

 private:
  StagedTree& tree_;
  TreeBuilder builder_;
};

void StagedTree::build_part(const std::function<void(Draft&)>& build) {
  sink_->lend_pen([&](PageSink::Pen& pen) {
    Part part(*this, pen);
    build(part);
  });
}

std::unique_ptr<StagedTree> StagedTree::resume(const Home& home, const SnapshotPtr& base) {
  if (!home.disk.exists(home.path)) return nullptr;
  std::optional<std::string> content;
  try {
    content = read_wrapped(home.disk, home.path, kEnvelope);
  } catch (const Error& error) {
    if (error.code() != Code::kIo) throw;
  }
  if (content) {
    ByteReader reader(*content);
    if (reader.take(sizeof(Ref)) == bytes_of(base->root())) {
      PlaceSet places = PlaceSet::read(reader);
      return std::make_unique<StagedTree>(home, base, std::move(places), std::string(reader.rest()));
    }
  }
  remove_note(home);
  return nullptr;
}

void StagedTree::write_out(const Ref& ref) const {
  if (ref.unsaved() == nullptr && !inherited_.contains(ref.place()) && sink_->may_be_pending(ref.place()))
    sink_->flush();
}

PageHandle StagedTree::load(const Ref& ref, Access access) const {
  write_out(ref);
  return home_.file.load(ref, access);
}

void StagedTree::prefetch(const Ref& ref) const { home_.file.prefetch(ref); }

void StagedTree::save(Bytes progress) {
  sink_->flush();
  home_.file.sync();
  write_note(progress);
  progress_ = std::string(progress);
}

void StagedTree::save_only(std::span<const Ref> roots, Bytes progress) {
  PlaceSet kept;
  for (const Ref& root : roots) reach(root, kept);
  home_.file.sync();

  sink_->abandon();
  PlaceSet unused = places();
  unused.erase(kept);
  inherited_ = kept;
  sink_ = std::make_unique<PageSink>(home_.file, std::move(kept), home_.spare_threads.executor);
  progress_ = std::string(progress);
  try {
    write_note(progress_);
  } catch (const Error& error) {
    if (error.code() != Code::kNoSpace) throw;
    // The old note lists the places that would make room for the new.
    remove_note(home_);
    release(unused);
    home_.file.shrink(0);
    return write_note(progress_);
  }
  release(unused);
  home_.file.shrink(0);
}

void StagedTree::reach(const Ref& ref, PlaceSet& reached) const {
  if (!places().contains(ref.place()) || reached.contains(ref.place())) return;
  reached.insert(ref.place(), ref.copies());
  if (ref.childless()) return write_out(ref);
  const PageHandle page = load(ref, Access::kOnce);
  for (size_t i = 0; i < page->ref_count(); ++i) {
    if (const Ref child = page->ref(i); !child.childless() && places().contains(child.place()))
      prefetch(child);
  }
  for (size_t i = 0; i < page->ref_count(); ++i) reach(page->ref(i), reached);
}

void StagedTree::write_note(Bytes progress) {
  std::string content(bytes_of(base_->root()));
  places().write(content);
  content.append(progress);
  home_.health.attempt(Health::Writer::kPages,
                       [&] { replace_file(home_.disk, home_.path, kEnvelope.wrap(content)); });
}

void StagedTree::release(const PlaceSet& places) {
  places.for_each_run([&](Place first, uint64_t count) { home_.file.release(first, count); });
}

StagedTree::Completion StagedTree::complete(const Ref& root, PlacesByBirth groups) {
  sink_->flush();
  home_.file.sync();
  Completion all{.dropped = std::move(groups)};
  std::mutex mutex;
  // Runs a walk that drops pages and visits the new ones. The sets are locked once for many pages.
  const auto account = [&](const auto& walk) {
    TreeChange part(home_.file, 0);
    std::vector<Ref> reached;
    const auto merge = [&] {
      const std::lock_guard lock(mutex);
      for (const Ref& ref : reached) all.kept.insert(ref.place(), ref.copies());
      reached.clear();
    };
    walk(part, [&](const Ref& ref) {
      TIDEMARK_CHECK(ref.unsaved() == nullptr);
      if (!places().contains(ref.place())) return false;
      if (reached.size() == kPagesPerMerge) merge();
      reached.push_back(ref);
      return true;
    });
    merge();
    const std::lock_guard lock(mutex);
    for (const DroppedPage& page : part.dropped()) {
      // A place comes from a pointer that only a checksum covers, or the file may have lost its tail.
      if (page.ref().place() >= home_.file.size_bytes() / geometry().page_size) {
        all.leaked = true;
        continue;
      }
      std::prev(all.dropped.upper_bound(page.birth))->second.insert(page.ref().place(), page.ref().copies());
    }
    all.leaked |= part.leaked();
  };
  std::vector<Stretch> stretches;
  account([&](TreeChange& part, const auto& visit) {
    stretches = drop_replaced_top(home_.file, base_->root(), root, part, visit);
  });
  home_.spare_threads.share(stretches.size(), [&](size_t index) {
    account([&](TreeChange& part, const auto& visit) {
      drop_replaced(home_.file, stretches[index], part, visit);
    });
  });
  return all;
}

void StagedTree::remove(const PlaceSet& kept) {
  sink_->abandon();
  remove_note(home_);
  PlaceSet unused = places();
  unused.erase(kept);
  release(unused);
  home_.health.forget_full(Health::Writer::kPages);
}

}  // namespace tidemark

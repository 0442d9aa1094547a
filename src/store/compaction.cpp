// Store::compact(). The tree is written twice within its own file: beyond the end with new dictionaries, and
// then back at the start. Each time a header adopts it as a checkpoint's would, so a crash needs no recovery
// of its own: journal/text-in-dictionaries.md.
#include "store/store.h"
#include "store/store_core.h"

namespace tidemark {
namespace {

// Threads share the children of a page at this level, which has thousands of leaves below it.
constexpr unsigned kSharedLevel = 2;

class TreeWriter {
 public:
  // Within one PageFile the dictionaries are the same, so most records are only moved.
  TreeWriter(PageFile& from, PageFile& to, const SpareThreads& threads,
             std::function<void(uint64_t)> progress)
      : from_(from), moves_(&from == &to), sink_(to, threads.executor), progress_(std::move(progress)) {}

  Ref write(const Ref& ref, const SpareThreads& threads) {
    ++pages_;
    if (moves_ && ref.childless()) return {ref.birth, ref.hash, move(ref)};
    const PageHandle page = from_.load(ref, Access::kFromFile);
    std::vector<Ref> children(page->ref_count());
    for (size_t i = 0; i < children.size(); ++i) children[i] = page->ref(i);
    from_.prefetch_all(children);
    if (threads.count == 0 || page->level() > kSharedLevel) {
      for (Ref& child : children) child = write(child, threads);
    } else {
      threads.share(children.size(), [&](size_t i) { children[i] = write(children[i], {}); });
    }
    if (page->level() == kSharedLevel) progress_(pages_);
    return {ref.birth, ref.hash, sink_.add_whole(*page, children, ref.birth)};
  }

  SegmentUse finish() {
    sink_.flush();
    moved_.add(sink_.added());
    return std::move(moved_);
  }

 private:
  uint64_t move(const Ref& ref) {
    StoredRecord record{ref.where};
    if (!from_.records().read(record, {Access::kFromFile}))
      fail(Code::kCorrupt, "a page that was just written cannot be read; check the disk");
    const uint64_t where = sink_.add_copy(std::move(record), 0);
    const std::lock_guard lock(mutex_);
    moved_.add_page({&where, 1}, ref.birth);
    return where;
  }

  PageFile& from_;
  const bool moves_;
  PageSink sink_;
  const std::function<void(uint64_t)> progress_;
  std::atomic<uint64_t> pages_ = 0;
  std::mutex mutex_;
  SegmentUse moved_{from_.geometry()};
};

class Compaction {
 public:
  Compaction(Environment environment, Path directory, File& data, SpareThreads threads)
      : environment_(environment),
        directory_(std::move(directory)),
        data_(data),
        threads_(threads),
        manifest_(read_manifest(environment.disk, directory_)) {}

  void run(const Store::CompactionProgress& progress) {
    const uint64_t bytes = manifest_.used.pages() * manifest_.geometry.page_size;
    const auto report_pass = [&](uint64_t before) {
      return [&, before](uint64_t pages) {
        if (progress) progress((before + std::min(pages * manifest_.geometry.page_size, bytes)) / 2, bytes);
      };
    };
    erase_unused();
    PageFile old_pages(data_, health_, manifest_.geometry, 0, manifest_.used);
    old_pages.records().codec().learn(manifest_.dictionaries);
    PageFile pages(data_, health_, manifest_.geometry, 0, manifest_.used, environment_.random.next<Salt>());
    const SegmentSet start = segments_for_result();
    pages.space().take_all(start);
    replace_tree(old_pages, pages, report_pass(0));
    start.for_each([&](Segment segment) { pages.space().release(segment); });
    replace_tree(pages, pages, report_pass(bytes));
  }

 private:
  // With some to spare, since the new dictionaries may do worse.
  [[nodiscard]] SegmentSet segments_for_result() const {
    constexpr uint64_t kOpenSegments = 8;
    const SegmentSet used = manifest_.used.segments();
    SegmentSet all;
    for (Segment end = std::max(used.end(), used.size() * 3 / 2 + kOpenSegments); end > 0; --end)
      all.insert(end - 1);
    return all;
  }

  void replace_tree(PageFile& from, PageFile& to, std::function<void(uint64_t)> progress) {
    try {
      TreeWriter writer(from, to, threads_, std::move(progress));
      Manifest next = manifest_;
      ++next.sequence;
      next.root = writer.write(manifest_.root, threads_);
      next.used = writer.finish();
      next.leaked = false;
      // Its bounds are the text of deleted keys.
      next.erases = EraseOutline(EraseOutline::decode(next.erases, next.label.version).last_erase()).encode();
      next.dictionaries = to.records().codec().dictionaries();
      to.records().salts().add_to(next.used);
      to.records().sync();
      write_manifest(environment_.disk, health_, directory_, next);
      manifest_ = std::move(next);
    } catch (const Error&) {
      // After a failed sync nobody knows which header the disk has.
      if (!health_.failed()) erase_unused();
      throw;
    }
    erase_unused();
  }

  void erase_unused() {
    const FileLayout layout(manifest_.geometry);
    const SegmentSet used = manifest_.used.segments();
    const Segment end = used.end();
    data_.truncate(std::min(data_.size(), layout.segment(end).offset));
    for (Segment segment = 0; segment < end; ++segment) {
      const Extent extent = layout.segment(segment);
      if (!used.contains(segment)) erase_range(data_, extent.offset, extent.size);
    }
    data_.sync();
  }

  Environment environment_;
  const Path directory_;
  File& data_;
  const SpareThreads threads_;
  Health health_;
  Manifest manifest_;
};

}  // namespace

void Store::compact(std::unique_ptr<Store> store, const CompactionProgress& progress) {
  store->stager().discard();
  store->checkpoint();
  StoreCore& core = *store->core_;
  // Opening may have lacked the room to replace an older copy, which needs what is about to be erased.
  write_manifest(core.environment.disk, core.health, core.directory, core.checkpointer.manifest());
  core.log.erase_before(core.checkpointer.manifest().log_start);
  for (const char* name : {kStagingFile, kReceivedFile, kScrubFile}) {
    core.environment.disk.remove(core.directory / name);
    core.environment.disk.remove((core.directory / name) += ".new");
  }
  // The lock goes with the file.
  const std::unique_ptr<File> data = std::move(core.data);
  const Environment environment = core.environment;
  const Path directory = core.directory;
  const SpareThreads threads = core.options.spare_threads;
  store.reset();
  Compaction(environment, directory, *data, threads).run(progress);
}

}  // namespace tidemark

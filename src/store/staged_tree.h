// A draft in free segments of the data file. The durable header counts those as free, so a crash leaks
// none; the file `staging` lists the ones to keep for a resume.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "io/spare_threads.h"
#include "store/disk/page_sink.h"
#include "store/dropped_records.h"
#include "store/staged_part.h"

namespace tidemark {

class StagedTree final : public Staging, private PageSource {
 public:
  struct Home {
    Disk& disk;
    Health& health;
    PageFile& file;
    const SegmentUse& saved;  // by the header
    Path path;
    SpareThreads spare_threads;
  };

  // The base must be saved, and must stay the tip's tree. No generation before `made` has a staged page.
  StagedTree(Home home, SnapshotPtr base, Generation made);
  // The tree that was saved beside this base, if any. Removes the file of any other.
  static std::unique_ptr<StagedTree> resume(const Home& home, const SnapshotPtr& base);

  [[nodiscard]] const Snapshot& base() const override { return *base_; }
  [[nodiscard]] const PageSource& pages() const override { return *this; }
  Ref add_page(unsigned level, std::span<const Cell> cells, Version birth,
               const Ref* held = nullptr) override {
    return saved_ref(make_part().add_page(level, cells, birth, held));
  }
  Ref add_value(Bytes value, Version birth, const Ref* held = nullptr) override {
    return saved_ref(make_part().add_value(value, birth, held));
  }
  Ref amend_page(const Ref& held, const Page& page, std::span<const Amendment> amendments,
                 Version birth) override {
    return saved_ref(make_part().amend_page(held, page, amendments, birth));
  }
  void build_part(const std::function<void(Draft&)>& build) override;
  void build_many(const std::function<void(Draft&)>& build) override { build_part(build); }
  void save(Bytes progress) override;
  void save_only(std::span<const Ref> roots, Bytes progress) override;
  std::optional<std::vector<Ref>> compact(std::span<const Ref> roots) override;
  [[nodiscard]] Bytes progress() const override { return progress_; }
  [[nodiscard]] uint64_t staged_bytes() const override;

  void rebase(SnapshotPtr same_tree) { base_ = std::move(same_tree); }
  struct Completion {
    SegmentUse kept;         // the staged pages that the root reaches
    DroppedRecords dropped;  // the base's that it does not
    uint64_t stacked = 0;    // the kept leaves whose patches lie on top of others
  };
  // Makes the pages durable.
  Completion complete(const Ref& root);
  // Forgets the tree on disk, and frees its segments except those that the header uses.
  void remove();

 private:
  struct Reached {
    SegmentUse use;
    SegmentSet blocks{};  // by their index in the file
    boost::unordered_flat_set<uint64_t> parents{};
  };

  StagedPart make_part() { return {*this, home_.file, *sink_, made_, fresh_leaves_}; }
  void read_note(uint32_t format, ByteReader& reader);
  void renew_sink();
  [[nodiscard]] SegmentUse staged() const;
  [[nodiscard]] bool is_staged(const Ref& ref) const;
  void reach(const Ref& ref, Reached& reached) const;
  [[nodiscard]] SegmentSet sparsest() const;
  Ref move_out_of(const SegmentSet& segments, const Ref& ref);
  void give_back(const SegmentSet& unused, const Reached& kept);
  void write_out(const Ref& ref) const;
  void write_note(Bytes progress);
  void release(SegmentSet segments);
  [[nodiscard]] PageHandle load(const Ref& ref, Access access) const override;
  void prefetch(const Ref& ref) const override;
  void prefetch_all(std::span<const Ref> refs) const override { home_.file.prefetch_all(refs); }
  void expect(std::span<const Ref> refs) const override { home_.file.expect(refs); }
  [[nodiscard]] Geometry geometry() const override { return home_.file.geometry(); }

  Home home_;
  SnapshotPtr base_;
  Generation made_;
  FreshLeaves fresh_leaves_{home_.file, *base_};
  // The staged records, without the base's that they build on. Those stay for as long as the base does.
  SegmentUse inherited_;   // what was written before this sink was made
  SegmentSet bare_pages_;  // by their index, the pages that 0.1.0 staged between the base's
  SegmentSet shared_;      // those that hold both, which a reader of the base may need for longer
  std::unique_ptr<PageSink> sink_;
  std::string progress_;
  mutable std::array<std::atomic<uint64_t>, 1024> lately_read_{};
  mutable std::atomic<size_t> leaves_read_ = 0;
};

}  // namespace tidemark

// A draft in free places of the data file. The durable header counts those places as free, so a crash leaks
// none; the file `staging` lists the ones to keep for a resume.
#pragma once

#include "io/spare_threads.h"
#include "store/disk/page_sink.h"
#include "store/lifetimes.h"
#include "store/tree/tree_builder.h"

namespace tidemark {

class StagedTree final : public Staging, private PageSource {
 public:
  struct Home {
    Disk& disk;
    Health& health;
    PageFile& file;
    Path path;
    SpareThreads spare_threads;
  };

  // The base must be saved, and must stay the tip's tree.
  StagedTree(Home home, SnapshotPtr base, PlaceSet places = {}, std::string progress = {});
  // The tree that was saved beside this base, if any. Removes the file of any other.
  static std::unique_ptr<StagedTree> resume(const Home& home, const SnapshotPtr& base);

  [[nodiscard]] const Snapshot& base() const override { return *base_; }
  [[nodiscard]] const PageSource& pages() const override { return *this; }
  Ref add_page(unsigned level, std::span<const Cell> cells, Version birth,
               const Ref* held = nullptr) override {
    return builder_.add_page(level, cells, birth, held);
  }
  Ref add_value(Bytes value, Version birth, const Ref* held = nullptr) override {
    return builder_.add_value(value, birth, held);
  }
  Ref amend_page(const Ref& /*held*/, const Page& page, std::span<const Amendment> amendments,
                 Version birth) override {
    return builder_.amend_page(page, amendments, birth);
  }
  void build_part(const std::function<void(Draft&)>& build) override;
  void save(Bytes progress) override;
  void save_only(std::span<const Ref> roots, Bytes progress) override;
  [[nodiscard]] Bytes progress() const override { return progress_; }
  [[nodiscard]] uint64_t staged_bytes() const override { return places().size() * geometry().page_size; }

  void rebase(SnapshotPtr same_tree) { base_ = std::move(same_tree); }
  [[nodiscard]] const PlaceSet& places() const { return sink_->places(); }
  struct Completion {
    PlaceSet kept;          // the staged places that the root reaches
    PlacesByBirth dropped;  // the base's that it does not
    bool leaked = false;    // as in TreeChange
  };
  // Makes the pages durable. `groups` is from Lifetimes::birth_groups.
  Completion complete(const Ref& root, PlacesByBirth groups);
  // Forgets the tree on disk, and frees its places except `kept`.
  void remove(const PlaceSet& kept);

 private:
  class Part;

  // Without a pen, the sink uses its own.
  TreeBuilder make_builder(PageSink::Pen* pen);
  void reach(const Ref& ref, PlaceSet& reached) const;
  void write_out(const Ref& ref) const;
  void write_note(Bytes progress);
  void release(const PlaceSet& places);
  [[nodiscard]] PageHandle load(const Ref& ref, Access access) const override;
  void prefetch(const Ref& ref) const override;
  [[nodiscard]] Geometry geometry() const override { return home_.file.geometry(); }

  Home home_;
  SnapshotPtr base_;
  PlaceSet inherited_;  // the places that were written before this sink was made
  std::unique_ptr<PageSink> sink_;
  TreeBuilder builder_;
  std::string progress_;
};

}  // namespace tidemark

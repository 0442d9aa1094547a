// Owns the durable header. A checkpoint writes a captured tree's unsaved pages to free places, syncs them,
// replaces the header, and only then lets go of the old places and the log. One thread at a time.
#pragma once

#include "store/commit_ids.h"
#include "store/disk/page_sink.h"
#include "store/store.h"
#include "store/tip.h"

namespace tidemark {

class Checkpointer {
 public:
  struct Parts {
    Environment environment;
    Path directory;
    const StoreOptions& options;
    Health& health;
    PageFile& file;
    Tip& tip;
    Log& log;
    CommitIds& ids;
  };

  Checkpointer(Parts parts, Manifest manifest);

  [[nodiscard]] bool running() const { return run_ || settling_; }
  [[nodiscard]] bool has_work() const { return running() || parts_.tip.changes() != saved_changes_; }
  [[nodiscard]] bool due() const;
  // Begins a checkpoint, or goes on with one. Can be repeated after kNoSpace.
  void step();
  // Makes a staged tree the header's and the tip's. Nothing may be unsaved. All commit ids are forgotten,
  // unless the tree is on the log's own history and `lost_ids` is the newest version whose id is missing.
  void adopt_staged(const Target& target, const PlaceSet& places, PlacesByBirth dropped, bool leaked,
                    std::optional<Version> lost_ids);
  // Gives back the free space that the next checkpoint is unlikely to need.
  void shrink_files();
  void drop_spare_log();

  [[nodiscard]] const Manifest& manifest() const { return manifest_; }
  // The places that a running checkpoint has taken, and those that it is about to free.
  [[nodiscard]] PlaceSet places_written() const { return run_ ? run_->sink.places() : PlaceSet(); }
  [[nodiscard]] std::vector<DroppedPage> places_dropped() const;
  [[nodiscard]] bool may_have_leaked() const { return manifest_.leaked || (run_ && run_->tree.leaked); }

  // These may be called from any thread.
  void hurry() { hurried_ = true; }
  [[nodiscard]] bool overdue() const;
  [[nodiscard]] uint64_t unsaved_bytes() const;
  [[nodiscard]] uint64_t log_bytes() const;
  [[nodiscard]] uint64_t used_places() const { return used_places_; }
  [[nodiscard]] Version saved_version() const { return saved_version_; }
  [[nodiscard]] uint64_t completed() const { return completed_; }

 private:
  struct Visit {
    const Page* page;
    size_t next_ref;
  };
  struct Run {
    explicit Run(Parts& parts)
        : tree(parts.tip.begin_checkpoint()),
          ids(parts.ids.capture()),
          log_end(parts.log.end()),
          changes(parts.tip.changes()),
          sink(parts.file) {}

    Tip::Capture tree;
    CommitIds::Capture ids;
    LogOffset log_end;
    uint64_t changes;
    PageSink sink;
    std::vector<Visit> stack;
  };

  [[nodiscard]] uint64_t unsaved_limit() const;
  [[nodiscard]] size_t pages_this_step() const;
  void begin();
  void write_pages();
  void finish();
  void replace_manifest(Manifest next, const PlaceSet& added, std::vector<DroppedPage>& dropped);

  Parts parts_;
  Manifest manifest_;
  std::unique_ptr<Run> run_;
  bool settling_ = false;
  uint64_t saved_changes_ = 0;
  uint64_t last_pages_written_ = 0;
  Instant last_begun_;
  std::atomic<bool> hurried_ = false;
  std::atomic<LogOffset> log_start_;
  std::atomic<uint64_t> used_places_;
  std::atomic<Version> saved_version_;
  std::atomic<uint64_t> completed_ = 0;
};

}  // namespace tidemark

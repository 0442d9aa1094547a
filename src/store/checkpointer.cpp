#include "store/checkpointer.h"

#include "page/page_image.h"
#include "store/tree/inspector.h"

namespace tidemark {

Checkpointer::Checkpointer(Parts parts, Manifest manifest)
    : parts_(std::move(parts)),
      manifest_(std::move(manifest)),
      last_begun_(parts_.environment.clock.now()),
      log_start_(manifest_.log_start),
      used_places_(manifest_.used.size()),
      saved_version_(manifest_.label.version) {}

uint64_t Checkpointer::unsaved_bytes() const {
  return parts_.tip.unsaved_pages() * parts_.file.geometry().page_size;
}

uint64_t Checkpointer::log_bytes() const {
  const LogOffset start = log_start_;
  return parts_.log.end() - start;
}

// Pages in memory that old snapshots keep come out of the same cache. Some room always stays, so that a pin
// can make checkpoints frequent but cannot stop changes. A snapshot can keep all that was unsaved when it was
// taken, so in a large cache that is only half, and the other half does for the changes made meanwhile.
uint64_t Checkpointer::unsaved_limit() const {
  const uint64_t cache = parts_.options.cache_bytes;
  const uint64_t least = std::min(cache / 8, parts_.options.unsaved_bytes / 7);
  const uint64_t shared = cache / 8 * 7;
  const uint64_t held = parts_.tip.lifetimes().held_pages() * parts_.file.geometry().page_size;
  return std::min(shared - std::min(held, shared - least), std::max(parts_.options.unsaved_bytes, cache / 2));
}

bool Checkpointer::overdue() const {
  return unsaved_bytes() >= unsaved_limit() || log_bytes() >= 4 * parts_.options.checkpoint_log_bytes;
}

// A sync of the log waits for the pages that are ahead of it in the disk's queue, so steps are short unless
// changes are about to be held up.
size_t Checkpointer::pages_this_step() const {
  const size_t most = parts_.options.pages_per_checkpoint_step;
  const bool log_is_busy = parts_.log.end() != run_->log_end;
  const bool pressed =
      unsaved_bytes() >= unsaved_limit() / 8 * 7 || log_bytes() >= 2 * parts_.options.checkpoint_log_bytes;
  return log_is_busy && !pressed ? std::max<size_t>(most / 16, 1) : most;
}

bool Checkpointer::due() const {
  const StoreOptions& options = parts_.options;
  return running() ||
         (has_work() && (hurried_ || parts_.ids.piled_up() || unsaved_bytes() >= unsaved_limit() / 7 * 4 ||
                         log_bytes() >= options.checkpoint_log_bytes ||
                         parts_.environment.clock.now() - last_begun_ >= options.checkpoint_interval));
}

void Checkpointer::step() {
  parts_.health.require_sound();
  if (settling_) {
    const auto lock = parts_.tip.lock();
    settling_ = !parts_.tip.settle(parts_.options.pages_per_checkpoint_step / 2 + 1);
  } else if (!run_) {
    begin();
  } else if (!run_->stack.empty()) {
    write_pages();
  } else {
    finish();
  }
}

void Checkpointer::begin() {
  hurried_ = false;
  last_begun_ = parts_.environment.clock.now();
  const auto lock = parts_.tip.lock();
  run_ = std::make_unique<Run>(parts_);
  if (const Page* root = run_->tree.snapshot->root().unsaved()) run_->stack.push_back({root, 0});
}

void Checkpointer::write_pages() {
  std::vector<Visit>& stack = run_->stack;
  for (size_t left = pages_this_step(); !stack.empty() && left > 0;) {
    const Page* page = stack.back().page;
    if (stack.back().next_ref < page->ref_count()) {
      if (const Page* child = page->ref(stack.back().next_ref++).unsaved()) stack.push_back({child, 0});
      continue;
    }
    if (page->saved_where == 0) page->saved_where = run_->sink.add(*page);
    static_cast<void>(page->hash());
    stack.pop_back();
    --left;
  }

  run_->sink.flush();
  parts_.file.sync();
}

void Checkpointer::finish() {
  run_->sink.flush();
  parts_.file.sync();
  parts_.log.sync();
  Manifest next = manifest_;
  next.label = run_->tree.snapshot->label();
  next.root = saved_ref(run_->tree.snapshot->root());
  next.log_start = run_->log_end;
  next.commit_ids = parts_.ids.save(run_->ids);
  next.leaked |= run_->tree.leaked;
  replace_manifest(std::move(next), run_->sink.places(), run_->tree.dropped);
  {
    const auto lock = parts_.tip.lock();
    parts_.tip.end_checkpoint(run_->tree);
  }
  saved_changes_ = run_->changes;
  last_pages_written_ = run_->sink.places().size();
  run_.reset();
  settling_ = true;
  parts_.log.release(manifest_.log_start);
  parts_.ids.trim(manifest_.commit_ids);
  // The room may be what the next write lacks.
  if (parts_.health.out_of_space()) drop_spare_log();
}

// Adds to `dropped` the places that damage had hidden, once the whole tree can be walked again.
void Checkpointer::replace_manifest(Manifest next, const PlaceSet& added, std::vector<DroppedPage>& dropped) {
  ++next.sequence;
  for (const DroppedPage& page : dropped) next.used.erase(page.ref().place(), page.ref().copies());
  next.used.insert(added);
  PlaceSet lost;
  if (next.leaked) {
    try {
      const PlaceSet reachable = reachable_places(parts_.file, next.root);
      lost = std::exchange(next.used, reachable);
      lost.erase(reachable);
      next.leaked = false;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): tried again at the next checkpoint
    }
  }
  write_manifest(parts_.environment.disk, parts_.health, parts_.directory, next);
  manifest_ = std::move(next);
  lost.for_each_run([&](Place first, uint64_t count) {
    for (Place place = first; place < first + count; ++place) dropped.push_back({0, place});
  });
  log_start_ = manifest_.log_start;
  used_places_ = manifest_.used.size();
  saved_version_ = manifest_.label.version;
  ++completed_;
}

void Checkpointer::adopt_staged(const Target& target, const PlaceSet& places, PlacesByBirth dropped,
                                bool leaked, std::optional<Version> lost_ids) {
  TIDEMARK_CHECK(!has_work());
  Manifest next = manifest_;
  next.label = target.label;
  next.root = target.root;
  SavedIds& ids = next.commit_ids;
  ids = lost_ids ? SavedIds{ids.start, ids.end, std::max(ids.complete_since, *lost_ids + 1)}
                 : SavedIds{ids.end, ids.end, target.label.version};
  next.leaked |= leaked;
  for (const auto& group : dropped) next.used.erase(group.second);
  std::vector<DroppedPage> lost;
  replace_manifest(std::move(next), places, lost);
  for (const DroppedPage& page : lost) dropped[0].insert(page.ref().place());
  const auto lock = parts_.tip.lock();
  if (lost_ids) {
    parts_.ids.skip_to(*lost_ids + 1);
  } else {
    parts_.ids.clear(target.label.version);
  }
  parts_.tip.advance_saved(target.root, target.label, std::move(dropped));
  saved_changes_ = parts_.tip.changes();
  last_begun_ = parts_.environment.clock.now();
}

void Checkpointer::drop_spare_log() { parts_.log.trim(manifest_.log_start); }

void Checkpointer::shrink_files() {
  const bool idle = parts_.environment.clock.now() - last_begun_ >= 2 * parts_.options.checkpoint_interval;
  if (idle) drop_spare_log();
  parts_.log.remove_a_surplus_file();
  parts_.file.shrink(idle ? 0 : 1 + last_pages_written_ + last_pages_written_ / 4);
}

std::vector<DroppedPage> Checkpointer::places_dropped() const {
  return run_ ? run_->tree.dropped : std::vector<DroppedPage>();
}

}  // namespace tidemark

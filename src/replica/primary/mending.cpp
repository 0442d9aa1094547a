#include "replica/primary/mending.h"

#include <spdlog/spdlog.h>

#include "replica/follower/assembler.h"
#include "replica/logged_step.h"
#include "replica/repair_body.h"

namespace tidemark {

Error MendingStatus::refusal(std::string_view remedy) const {
  if (!stuck) return {Code::kLoading, fmt::format("this primary is mending itself: {}", trouble)};
  return {Code::kFenced,
          fmt::format(
              "this primary serves nothing: {}. It goes on by itself when one calls. If there is none, {}",
              trouble, remedy)};
}

Mending::Mending(Store& store, Witness& witness, const KeyRing& keys, const StoreOptions& options,
                 bool same_directory)
    : store_(store),
      witness_(witness),
      keys_(keys),
      witnessed_(witness.standing().record()),
      same_directory_(same_directory),
      versions_in_a_file_(options.log_segment_bytes / 2),
      stuck_(!store.replay().gap()) {}

MendingStatus Mending::status() const { return {done_, stuck_ && !rebuilder_, done_ ? "" : trouble()}; }

Position Mending::held() const {
  const auto place = place_of(store_.current()->label());
  TIDEMARK_CHECK(place);
  return *place;
}

bool Mending::has_all_known() const { return held().includes(shown_) && held().version() >= furthest_; }

bool Mending::may_be_torn() const {
  const auto gap = store_.replay().gap();
  return gap && gap->torn && has_all_known();
}

std::string Mending::trouble() const {
  const auto gap = store_.replay().gap();
  const Version version = held().version();
  const bool hole = gap && gap->resumes_after > version && !gap->torn;
  const Version needed = hole ? gap->resumes_after : std::max(shown_.version, furthest_);
  const std::string stop =
      gap ? fmt::format("its log can be replayed only up to version {}: {}", version, gap->cause)
          : fmt::format("its data, at version {}, lacks version {}, which it has shown before", version,
                        needed);
  if (may_be_torn()) return stop + ". It is asking whether a follower has more";
  if (needed <= version) return stop + ". It needs to hear from a follower how far it had got";
  return fmt::format("{}. It needs a follower that has version {} or a later one{}", stop, needed,
                     store_.damage().list().empty() ? "" : ", or the damaged page");
}

// The records beyond the gap name no epoch, and must not be replayed on a tree of another run.
bool Mending::continues_log(const Position& follower) const {
  const Position own = held();
  if (follower.lineage->latest_jump() != own.lineage->latest_jump() || !follower.includes(own.point()))
    return false;
  if (follower.includes(shown_) || follower.point().epoch == shown_.epoch) return true;
  const auto gap = store_.replay().gap();
  return gap && std::ranges::any_of(gap->later_labels, [&](const Label& label) {
           const LineagePtr lineage = lineage_in(label);
           return lineage->contains(shown_) && lineage->contains(follower.point());
         });
}

Mending::Need Mending::need_from(const Position& follower) {
  if (done_ || follower.slice || !follower.authentic(keys_)) return {};
  std::vector<Damage> damage = store_.damage().list();
  if (held().includes(follower.point())) {
    heard_ = true;
    std::erase_if(damage, [&](const Damage& page) { return page.birth > follower.version(); });
    return {.pages = std::move(damage)};
  }
  if (!continues_log(follower)) return {};
  heard_ = true;
  furthest_ = std::max(furthest_, follower.version());
  Floors floors(held().version());
  for (const Damage& page : damage) floors.set(page.range, 0);
  return {.floors = std::move(floors)};
}

void Mending::graft(const Damage& page, const std::vector<std::string>& chunks) {
  rebuilder_.reset();
  graft_repair(store_, page, chunks);
  store_.checkpoint();
  spdlog::info("took a damaged page from a follower");
  replay_on();
}

void Mending::begin_delta(const Position& target) {
  if (done_ || target.slice || !target.authentic(keys_) || target.version() <= held().version() ||
      !continues_log(target))
    fail(Code::kCorrupt, "version {} is not what this primary lacks", target.version());
  rebuilder_.reset();
  store_.stager().discard();
  rebuilder_ = std::make_unique<Rebuilder>(store_.stager().stage());
  target_ = target;
}

bool Mending::take_chunk(Bytes chunk) {
  if (!rebuilder_ || !target_) fail(Code::kCorrupt, "a chunk comes before its version");
  try {
    rebuilder_->apply(chunk);
  } catch (const LocalDamage& damage) {
    store_.damage().suspect(damage.key());
    throw;
  }
  if (store_.stager().stage().staged_bytes() > 2 * target_->header.most_pages * store_.geometry().page_size)
    fail(Code::kCorrupt, "it has more pages than were signed for version {}", target_->version());
  if (!rebuilder_->done()) return false;

  const Ref root = std::exchange(rebuilder_, nullptr)->root();
  require_signed_root(root, target_->header);
  const Label before = store_.current()->label();
  lost_its_end_ |= !store_.replay().gap();
  store_.stager().finish({root, label_for(keys_.database_key(), *target_, before.restore_id, before)});
  took_versions_ = true;
  stuck_ = false;
  spdlog::info("took versions {} to {} from a follower", before.version + 1, target_->version());
  replay_on();
  return true;
}

bool Mending::find_epoch_beyond(const LogGap& gap) {
  const Position own = held();
  const Version last = own.version();
  const StoredHistory history = StoredHistory::of(store_.current()->label()).value();
  const auto assume = [&](const Lineage& lineage) {
    store_.replay().assume_history(history.going_on(lineage).encode(), gap.resumes_after);
  };
  const auto has_shown = [&](const Label& label) { return lineage_in(label)->contains(shown_); };
  if (const auto label = std::ranges::find_if(gap.later_labels, has_shown); label != gap.later_labels.end()) {
    // No follower need have the version that a skip leads to.
    const Lineage lineage = lineage_in(*label)->up_to(gap.resumes_after);
    if (gap.resumes_after > last && lineage.contains(own.point()) &&
        lineage.past_skips(last) == gap.resumes_after)
      assume(lineage);
    return true;
  }
  if (own.lineage->contains(shown_)) return true;
  // The hole held the start of that epoch. With no version in it and no second hole, the start is known.
  if (!same_directory_ || gap.resumes_after < last || shown_.version <= last ||
      gap.unbroken_until < shown_.version)
    return false;
  Lineage lineage = own.lineage->with({shown_.epoch, last, last + 1});
  if (gap.resumes_after > last) {
    // Only a header of that epoch can show that the versions in the hole were all skipped.
    if (gap.resumes_after == last + 1 || !witnessed_.header) return false;
    lineage = own.lineage->with({Epoch::kSkipped, last, last + 1})
                  .with({shown_.epoch, gap.resumes_after - 1, gap.resumes_after});
    if (lineage.hash() != witnessed_.header->lineage_hash) return false;
  }
  assume(lineage);
  return true;
}

void Mending::replay_on() {
  const auto gap = store_.replay().gap();
  const bool may_cross = !gap || !gap->hole || find_epoch_beyond(*gap);
  if (gap && gap->hole && may_cross && gap->resumes_after != 0 && gap->resumes_after <= held().version()) {
    spdlog::warn("going on beyond a hole in the log, whose commit IDs are lost: {}; check the disk",
                 gap->cause);
  }
  store_.replay().go_on(may_cross);
  if (!store_.replay().gap() && !lost_its_end_ && has_all_known()) finish();
}

void Mending::finish() {
  const bool only_torn = may_be_torn() && !took_versions_;
  store_.replay().end();
  done_ = true;
  if (only_torn) return;
  try {
    store_.checkpoint();
  } catch (const Error& error) {
    spdlog::warn("the damaged part of the log stays until the next checkpoint: {}", error.what());
  }
}

void Mending::go_on_alone() {
  if (done_) return;
  rebuilder_.reset();
  store_.stager().discard();
  // A read may succeed this time, and a gap may hold nothing that the tree lacks.
  if (!may_be_torn()) replay_on();
  if (done_) return;
  const auto gap = store_.replay().gap();
  // An earlier release's witness may trail, so it takes a follower to say that nothing more was acknowledged.
  // A part that the disk will not read may come back, so it is then given up only for a follower's copy of
  // it.
  const bool sure = witnessed_.key_stamp != 0;
  const bool at_the_end = !gap || (gap->resumes_after == 0 && (sure || took_versions_ || !gap->unreadable));
  const bool nothing_missing = may_be_torn() || (at_the_end && (sure || heard_) && has_all_known());
  stuck_ = !nothing_missing;
  if (!stuck_) give_up_tail();
}

void Mending::give_up_tail() {
  const auto gap = store_.replay().gap();
  const Version version = held().version();
  // No witness has ever trailed by as much as a file of the log.
  const Version spent = version + std::max(gap ? gap->most_versions : 0,
                                           may_be_torn() && !took_versions_ ? 0 : versions_in_a_file_);
  witness_.apply(event::VersionsSpent{spent});
  finish();
  spdlog::warn(
      "going on from version {}, and no follower that answered has a later one: {}. {} Versions up to {} "
      "will not be used",
      version, gap ? gap->cause : "the log has lost its end",
      gap && gap->torn            ? "A power loss explains that, and then no acknowledged commit is missing."
      : witnessed_.key_stamp != 0 ? "No acknowledged commit is missing; check the disk."
                                  : "Acknowledged commits may be missing; check the disk.",
      spent);
}

}  // namespace tidemark

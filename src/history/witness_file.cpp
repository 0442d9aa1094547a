#include "history/witness_file.h"

#include <algorithm>
#include <sstream>

#include "history/copy_count.h"
#include "history/last_path.h"
#include "history/standing.h"
#include "history/vacancy.h"

namespace tidemark {
namespace {

constexpr size_t kSlots = 3;
constexpr size_t kBlocks = 2 * kSlots;  // block b is a copy of slot b % kSlots
constexpr size_t kBlockBytes = 4096;

// Returns the block that cannot be read, if any. Two could hide both copies of the newest slot, so they
// throw.
std::optional<size_t> read_blocks(File& file, std::span<char> blocks) {
  std::optional<size_t> unreadable;
  for (size_t index = 0; index < kBlocks; ++index) {
    const std::span block = blocks.subspan(index * kBlockBytes, kBlockBytes);
    try {
      file.read(index * kBlockBytes, block);
    } catch (const Error&) {
      if (std::exchange(unreadable, index)) throw;
      std::ranges::fill(block, '\0');
    }
  }
  return unreadable;
}

// Where the file system keeps no tally, the machine's memory says which write was the last.
std::string name_in_memory(const Path& file) {
  return "/tidemark-witness-" + to_hex(bytes_of(sha256({file.string()})).substr(0, 16));
}

std::string words_for(const WitnessSlot& slot) {
  return fmt::format("{}.{}", slot.canary.stamp, slot.sequence);
}

bool recalls_a_later_write(Disk& disk, const Path& file, const WitnessSlot& slot) {
  std::istringstream words(disk.recall(name_in_memory(file)));
  uint64_t stamp = 0;
  uint64_t sequence = 0;
  (words >> stamp).ignore() >> sequence;
  return stamp == slot.canary.stamp && sequence > slot.sequence;
}

// `tally` is nothing where the file system keeps none.
bool is_a_copy(Disk& disk, const Path& file, const WitnessSlot& slot, const std::optional<FileTally>& tally) {
  // An old witness that was written or renamed over this very file, under the last canary before a crash.
  if (tally &&
      (tally->front() > slot.sequence || (tally->front() == 0 && slot.tallied && !slot.canary.none())))
    return true;
  // No canary is made before the witness has the format for it. But an upgrade can be undone, by a restore
  // with the older release, which leaves the canary and jumps to the time in microseconds.
  if (slot.before_canaries) return has_canary_since(disk, file, slot.record.shown.version);
  if (slot.canary.none()) return false;
  if (recalls_a_later_write(disk, file, slot)) return true;
  const CanaryFate fate = fate_of(disk, file, slot.canary);
  // A copy over the same files touches the canary as a chown does, so something else must rule that out.
  const bool is_the_last_write =
      slot.closed || (tally && slot.tallied) || disk.recall(name_in_memory(file)) == words_for(slot);
  return fate == CanaryFate::kGone || (fate == CanaryFate::kTouched && !is_the_last_write);
}

// Nothing if the slot names a file that has gone.
std::optional<FileTally> find_tally(Disk& disk, const Path& file, const WitnessSlot& slot,
                                    NamedTally& named) {
  if (slot.canary.none() || slot.tally_file.none()) return FileTally();
  return named.find(
      {slot.tally_file.stamp, keeps_identity(disk, file, slot.canary) ? slot.tally_file.identity : 0});
}

// For a count of copies that no folder takes. Containers can share the memory, and have the same paths.
std::string count_in_memory(const Path& file, const WitnessRecord& record) {
  return "/tidemark-copies-" +
         to_hex(bytes_of(sha256({bytes_of(record.database), bytes_of(record.node_id), file.string()}))
                    .substr(0, 16));
}

// Of a directory's canonical path.
std::string witness_name(const Path& directory) {
  return to_hex(bytes_of(sha256({(directory / "").string()})).substr(0, 16)) + ".witness";
}

Path witness_path(Disk& disk, const Path& state_directory, const Path& directory) {
  const std::string data = (disk.canonical(directory) / "").string();
  const Path state = disk.canonical(state_directory) / "";
  if (state.string().starts_with(data)) {
    fail(Code::kInvalid,
         "the state directory {} is inside {}, so an old copy would bring its own witness; "
         "give --state-dir a place outside it",
         state_directory.string(), directory.string());
  }
  return state / witness_name(disk.canonical(directory));
}

}  // namespace

std::array<Path, 4> marks_beside(const Path& witness) {
  return {Path(witness) += ".member", Path(witness) += ".member-0", Path(witness) += ".member-1",
          Path(witness) += ".member-room"};
}

bool has_marks_beside(Disk& disk, const Path& witness) {
  return std::ranges::any_of(marks_beside(witness), [&](const Path& mark) { return disk.exists(mark); });
}

WitnessFile::WitnessFile(Disk& disk, const Path& state_directory, const Path& directory,
                         std::shared_ptr<spdlog::logger> log)
    : disk_(disk),
      log_(std::move(log)),
      directory_(directory),
      path_(witness_path(disk, state_directory, directory)) {
  disk.make_directory(state_directory);
  load(path_, directory);
  const auto former = record_ ? std::nullopt : former_path(disk, directory);
  const Path former_file = former ? path_.parent_path() / witness_name(*former) : Path();
  if (former && disk.exists(former_file)) {
    if (left_behind(disk, *former, directory)) {
      original_ = *former;
    } else {
      move_from(former_file, *former);
      log_->info("{} was moved from {}, and keeps its witness", disk.canonical(directory).string(),
                 former->string());
    }
  }
  if (const auto noted = record_ && record_->copied ? former_path(disk, directory) : std::nullopt;
      noted && !left_behind(disk, *noted, directory))
    moved_from_ = *noted;
  disk.sync_directory(state_directory);
  try {
    // After a command that refuses, the older release must still be able to read its witness.
    if (!record_ || !last_.canary.none() || last_.before_canaries) return;
    write(*record_, {});
    renew_canary();
    sync_renewal();
  } catch (const Error& error) {
    // A full disk must not stop reads. look_after() tries again.
    if (error.code() != Code::kNoSpace) throw;
  }
}

WitnessFile::~WitnessFile() {
  try {
    close();
  } catch (const Error& error) {
    log_->debug("cannot close the witness: {}", error.what());
  }
}

bool WitnessFile::was_used(Disk& disk, const Path& state_directory, const Path& directory) {
  return has_canary_since(disk, witness_path(disk, state_directory, directory), 0);
}

void WitnessFile::move_from(const Path& former_file, const Path& former) {
  const auto locked_meanwhile = std::move(file_);
  load(former_file, former);
  if (record_ && !last_.before_canaries) write(*record_, {});
  named_tally_.remove_folder();
  named_tally_ = {disk_, path_};
  remove_canaries(disk_, former_file);
  // They go first, since nothing leads to them once the witness has gone.
  const auto former_marks = marks_beside(former_file);
  for (size_t index = 0; index < former_marks.size(); ++index) {
    if (disk_.exists(former_marks[index])) disk_.rename(former_marks[index], marks_beside(path_)[index]);
  }
  disk_.sync_directory(path_.parent_path());
  disk_.rename(former_file, path_);
  disk_.sync_directory(path_.parent_path());
  // Or it would not follow the directory any further.
  adopt_directory();
}

void WitnessFile::load(const Path& file, const Path& last_ran_at) {
  file_ = disk_.open(file, Open::kCreate);
  if (!file_->try_lock()) {
    fail(Code::kInvalid, "{} is locked: another process is using it; stop that process first",
         directory_.string());
  }
  if (disk_.times(file).born == 0 && disk_.can_set_change_time(file)) {
    fail(
        Code::kInvalid,
        "the file system of {} cannot tell a file from a copy of it, as exFAT and sshfs cannot, so old files "
        "would go unnoticed; put the state directory on another",
        file.parent_path().string());
  }
  std::string blocks(kBlocks * kBlockBytes, '\0');
  const std::optional<size_t> unreadable = read_blocks(*file_, blocks);
  std::optional<WitnessSlot> newest;
  size_t newest_index = 0;
  for (size_t index = 0; index < kBlocks; ++index) {
    const auto found = WitnessSlot::decode(Bytes(blocks).substr(index * kBlockBytes), file);
    if (!found || (newest && found->sequence <= newest->sequence)) continue;
    newest = found;
    newest_index = index;
  }
  uint64_t recalled = 0;
  if (newest) std::istringstream(disk_.recall(count_in_memory(file, newest->record))) >> recalled;
  uint64_t copies_run = std::max(recalled, read_copy_count(disk_, file, directory_));
  uint64_t most_copies = std::max(last_.copies, copies_run);
  if (newest) {
    const WitnessRecord& record = newest->record;
    // An older release, which leaves no key of its epoch, does not take over a far count that it finds.
    const uint64_t since = record.epoch_key == EpochKey() ? newest->canary.stamp : 0;
    copies_run = std::max(copies_run, FarCount{disk_, path_, last_ran_at, record}.read(since));
    most_copies = std::max(
        {most_copies, copies_run, newest->copies, FarCount{disk_, path_, directory_, record}.read()});
  }
  const std::optional<FileTally> tally = file_->tally();
  named_tally_ = {disk_, file};
  const std::optional<FileTally> named =
      newest ? find_tally(disk_, file, *newest, named_tally_) : FileTally();
  const bool uses_folder = newest && !newest->canary.none() && !newest->tally_file.none();
  const FileTally reached = std::max(std::max(tally, named).value_or(FileTally()),
                                     uses_folder ? named_tally_.noted() : FileTally());
  // An older release knows no count, and as with a canary its restore may have come after one.
  const bool superseded = newest && newest->copies < copies_run &&
                          (!newest->before_canaries ||
                           has_copy_count_since(disk_, file, directory_, newest->record.shown.version));
  const bool replaced =
      newest && newest->record.primary &&
      was_replaced_while_away(disk_, path_, directory_, last_ran_at, newest->record,
                              newest->canary.none() ? disk_.times(file).changed : newest->canary.stamp);
  const bool copied =
      superseded || replaced ||
      (newest && (!named || reached.front() > newest->sequence || is_a_copy(disk_, file, *newest, tally)));
  if (newest) {
    last_ = *newest;
    record_ = newest->record_at(reached);
    next_slot_ = (newest_index + 1) % kSlots;
  }
  last_.copies = most_copies;
  // No canary will tell a copy from before the upgrade, so the count must.
  if (last_.before_canaries) {
    ++last_.copies;
    last_.count_owed = true;
  }
  last_.sequence = std::max(last_.sequence, reached.front());

  if (const uint64_t size = file_->size(); size < blocks.size()) {
    // Takes its room now, so that a full disk cannot stop a write later.
    file_->write(size, Bytes(blocks).substr(size));
  }
  // The newest slot may have one sound copy, or be only in the cache after a failed sync. Whole blocks,
  // because the kernel would have to read one to change a part.
  std::string block = newest ? blocks.substr(newest_index * kBlockBytes, WitnessSlot::kBytes) : "";
  block.resize(kBlockBytes);
  for (size_t index = 0; index < kBlocks; ++index) {
    if ((newest && index == (newest_index + kSlots) % kBlocks) || index == unreadable)
      file_->write(index * kBlockBytes, block);
  }
  file_->sync();
  // The sound one only now, since a write can tear it.
  if (newest) {
    file_->write(newest_index * kBlockBytes, block);
    file_->sync();
  }
  if (newest && record_ != newest->record && !file_->raise_tally(reached) && !copied)
    write(*record_, last_.canary);
  if (newest && !copied && !newest->record.copied && newest->copies == last_.copies)
    refresh_notes(disk_, path_, directory_, newest->record);
  if (!copied) return;

  log_->warn("{} was copied or put back while its node was stopped, so it may be an old one", file.string());
  // Before any new canary, which would hide that.
  write(Standing(record_->database, record_).after(event::FoundCopied()).record(), {});
}

std::optional<WitnessRecord> WitnessFile::read() const {
  const std::lock_guard lock(mutex_);
  return record_;
}

void WitnessFile::save(const WitnessRecord& record) {
  const std::lock_guard lock(writing_);
  count_copies(record);
  if (renewed_) {
    changed_under_canary_ = true;
    if (!move_on(record)) write(record, last_.canary);
    return adopt_directory();
  }
  // A copy from before this run must be told as soon as the run has changed anything.
  write(record, {});
  if (last_.count_owed) write_count();
  adopt_directory();
  remove_canaries(disk_, path_);
  renewed_ = true;
  try {
    write(record, durable_canary());
  } catch (const Error& error) {
    // A full disk must not stop the change. look_after() tries again.
    if (error.code() != Code::kNoSpace) throw;
  }
}

// Not before it goes on, so that the originals can still be put back after a copy was only refused.
void WitnessFile::count_copies(const WitnessRecord& next) {
  const bool known = record_ && record_->database == next.database;
  const bool was_copy = record_ && record_->copied && !next.copied;
  const FarCount far{disk_, path_, directory_, next};
  // Its start could not look for this count.
  const bool is_new_here = !known || !commits_alone(*record_);
  if (is_new_here) last_.copies = std::max(last_.copies, far.read());
  // A restore or promotion may be in the place of a primary that is only aside.
  if (!was_copy && !(is_new_here && next.primary && next.just_restored)) return;
  far.write(++last_.copies);
  if (next.primary && commits_alone(next)) note_vacancy(disk_, path_, directory_, next);
  if (was_copy) write_count();
}

// Only where a start would take the tally's loss for the sign of a copy. A new header needs a slot as well.
// The tally then counts from the slot before, so it is right whichever of the two a power loss keeps.
bool WitnessFile::move_on(const WitnessRecord& record) try {
  if (!record_ || trouble_ || !last_.tallied || last_.canary.none() || last_.closed) return false;
  const std::optional<FileTally> tally = last_.tally_for(record);
  if (!tally || tally <= last_.tally_for(*record_)) return false;
  std::optional<WitnessSlot> slot;
  if (record.header != record_->header) slot = write_slot(record, last_.canary);
  if (!raise_tally(*tally, slot.has_value())) return false;
  note_saved(record, slot);
  return true;
} catch (const Error& error) {
  note_trouble(error);
  throw;
}

// Either may land first. A file system with a journal takes both in the first sync.
bool WitnessFile::raise_tally(const FileTally& tally, bool with_slot) {
  // The name must not pass a deleted witness that is being put back, which no later write reaches.
  const bool named = disk_.failure().empty() && named_tally_.raise(tally);
  // The file's own attribute is still set, since it goes along when a deleted witness is put back.
  if (named && !with_slot && !last_.tally_file.none() && file_->raise_tally_unsynced(tally) &&
      named_tally_.note_and_sync(tally))
    return true;
  const bool raised = file_->raise_tally(tally);
  named_tally_.sync();
  return raised;
}

// Neither place need be the node's own, so it goes on without them, and keeps trying.
void WitnessFile::write_count() try {
  write_copy_count(disk_, path_, directory_, last_.copies);
  if (!moved_from_.empty())
    write_copy_count(disk_, path_.parent_path() / witness_name(moved_from_), moved_from_, last_.copies);
  last_.count_owed = false;
} catch (const Error& error) {
  if (record_) {
    const std::string count = std::to_string(last_.copies);
    disk_.remember(count_in_memory(path_, *record_), count);
    if (!moved_from_.empty())
      disk_.remember(count_in_memory(path_.parent_path() / witness_name(moved_from_), *record_), count);
  }
  if (std::exchange(last_.count_owed, true)) return;
  log_->warn("if the originals of this node's directories were kept, do not rename them back: {}",
             error.what());
}

// The node runs as well without the note. A copy keeps the old one until it goes on, since its originals may
// come back to that place, and must find the count there.
void WitnessFile::adopt_directory() {
  if (adopted_ || read().value_or(WitnessRecord()).copied || adopted_.exchange(true)) return;
  try {
    adopted_ = disk_.exists(directory_);
    if (adopted_) note_path(disk_, directory_);
    path_owed_ = false;
  } catch (const Error& error) {
    if (!path_owed_.exchange(true))
      log_->warn("{} will not find its witness if it is moved: {}", directory_.string(), error.what());
  }
}

std::optional<Error> WitnessFile::trouble() const {
  const std::lock_guard lock(mutex_);
  return trouble_;
}

void WitnessFile::require_writable() {
  if (!trouble()) return;
  const std::lock_guard lock(writing_);
  if (record_) write(*record_, last_.canary);
}

void WitnessFile::look_after(Sync sync) {
  const auto disown_unfit_canary = [this] {
    // A canary beside a witness of an older format would pass for the sign of a copy.
    if (last_.before_canaries || named_tally_.has_gone() ||
        (!last_.canary.none() && fate_of(disk_, path_, last_.canary) != CanaryFate::kUntouched))
      write(*record_, {});
  };
  require_writable();
  try {
    sync_renewal();
  } catch (const Error&) {
    // If the directory was deleted, the witness must not be put back naming a canary that is gone.
    const std::lock_guard lock(writing_);
    if (record_) disown_unfit_canary();
    throw;
  }
  if (path_owed_) {
    adopted_ = false;
    adopt_directory();
  }
  std::unique_lock lock(writing_);
  if (!record_) return;
  disown_unfit_canary();
  if (last_.count_owed) write_count();
  // A witness that was deleted is put back as a copy, which later writes do not reach.
  if ((!last_.canary.none() && !changed_under_canary_) || !disk_.failure().empty()) return;
  lock.unlock();
  renew_canary();
  if (sync == Sync::kNow) sync_renewal();
}

void WitnessFile::sync_renewal() {
  const std::lock_guard lock(renewing_);
  if (!renewal_unsynced_) return;
  // One whose sync has failed may never last.
  const Canary next = std::exchange(next_canary_, {});
  sync_canaries(disk_, path_);
  next_canary_ = next;
  renewal_unsynced_ = false;
}

Canary WitnessFile::durable_canary(const Canary& kept) {
  const Canary made = make_canary(disk_, path_, kept);
  sync_canaries(disk_, path_);
  return made;
}

void WitnessFile::close() {
  const std::lock_guard lock(writing_);
  // Only a canary that can be found touched needs the flag, and only where no tally tells the last write.
  const bool needs_flag = !last_.closed && !last_.tallied && last_.canary.identity != 0;
  if (!record_ || (!needs_flag && (!renewed_ || record_ == last_.record))) return;
  renewed_ = false;
  write(*record_, last_.canary, true);
}

// The record names one of two canaries throughout, so a crash raises no alarm, and changes wait for one
// write. The next is made as the old one goes, since the two then share their writes to the disk.
void WitnessFile::renew_canary() {
  const std::lock_guard renewing(renewing_);
  std::unique_lock lock(writing_);
  renewed_ = true;
  const Canary old = last_.canary;
  Canary made = std::exchange(next_canary_, {});
  lock.unlock();
  // Two that were made in one tick of the clock pass for each other.
  if (made.stamp == old.stamp || fate_of(disk_, path_, made) != CanaryFate::kUntouched)
    made = durable_canary(old);
  lock.lock();
  write(*record_, made);
  changed_under_canary_ = false;
  lock.unlock();
  try {
    renewal_unsynced_ = true;
    next_canary_ = make_canary(disk_, path_, made);
  } catch (const Error&) {
    lock.lock();
    changed_under_canary_ = true;  // under the old one, which must not stay
    throw;
  }
}

void WitnessFile::write(const WitnessRecord& record, Canary canary, bool closes) try {
  const WitnessSlot slot = write_slot(record, canary, closes);
  file_->sync();
  // The old canary's removal will tell the slot before from this one.
  const bool only_renews = slot.tallied && !trouble_ && record == record_ && !canary.none() &&
                           !last_.canary.none() && canary.stamp != last_.canary.stamp;
  // Only now, or a power loss could leave the tally ahead.
  if (!only_renews && !raise_tally({slot.sequence})) disk_.remember(name_in_memory(path_), words_for(slot));
  note_saved(record, slot);
} catch (const Error& error) {
  note_trouble(error);
  throw;
}

// Until note_saved(), the same slot is written again, so the one before it stays as it is.
WitnessSlot WitnessFile::write_slot(const WitnessRecord& record, Canary canary, bool closes) {
  // Any other node allows for a rollback at each start, or has a group to tell it.
  const bool names_a_file = !canary.none() && commits_alone(record);
  const Canary tally_file = names_a_file ? named_tally_.file(canary.identity != 0) : Canary();
  const WitnessSlot slot{.sequence = ++last_.sequence,
                         .record = record,
                         .canary = canary,
                         .tally_file = tally_file,
                         .copies = last_.copies,
                         .count_owed = last_.count_owed,
                         .tallied = file_->tally() > FileTally(),
                         .closed = closes};
  const std::string encoded = slot.encode();
  for (int left = 2; left > 0; --left) {
    file_->write_sector((next_slot_ + next_copy_ * kSlots) * kBlockBytes, encoded);
    next_copy_ ^= 1;
  }
  return slot;
}

void WitnessFile::note_saved(const WitnessRecord& record, const std::optional<WitnessSlot>& slot) {
  if (slot) {
    next_slot_ = (next_slot_ + 1) % kSlots;
    last_ = *slot;
    if (slot->tally_file.none()) named_tally_.let_go();
  }
  const std::lock_guard lock(mutex_);
  record_ = record;
  trouble_.reset();
}

void WitnessFile::note_trouble(const Error& error) {
  const std::lock_guard lock(mutex_);
  trouble_ = error;
}

}  // namespace tidemark

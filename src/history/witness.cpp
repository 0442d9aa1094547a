#include "history/witness.h"

#include <algorithm>

#include "history/copy_count.h"
#include "history/last_path.h"
#include "history/seal.h"

namespace tidemark {
namespace {

constexpr Envelope kEnvelope{"TIDEWITN", 3, 1};
constexpr size_t kSlots = 3;
constexpr size_t kBlocks = 2 * kSlots;  // block b is a copy of slot b % kSlots
constexpr size_t kBlockBytes = 4096;
constexpr size_t kRecordBytes = 512;  // one sector

constexpr uint32_t kFirstSealedFormat = 3;

struct Slot {
  uint64_t sequence = 0;
  uint64_t seal = 0;
  WitnessRecord witnessed;
  uint64_t copies = 0;
  bool tallied = false;  // the file had a tally before this was written
  uint32_t format = kEnvelope.format;
};

std::string encode_slot(const Slot& slot) {
  const WitnessRecord& witnessed = slot.witnessed;
  std::string out;
  out.reserve(kRecordBytes);
  put_fixed(out, slot.sequence);
  put_fixed(out, witnessed.database);
  put_fixed(out, witnessed.node_id);
  put_fixed(out, witnessed.shown);
  put_fixed(out, witnessed.restore_id);
  put_fixed(out, witnessed.fenced_by);
  put_fixed(out, witnessed.primary);
  put_fixed(out, witnessed.doubt);
  put_fixed(out, witnessed.just_restored);
  put_fixed(out, witnessed.header.has_value());
  if (witnessed.header) witnessed.header->encode(out);
  put_fixed(out, witnessed.spent);
  put_fixed(out, witnessed.unvouched_start);
  put_fixed(out, witnessed.unvouched_served);
  put_fixed(out, slot.seal);
  put_fixed(out, witnessed.log_end);
  put_fixed(out, witnessed.key_stamp);
  put_fixed(out, witnessed.copied);
  put_fixed(out, witnessed.spent_answers);
  put_fixed(out, witnessed.list_edition);
  put_fixed(out, witnessed.list_serial);
  put_fixed(out, witnessed.given_up);
  put_fixed(out, slot.copies);
  put_fixed(out, witnessed.heard_jump);
  put_fixed(out, witnessed.doubt_accepted);
  put_fixed(out, slot.tallied);
  TIDEMARK_CHECK(out.size() <= kRecordBytes - kEnvelope.overhead());
  out.resize(kRecordBytes - kEnvelope.overhead());
  return kEnvelope.wrap(out);
}

std::optional<Slot> decode_slot(Bytes slot, const Path& path) {
  const auto record =
      kEnvelope.open(slot.substr(0, kRecordBytes), fmt::format("the witness {}", path.string()));
  if (!record) return {};
  ByteReader reader(record->content);
  const auto sequence = reader.fixed<uint64_t>();
  WitnessRecord witnessed;
  witnessed.database = reader.fixed<DatabaseId>();
  witnessed.node_id = reader.fixed<uint64_t>();
  witnessed.shown = reader.fixed<Point>();
  witnessed.restore_id = reader.fixed<uint64_t>();
  witnessed.fenced_by = reader.fixed<Version>();
  witnessed.primary = reader.fixed<uint8_t>() != 0;
  witnessed.doubt = reader.fixed<Doubt>();
  witnessed.just_restored = reader.fixed<uint8_t>() != 0;
  if (reader.fixed<uint8_t>() != 0) witnessed.header = SignedHeader::decode(reader);
  witnessed.spent = reader.fixed<Version>();  // format 1 has zeros from here on
  witnessed.unvouched_start = reader.fixed<Version>();
  witnessed.unvouched_served = reader.fixed<Version>();
  const auto seal = reader.fixed<uint64_t>();  // and format 2 from here on
  witnessed.log_end = reader.fixed<uint64_t>();
  witnessed.key_stamp = reader.fixed<uint64_t>();
  witnessed.copied = reader.fixed<uint8_t>() != 0;
  witnessed.spent_answers = reader.fixed<uint8_t>() != 0;
  witnessed.list_edition = reader.fixed<uint64_t>();
  witnessed.list_serial = reader.fixed<uint64_t>();
  witnessed.given_up = reader.fixed<Point>();
  const auto copies = reader.fixed<uint64_t>();
  witnessed.heard_jump = reader.fixed<Version>();
  witnessed.doubt_accepted = reader.fixed<uint8_t>() != 0;
  // An older release kept no `given_up`, but its follower's restore id was 0 until it gave something up.
  if (record->format < kFirstSealedFormat && !witnessed.primary && witnessed.restore_id != 0)
    witnessed.doubt_accepted = true;
  const bool tallied = reader.fixed<uint8_t>() != 0;
  return Slot{sequence, seal, witnessed, copies, tallied, record->format};
}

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

bool is_a_copy(Disk& disk, const Path& file, const Slot& slot) {
  // No seal is made before the witness has the format for it. But an upgrade can be undone, by a restore with
  // the older release, which leaves the seal and jumps to the time in microseconds.
  if (slot.format < kFirstSealedFormat) return has_seal_since(disk, file, slot.witnessed.shown.version);
  return slot.seal != 0 && !has_seal(disk, file, slot.seal);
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

uint64_t next_restore_id(uint64_t last, Environment environment) {
  // The random part keeps ids apart when the clock and the witness have both gone back.
  constexpr uint64_t kSpread = uint64_t{1} << 24;
  const uint64_t now = std::min(environment.clock.unix_micros(), kVersionLimit / 2);
  return std::max(last, now) + 1 + environment.random.next() % kSpread;
}

std::array<Path, 3> marks_beside(const Path& witness) {
  return {Path(witness) += ".member", Path(witness) += ".member-0", Path(witness) += ".member-1"};
}

Witness::Witness(Disk& disk, const Path& state_directory, const Path& directory,
                 std::shared_ptr<spdlog::logger> log)
    : disk_(disk),
      log_(std::move(log)),
      directory_(directory),
      path_(witness_path(disk, state_directory, directory)) {
  disk.make_directory(state_directory);
  load(path_);
  const auto former = witnessed_ ? std::nullopt : former_path(disk, directory, *log_);
  const Path former_file = former ? path_.parent_path() / witness_name(*former) : Path();
  if (former && disk.exists(former_file)) {
    if (left_behind(disk, *former, directory)) {
      original_ = *former;
    } else {
      move_from(former_file);
      moved_from_ = *former;
      log_->info("{} was moved from {}, and keeps its witness", disk.canonical(directory).string(),
                 former->string());
    }
  }
  disk.sync_directory(state_directory);
  try {
    // After a command that refuses, the older release must still be able to read its witness.
    if (!witnessed_ || seal_ != 0 || older_format_) return;
    write(*witnessed_, 0);
    renew_seal();
  } catch (const Error& error) {
    // A full disk must not stop reads. look_after() tries again.
    if (error.code() != Code::kNoSpace) throw;
  }
}

void Witness::move_from(const Path& former_file) {
  const auto locked_meanwhile = std::move(file_);
  load(former_file);
  if (witnessed_ && !older_format_) write(*witnessed_, 0);
  remove_seals(disk_, former_file);
  // They go first, since nothing leads to them once the witness has gone.
  const auto former_marks = marks_beside(former_file);
  for (size_t index = 0; index < former_marks.size(); ++index) {
    if (disk_.exists(former_marks[index])) disk_.rename(former_marks[index], marks_beside(path_)[index]);
  }
  disk_.sync_directory(path_.parent_path());
  disk_.rename(former_file, path_);
  disk_.sync_directory(path_.parent_path());
  // Or it would not follow the directory any further.
  note_path(disk_, directory_, *log_);
}

void Witness::load(const Path& file) {
  file_ = disk_.open(file, Open::kCreate);
  if (!file_->try_lock()) {
    fail(Code::kInvalid, "{} is locked: another process is using it; stop that process first",
         directory_.string());
  }
  std::string blocks(kBlocks * kBlockBytes, '\0');
  const std::optional<size_t> unreadable = read_blocks(*file_, blocks);
  std::optional<Slot> newest;
  size_t newest_index = 0;
  for (size_t index = 0; index < kBlocks; ++index) {
    const auto found = decode_slot(Bytes(blocks).substr(index * kBlockBytes), file);
    if (!found || (newest && found->sequence <= newest->sequence)) continue;
    newest = found;
    newest_index = index;
  }
  if (newest) {
    sequence_ = newest->sequence;
    seal_ = newest->seal;
    older_format_ = newest->format < kFirstSealedFormat;
    witnessed_ = newest->witnessed;
    next_slot_ = (newest_index + 1) % kSlots;
  }
  const uint64_t copies_run = read_copy_count(disk_, file, directory_);
  copies_ = std::max({copies_, copies_run, newest ? newest->copies : 0});
  // An old witness that was written or renamed over this very file, under the last seal before a crash.
  const uint64_t tally = file_->tally();
  const bool overwritten =
      tally > sequence_ || (tally == 0 && newest && newest->tallied && newest->seal != 0);
  sequence_ = std::max(sequence_, tally);
  const bool copied =
      newest && (overwritten || is_a_copy(disk_, file, *newest) || newest->copies < copies_run);

  if (const uint64_t size = file_->size(); size < blocks.size()) {
    // Takes its room now, so that a full disk cannot stop a write later.
    file_->write(size, Bytes(blocks).substr(size));
  }
  // The newest slot may have one sound copy, or be only in the cache after a failed sync. Whole blocks,
  // because the kernel would have to read one to change a part.
  std::string block = newest ? blocks.substr(newest_index * kBlockBytes, kRecordBytes) : "";
  block.resize(kBlockBytes);
  for (size_t index = 0; index < kBlocks; ++index) {
    if ((newest && index % kSlots == newest_index % kSlots) || index == unreadable)
      file_->write(index * kBlockBytes, block);
  }
  file_->sync();
  if (!copied) return;

  log_->warn("{} was copied, put back or changed while its node was stopped, so it may be an old one",
             file.string());
  WitnessRecord doubted = newest->witnessed;
  doubted.copied = true;
  if (doubted.doubt == Doubt::kNone) doubted.doubt = Doubt::kWasBehind;
  if (doubted.doubt == Doubt::kWasPrimary) doubted.doubt = Doubt::kNeedsVoucher;
  write(doubted, 0);
}

std::optional<WitnessRecord> Witness::read(const DatabaseId& database) const {
  const std::lock_guard lock(mutex_);
  return witnessed_ && witnessed_->database == database ? witnessed_ : std::nullopt;
}

void Witness::save(const WitnessRecord& witnessed) {
  const std::lock_guard lock(writing_);
  change_to(witnessed);
  note_path(disk_, directory_, *log_);
}

void Witness::update(const std::function<bool(WitnessRecord&)>& change) {
  const std::lock_guard lock(writing_);
  std::optional<WitnessRecord> next = witnessed_;
  if (next && change(*next) && next != witnessed_) change_to(*next);
}

void Witness::raise(Doubt doubt) {
  update([&](WitnessRecord& witnessed) {
    return witnessed.doubt != Doubt::kNeedsVoucher && std::exchange(witnessed.doubt, doubt) != doubt;
  });
}

std::optional<Error> Witness::trouble() const {
  const std::lock_guard lock(mutex_);
  return trouble_;
}

void Witness::require_writable() {
  if (!trouble()) return;
  const std::lock_guard lock(writing_);
  if (witnessed_) write(*witnessed_, seal_);
}

void Witness::look_after() {
  require_writable();
  std::unique_lock lock(writing_);
  if (!witnessed_) return;
  // A seal beside a witness of an older format would pass for the sign of a copy.
  if (older_format_ || (seal_ != 0 && !has_seal(disk_, path_, seal_))) write(*witnessed_, 0);
  // A witness that was deleted is put back as a copy, which later writes do not reach.
  if ((seal_ != 0 && !changed_under_seal_) || !disk_.failure().empty()) return;
  lock.unlock();
  renew_seal();
}

// The record names one of two seals throughout, so a crash raises no alarm, and changes wait for one write.
void Witness::renew_seal() {
  std::unique_lock lock(writing_);
  renewed_ = true;
  const uint64_t old = seal_;
  lock.unlock();
  const uint64_t made = make_seal(disk_, path_, old);
  lock.lock();
  write(*witnessed_, made);
  changed_under_seal_ = false;
  lock.unlock();
  remove_seals(disk_, path_, made);
}

// A copy from before this run must be told as soon as the run has changed anything.
void Witness::change_to(const WitnessRecord& witnessed) {
  // Not before it goes on, so that the originals can still be put back after a copy was only refused.
  if (witnessed_ && witnessed_->copied && !witnessed.copied) {
    write_copy_count(disk_, path_, directory_, ++copies_, *log_);
    if (!moved_from_.empty())
      write_copy_count(disk_, path_.parent_path() / witness_name(moved_from_), moved_from_, copies_, *log_);
  }
  if (renewed_) {
    write(witnessed, seal_);
    changed_under_seal_ = true;
    return;
  }
  write(witnessed, 0);
  remove_seals(disk_, path_);
  renewed_ = true;
  try {
    write(witnessed, make_seal(disk_, path_, 0));
  } catch (const Error& error) {
    // A full disk must not stop the change. look_after() tries again.
    if (error.code() != Code::kNoSpace) throw;
  }
}

void Witness::write(const WitnessRecord& witnessed, uint64_t seal) {
  const std::string record = encode_slot({++sequence_, seal, witnessed, copies_, file_->tally() != 0});
  try {
    for (int left = 2; left > 0; --left) {
      file_->write((next_slot_ + next_copy_ * kSlots) * kBlockBytes, record);
      next_copy_ ^= 1;
    }
    file_->sync();
    // Only now, or a power loss could leave the tally ahead.
    file_->raise_tally(sequence_);
  } catch (const Error& error) {
    // The same slot is written again, so the one before it stays as it is.
    const std::lock_guard lock(mutex_);
    trouble_ = error;
    throw;
  }
  next_slot_ = (next_slot_ + 1) % kSlots;
  seal_ = seal;
  older_format_ = false;
  const std::lock_guard lock(mutex_);
  witnessed_ = witnessed;
  trouble_.reset();
}

}  // namespace tidemark

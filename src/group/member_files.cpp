#include "group/member_files.h"

#include <map>
#include <ranges>

#include "group/codec.h"
#include "history/witness.h"
#include "replica/node_files.h"
#include "store/directory.h"

namespace tidemark::group {
namespace {

constexpr Envelope kStateEnvelope{"TIDEMEMB", 2, 1};
constexpr Envelope kMarkEnvelope{"TIDEMARK"};
constexpr Envelope kIdEnvelope{"TIDEMEID"};
constexpr std::string_view kIdFile = "member-id";
constexpr std::string_view kEntriesStem = "entries";
constexpr std::string_view kReserveFile = "member-room";

void remove_entries(Disk& disk, const Path& directory) {
  for (const std::string& name : disk.list(directory)) {
    if (is_numbered(name, kEntriesStem)) disk.remove(directory / name);
  }
  disk.sync_directory(directory);
}

// Outside the node's directory, a disk guards only the files that were locked.
std::unique_ptr<File> open_guarded(Disk& disk, const Path& path) {
  auto file = disk.open(path, Open::kCreate);
  if (!file->try_lock()) fail(Code::kInvalid, "{} is locked by another process", path.string());
  return file;
}

// As replace_file(). The guard follows the file to its name.
void replace_guarded(Disk& disk, const Path& path, Bytes content) {
  const Path temporary = Path(path) += ".new";
  disk.remove(temporary);
  const auto file = open_guarded(disk, temporary);
  file->write(0, content);
  file->sync();
  disk.rename(temporary, path);
  disk.sync_directory(path.parent_path());
}

}  // namespace

MemberFiles::MemberFiles(Environment environment, const Path& directory, const Path& witness,
                         uint64_t segment_bytes)
    : environment_(environment),
      directory_(directory),
      mark_paths_(marks_beside(witness)),
      segment_bytes_(segment_bytes),
      reserve_(environment.disk, directory / kReserveFile, reserved_bytes()),
      marks_reserve_(environment.disk, mark_paths_.back(), reserved_bytes() / 4) {
  try {
    load();
  } catch (const Error& error) {
    if (error.code() != Code::kCorrupt) throw;
    doubt_ = error.what();
  }
  const Base& base = saved_.state.base;
  last_found_ = found_.empty()
                    ? LastSynced{base.term, base.index, base.version}
                    : LastSynced{found_.back()->term, base.index + found_.size(), found_.back()->version};
  // A first start that was cut short has no mark yet, and has promised nothing.
  was_member_ = environment.disk.exists(mark_paths_[0]) || saved_.state.term != 0 || !damage_.empty() ||
                saved_.state.base.index != 0;
}

void MemberFiles::distrust(std::string why) {
  if (doubt_.empty()) doubt_ = std::move(why);
}

void MemberFiles::begin(bool may_found) {
  if (doubt_.empty()) {
    log_->resume();
    // The group that it once waited to join may be a dead one.
    if (MemberState& state = saved_.state; state.base.index == 0 && state.group != state.id) state.group = 0;
  } else {
    log_.reset();
    found_.clear();
    offsets_.clear();
    carried_.clear();
    saved_ = {.state = {.id = may_found ? environment_.random.next() | 1U : id_without_a_log(),
                        .may_found = may_found},
              .salt = environment_.random.next<uint32_t>()};
    saved_.state.seat = saved_.state.id;
    if (!may_found) return;
    replace_old_files();
  }
  try {
    write({});
  } catch (const Error& error) {
    if (error.code() != Code::kNoSpace || may_found) throw;
  }
}

// A founding gives it a seat before it has a log, and it must keep that through a restart. The file goes
// before a log begins, so that one which loses its log never has the id again.
MemberId MemberFiles::id_without_a_log() {
  const Path path = directory_ / kIdFile;
  if (const auto saved = read_wrapped(environment_.disk, path, kIdEnvelope)) return decoded<MemberId>(*saved);
  const MemberId id = environment_.random.next() | 1U;
  try {
    replace_file(environment_.disk, path, kIdEnvelope.wrap(encoded(id)));
  } catch (const Error& error) {
    if (error.code() != Code::kNoSpace) throw;
  }
  return id;
}

void MemberFiles::replace_old_files() {
  remove_entries(environment_.disk, directory_);
  log_.emplace(environment_.disk, health_, directory_ / kEntriesStem, saved_.salt, segment_bytes_);
}

void MemberFiles::finish_start() {
  Disk& disk = environment_.disk;
  log_->ensure_file();
  for (; !carried_.empty(); carried_.pop_front()) log_->append(carried_.front());
  // So that a copy of the directory from before this start can be told.
  save_state();
  if (disk.exists(directory_ / kIdFile)) {
    disk.remove(directory_ / kIdFile);
    health_.insist([&] { disk.sync_directory(directory_); });
  }
  for (size_t turn = 0; turn < live_marks_.size(); ++turn) {
    if (!live_marks_[turn]) live_marks_[turn] = open_guarded(disk, mark_paths_[1 + turn]);
    // A sync that overwrites is twice as fast as one that grows the file.
    health_.attempt(Health::Writer::kLog,
                    [&] { live_marks_[turn]->write(0, std::string(most_carried_bytes(), '\0')); });
    health_.insist([&] { live_marks_[turn]->sync(); });
  }
  health_.insist([&] { disk.sync_directory(mark_paths_[0].parent_path()); });
  entry_bytes_ = log_->bytes();
  started_ = true;
}

void MemberFiles::note_refilling(Disk& disk, const Path& directory) {
  auto saved = read_wrapped(disk, directory / kMemberFile, kStateEnvelope).transform(decoded<Saved>);
  if (!saved) return;
  saved->state.refilling = true;
  replace_file(disk, directory / kMemberFile, kStateEnvelope.wrap(encoded(*saved)));
}

void MemberFiles::destroy(Disk& disk, const Path& directory, const Path& witness) {
  for (const Path& mark : marks_beside(witness)) disk.remove(mark);
  disk.sync_directory(witness.parent_path());
  remove_entries(disk, directory);
  disk.remove(directory / kReserveFile);
  disk.remove(directory / kIdFile);
  disk.remove(directory / kMemberFile);
  disk.sync_directory(directory);
}

void MemberFiles::load() {
  Disk& disk = environment_.disk;
  const auto content = read_wrapped(disk, directory_ / kMemberFile, kStateEnvelope);
  if (!content) {
    const std::string why = fmt::format("{} is missing or damaged", (directory_ / kMemberFile).string());
    if (disk.exists(directory_ / kMemberFile)) damage_ = why;
    throw Error(Code::kCorrupt, why);
  }
  saved_ = decoded<Saved>(*content);
  if (saved_.state.seat == 0) saved_.state.seat = saved_.state.id;
  const auto mark = read_wrapped(disk, mark_paths_[0], kMarkEnvelope).transform([](Bytes bytes) {
    return ByteReader(bytes).fixed<Mark>();
  });
  const std::vector<LiveMark> live_marks = read_live_marks();
  const bool own = mark && mark->id == saved_.state.id;
  bool old = own && mark->sequence > saved_.sequence;
  if (own) marked_end_ = mark->log_end;
  for (const LiveMark& later : live_marks) {
    old |= later.mark.sequence > saved_.sequence;
    marked_end_ = std::max(marked_end_, later.mark.log_end);
  }

  log_.emplace(disk, health_, directory_ / kEntriesStem, saved_.salt, segment_bytes_);
  try {
    log_->replay(saved_.log_start, std::nullopt, [&](std::span<const Bytes> records) {
      take_record(log_->end(), records.front());
      return size_t{1};
    });
  } catch (const Error& error) {
    damage_ = error.what();
    throw;
  }
  LogOffset end = log_->end();
  if (old && marked_end_ > end)
    damage_ = "its directory is an old copy, which lacks entries that it had synced";
  if (old) fail(Code::kCorrupt, "its directory is an old copy");
  for (const LiveMark& later : live_marks) {
    for (const Record& record : later.records) {
      if (record.offset != end) continue;
      take_record(end, record.bytes);
      carried_.push_back(record.bytes);
      end += RecordCoder::size_for(record.bytes);
    }
  }
  if (marked_end_ > end) {
    damage_ = "its directory is an old copy, or has lost entries that it had synced";
    throw Error(Code::kCorrupt, damage_);
  }
  if (!own) {
    fail(Code::kCorrupt, "{} is {}, so its directory may be an old copy; check --state-dir",
         mark_paths_[0].string(), mark ? "another member's" : "missing or damaged");
  }
  note_synced(end);
}

EntriesEnd MemberFiles::synced_end() const {
  const std::lock_guard lock(synced_mutex_);
  return synced_end_;
}

void MemberFiles::note_synced(LogOffset end) {
  const std::lock_guard lock(synced_mutex_);
  synced_end_ = {saved_.state.id, end};
}

void MemberFiles::take_record(LogOffset offset, Bytes record) {
  ByteReader reader(record);
  const size_t place = get<Index>(reader) - saved_.state.base.index - 1;
  if (place > found_.size()) fail(Code::kCorrupt, "its entries are out of order");
  found_.resize(place);
  offsets_.resize(place);
  found_.push_back(get<EntryPtr>(reader));
  get_added(reader, found_.back()->chain);
  offsets_.push_back(offset);
}

std::vector<EntryPtr> MemberFiles::entries_past_damage() {
  std::map<Index, EntryPtr> run;
  LogOffset next = 0;
  if (!log_) return {};
  log_->search(log_->end(), [&](LogOffset offset, Bytes record) {
    if (std::exchange(next, offset + RecordCoder::size_for(record)) != offset) run.clear();
    ByteReader reader(record);
    const auto index = get<Index>(reader);
    run.erase(run.lower_bound(index), run.end());
    run[index] = get<EntryPtr>(reader);
    return true;
  });
  if (next < marked_end_) return {};
  const auto entries = std::views::values(run);
  return {entries.begin(), entries.end()};
}

const Config& MemberFiles::config() const {
  for (const EntryPtr& entry : std::views::reverse(found_)) {
    if (const auto& config = entry->config) return *config;
  }
  return saved_.state.base.config;
}

// Those that are whole and this member's, oldest first.
std::vector<MemberFiles::LiveMark> MemberFiles::read_live_marks() const {
  std::vector<LiveMark> marks;
  for (size_t turn = 0; turn < live_marks_.size(); ++turn) {
    const Path& path = mark_paths_[1 + turn];
    const std::string file = environment_.disk.exists(path) ? read_file(environment_.disk, path) : "";
    if (file.size() < sizeof(uint32_t)) continue;
    const Bytes wrapped = Bytes(file).substr(sizeof(uint32_t), ByteReader(file).fixed<uint32_t>());
    const auto found = kMarkEnvelope.unwrap(wrapped, path.native()).transform(decoded<LiveMark>);
    if (found && found->mark.id == saved_.state.id) marks.push_back(*found);
  }
  std::ranges::sort(marks, {}, [](const LiveMark& each) { return each.mark.log_end; });
  return marks;
}

void MemberFiles::save_state() {
  log_->sync();
  ++saved_.sequence;
  saved_.log_start = offsets_.empty() ? log_->end() : offsets_.front();
  health_.attempt(Health::Writer::kLog, [&] {
    replace_file(environment_.disk, directory_ / kMemberFile, kStateEnvelope.wrap(encoded(saved_)));
    replace_guarded(environment_.disk, mark_paths_[0], kMarkEnvelope.wrap(bytes_of(mark())));
  });
  note_synced(log_->end());
  log_->trim(saved_.log_start);
}

void MemberFiles::write(const Change& change) {
  for (int tries = 1;; ++tries) {
    try {
      write_once(change);
      return fill_reserves();
    } catch (const Error& error) {
      if (error.code() != Code::kNoSpace) throw;
      if (give_room_to(change, tries)) continue;
      fill_reserves();
      throw;
    }
  }
}

// Little at first, since whatever has filled the disk may take what is left over.
bool MemberFiles::give_room_to(const Change& change, int tries) {
  uint64_t commit_bytes = 0;
  for (const EntryPtr& entry : change.entries) commit_bytes += entry->record.size();
  if (!change.entries.empty() && (!change.urgent || commit_bytes > most_urgent_bytes())) return false;
  const uint64_t extra = uint64_t{4096} << tries;
  const bool for_marks = marks_reserve_.give(extra, 0);
  // Commits leave some for the votes and seats that wait for them.
  return reserve_.give(commit_bytes + extra, commit_bytes == 0 ? 0 : reserved_bytes() / 4) || for_marks;
}

void MemberFiles::fill_reserves() {
  if (!settled()) return;
  reserve_.fill();
  marks_reserve_.fill();
}

void MemberFiles::write_once(const Change& change) {
  if (!settled()) {
    if (!change.state || (!change.state->refilling && change.state->base.index == 0)) return;
    replace_old_files();
  }
  log_->set_segment_bytes(std::min(segment_bytes_, change.file_bytes));
  if (!started_) finish_start();
  if (change.state) {
    const size_t passed =
        change.drop_entries ? offsets_.size() : change.state->base.index - saved_.state.base.index;
    offsets_.erase(offsets_.begin(), offsets_.begin() + static_cast<ptrdiff_t>(passed));
    saved_.state = *change.state;
    save_state();
    if (change.file_bytes < segment_bytes_) {
      // First, or the new file would be an old one, as large.
      log_->trim(saved_.log_start);
      log_->leave_large_file();
      log_->trim(saved_.log_start);
    }
    entry_bytes_ = log_->bytes();
  }
  if (change.entries.empty()) return;
  // What a failed attempt has left is in no mark.
  log_->sync();
  offsets_.resize(change.first - saved_.state.base.index - 1);
  const LogOffset start = log_->end();
  std::vector<Record> records;
  Index index = change.first;
  for (const EntryPtr& entry : change.entries) {
    const EncodedParts record(index++, entry, entry->chain);
    const LogOffset offset = log_->end();
    log_->append_parts(record.parts());
    offsets_.push_back(offset);
    if (log_->end() - start <= most_carried_bytes())
      record.copy(0, record.size(), records.emplace_back(offset).bytes);
  }
  entry_bytes_ = log_->bytes();
  // For so many, a sync of their own costs less than writing them twice.
  if (records.size() < change.entries.size()) {
    records.clear();
    log_->sync();
  }
  sync_with_mark(std::move(records));
}

void MemberFiles::erase_old_entries() {
  log_->erase_before(saved_.log_start);
  // The start has cleared this much of each, but the largest mark is a little longer.
  for (const auto& file : live_marks_) {
    file->truncate(most_carried_bytes());
    file->sync();
  }
}

void MemberFiles::sync_with_mark(std::vector<Record> records) {
  const std::string wrapped = kMarkEnvelope.wrap(encoded(LiveMark{mark(), std::move(records)}));
  const auto size = static_cast<uint32_t>(wrapped.size());
  File& file = *live_marks_.front();
  health_.attempt(Health::Writer::kLog, [&] { file.write(0, std::string(bytes_of(size)) + wrapped); });
  file.begin_sync();
  log_->sync();
  health_.insist([&] { file.sync(); });
  std::swap(live_marks_.front(), live_marks_.back());
  note_synced(log_->end());
}

}  // namespace tidemark::group

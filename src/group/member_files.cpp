#include "group/member_files.h"

#include <spdlog/spdlog.h>

#include "group/codec.h"
#include "replica/node_files.h"

namespace tidemark::group {
namespace {

constexpr Envelope kStateEnvelope{"TIDEMEMB"};
constexpr Envelope kMarkEnvelope{"TIDEMARK"};
constexpr std::string_view kEntriesStem = "entries";

Path mark_of(const Path& witness) { return Path(witness) += ".member"; }
Path live(const Path& mark, size_t turn) { return Path(mark) += fmt::format("-{}", turn); }

void remove_entries(Disk& disk, const Path& directory) {
  for (const std::string& name : disk.list(directory)) {
    if (Path(name).stem() == kEntriesStem) disk.remove(directory / name);
  }
  disk.sync_directory(directory);
}

}  // namespace

MemberFiles::MemberFiles(Environment environment, const Path& directory, const Path& witness,
                         uint64_t segment_bytes, bool a_primary)
    : environment_(environment),
      directory_(directory),
      mark_path_(mark_of(witness)),
      segment_bytes_(segment_bytes) {
  Disk& disk = environment.disk;
  // A first start that was cut short has no mark yet, and has promised nothing.
  const bool marked = disk.exists(mark_path_);
  try {
    load();
  } catch (const Error& error) {
    if (error.code() != Code::kCorrupt) throw;
    const bool was_member = marked || saved_.state.term != 0;
    if (was_member)
      spdlog::warn("this member joins again, and counts only once it has caught up: {}", error.what());
    start_afresh(a_primary && !was_member);
  }
  // So that a copy of the directory from before this start can be told.
  save_state();
  for (size_t turn = 0; turn < live_marks_.size(); ++turn) {
    live_marks_[turn] = disk.open(live(mark_path_, turn), Open::kCreate);
    // A sync that overwrites is twice as fast as one that grows the file.
    live_marks_[turn]->write(0, std::string(most_carried_bytes(), '\0'));
    live_marks_[turn]->sync();
  }
  disk.sync_directory(mark_path_.parent_path());
}

std::optional<MemberState> MemberFiles::peek(Disk& disk, const Path& directory) {
  return read_wrapped(disk, directory / kMemberFile, kStateEnvelope).transform(decoded<MemberState>);
}

void MemberFiles::destroy(Disk& disk, const Path& directory, const Path& witness) {
  disk.remove(mark_of(witness));
  for (const size_t turn : {0U, 1U}) disk.remove(live(mark_of(witness), turn));
  disk.sync_directory(witness.parent_path());
  disk.remove(directory / kMemberFile);
  remove_entries(disk, directory);
}

void MemberFiles::load() {
  Disk& disk = environment_.disk;
  const auto content = read_wrapped(disk, directory_ / kMemberFile, kStateEnvelope);
  if (!content) fail(Code::kCorrupt, "{} is missing or damaged", (directory_ / kMemberFile).string());
  saved_ = decoded<Saved>(*content);
  const auto mark = read_wrapped(disk, mark_path_, kMarkEnvelope);
  if (!mark) fail(Code::kCorrupt, "{} is missing, so its directory may be an old copy", mark_path_.string());

  log_.emplace(disk, health_, directory_ / kEntriesStem, saved_.salt, segment_bytes_);
  log_->replay(saved_.log_start, std::nullopt, [&](std::span<const Bytes> records) {
    take_record(records.front());
    return size_t{1};
  });

  const auto require = [&](const Mark& made) {
    if (made.id != saved_.state.id || made.sequence > saved_.sequence || made.log_end > log_->end())
      fail(Code::kCorrupt, "its directory is an old copy, or has lost entries that it had synced");
  };
  require(ByteReader(*mark).fixed<Mark>());
  log_->resume();
  for (const LiveMark& later : read_live_marks()) {
    for (const Record& record : later.records) {
      if (record.offset != log_->end()) continue;
      take_record(record.bytes);
      log_->append(record.bytes);
    }
    require(later.mark);
  }
}

void MemberFiles::take_record(Bytes record) {
  ByteReader reader(record);
  const size_t place = get<Index>(reader) - saved_.state.base.index - 1;
  if (place > found_.size()) fail(Code::kCorrupt, "its entries are out of order");
  found_.resize(place);
  offsets_.resize(place);
  found_.push_back(get<EntryPtr>(reader));
  offsets_.push_back(log_->end());
}

// Those that are whole and this member's, oldest first.
std::vector<MemberFiles::LiveMark> MemberFiles::read_live_marks() const {
  std::vector<LiveMark> marks;
  for (size_t turn = 0; turn < live_marks_.size(); ++turn) {
    const Path path = live(mark_path_, turn);
    const std::string file = environment_.disk.exists(path) ? read_file(environment_.disk, path) : "";
    if (file.size() < sizeof(uint32_t)) continue;
    const Bytes wrapped = Bytes(file).substr(sizeof(uint32_t), ByteReader(file).fixed<uint32_t>());
    const auto found = kMarkEnvelope.unwrap(wrapped, path.native()).transform(decoded<LiveMark>);
    if (found && found->mark.id == saved_.state.id) marks.push_back(*found);
  }
  std::ranges::sort(marks, {}, [](const LiveMark& each) { return each.mark.log_end; });
  return marks;
}

void MemberFiles::start_afresh(bool may_found) {
  log_.reset();
  found_.clear();
  offsets_.clear();
  remove_entries(environment_.disk, directory_);
  saved_ = {.state = {.id = environment_.random.next() | 1U, .may_found = may_found},
            .salt = environment_.random.next<uint32_t>()};
  log_.emplace(environment_.disk, health_, directory_ / kEntriesStem, saved_.salt, segment_bytes_);
  log_->ensure_file();
}

void MemberFiles::save_state() {
  log_->sync();
  ++saved_.sequence;
  saved_.log_start = offsets_.empty() ? log_->end() : offsets_.front();
  health_.attempt(Health::Writer::kLog, [&] {
    replace_file(environment_.disk, directory_ / kMemberFile, kStateEnvelope.wrap(encoded(saved_)));
    replace_file(environment_.disk, mark_path_, kMarkEnvelope.wrap(bytes_of(mark())));
  });
  log_->trim(saved_.log_start);
}

void MemberFiles::write(const Change& change) {
  if (change.state) {
    const size_t passed =
        change.drop_entries ? offsets_.size() : change.state->base.index - saved_.state.base.index;
    offsets_.erase(offsets_.begin(), offsets_.begin() + static_cast<ptrdiff_t>(passed));
    saved_.state = *change.state;
    save_state();
  }
  if (change.entries.empty()) return;
  // What a failed attempt has left is in no mark.
  log_->sync();
  offsets_.resize(change.first - saved_.state.base.index - 1);
  const LogOffset start = log_->end();
  std::vector<Record> records;
  Index index = change.first;
  for (const EntryPtr& entry : change.entries) {
    Record record{log_->end(), encoded(index++)};
    put(record.bytes, entry);
    log_->append(record.bytes);
    offsets_.push_back(record.offset);
    if (log_->end() - start <= most_carried_bytes()) records.push_back(std::move(record));
  }
  // For so many, a sync of their own costs less than writing them twice.
  if (records.size() < change.entries.size()) {
    records.clear();
    log_->sync();
  }
  sync_with_mark(std::move(records));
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
}

}  // namespace tidemark::group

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
// Written in place and seldom synced, so it may be torn.
Path live(const Path& mark) { return Path(mark) += "-live"; }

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
  live_mark_ = disk.open(live(mark_path_), Open::kCreate);
  // So that a copy of the directory from before this start can be told.
  save_state();
}

std::optional<MemberState> MemberFiles::peek(Disk& disk, const Path& directory) {
  return read_wrapped(disk, directory / kMemberFile, kStateEnvelope).transform(decoded<MemberState>);
}

void MemberFiles::destroy(Disk& disk, const Path& directory, const Path& witness) {
  disk.remove(mark_of(witness));
  disk.remove(live(mark_of(witness)));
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
    ByteReader reader(records.front());
    const size_t place = get<Index>(reader) - saved_.state.base.index - 1;
    if (place > found_.size()) fail(Code::kCorrupt, "its entries are out of order");
    found_.resize(place);
    offsets_.resize(place);
    found_.push_back(get<EntryPtr>(reader));
    offsets_.push_back(log_->end());
    return size_t{1};
  });

  const auto covers = [&](const Mark& made) {
    return made.sequence <= saved_.sequence && made.log_end <= log_->end();
  };
  const auto durable = ByteReader(*mark).fixed<Mark>();
  const auto written = read_wrapped(disk, live(mark_path_), kMarkEnvelope);
  const auto latest = written ? ByteReader(*written).fixed<Mark>() : durable;
  if (durable.id != saved_.state.id || !covers(durable) || (latest.id == durable.id && !covers(latest)))
    fail(Code::kCorrupt, "its directory is an old copy, or has lost entries that it had synced");
  log_->resume();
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

std::string MemberFiles::mark() const {
  return kMarkEnvelope.wrap(bytes_of(Mark{saved_.state.id, saved_.sequence, log_->end()}));
}

void MemberFiles::save_state() {
  log_->sync();
  ++saved_.sequence;
  saved_.log_start = offsets_.empty() ? log_->end() : offsets_.front();
  health_.attempt(Health::Writer::kLog, [&] {
    replace_file(environment_.disk, directory_ / kMemberFile, kStateEnvelope.wrap(encoded(saved_)));
    replace_file(environment_.disk, mark_path_, mark());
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
  offsets_.resize(change.first - saved_.state.base.index - 1);
  Index index = change.first;
  for (const EntryPtr& entry : change.entries) {
    std::string record = encoded(index++);
    put(record, entry);
    const LogOffset offset = log_->end();
    log_->append(record);
    offsets_.push_back(offset);
  }
  log_->sync();
  health_.attempt(Health::Writer::kLog, [&] { live_mark_->write(0, mark()); });
}

}  // namespace tidemark::group

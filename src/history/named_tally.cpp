#include "history/named_tally.h"

#include <sstream>

namespace tidemark {
namespace {

std::string name_of(const FileTally& tally) { return fmt::format("{}.{}.{}", tally[0], tally[1], tally[2]); }

FileTally tally_in(const std::string& name) {
  FileTally tally{};
  std::istringstream numbers(name);
  for (uint64_t& number : tally) (numbers >> number).ignore();
  return name_of(tally) == name ? tally : FileTally();
}

}  // namespace

// A rename moves the time of change, so with neither a birth nor an identity any file must pass.
bool NamedTally::is(const Canary& file, const Path& path) const {
  const uint64_t born = disk_->times(path).born;
  if (born == file.stamp) return true;
  const uint64_t identity = file.identity != 0 ? disk_->identity(path) : 0;
  return identity != 0 ? identity == file.identity : born == 0;
}

std::vector<std::string> NamedTally::names() const {
  return disk_->exists(folder_) ? disk_->list(folder_) : std::vector<std::string>();
}

std::optional<FileTally> NamedTally::find(const Canary& file) {
  std::optional<FileTally> highest;
  for (const std::string& name : names()) {
    if (tally_in(name) <= highest || !is(file, folder_ / name)) continue;
    highest = tally_in(name);
    file_ = file;
    name_ = name;
  }
  return highest;
}

FileTally NamedTally::noted() const { return disk_->exists(folder_) ? disk_->tally(folder_) : FileTally(); }

Canary NamedTally::file(bool identities_last) try {
  // A state directory that was deleted is for FileGuard to put back.
  if (!file_.none() || !disk_->exists(folder_.parent_path())) return file_;
  // An earlier witness may have counted further.
  if (noted() != FileTally()) remove_folder();
  disk_->make_directory(folder_);
  for (const std::string& name : names()) disk_->remove(folder_ / name);
  name_ = name_of({});
  const Path path = folder_ / name_;
  disk_->open(path, Open::kCreate)->sync();
  disk_->sync_directory(folder_);
  const FileTimes times = disk_->times(path);
  file_ = {times.born != 0 ? times.born : times.changed, identities_last ? disk_->identity(path) : 0};
  return file_;
} catch (const Error& error) {
  if (error.code() != Code::kNoSpace) throw;
  return {};
}

bool NamedTally::has_gone() const {
  return !file_.none() && !(disk_->exists(folder_ / name_) && is(file_, folder_ / name_));
}

bool NamedTally::raise(const FileTally& tally) try {
  if (file_.none()) return false;
  std::string name = name_of(tally);
  disk_->rename(folder_ / name_, folder_ / name);
  name_ = std::move(name);
  return unsynced_ = true;
} catch (const Error& error) {
  if (error.code() != Code::kNoSpace && !has_gone()) throw;
  return false;
}

bool NamedTally::note_and_sync(const FileTally& tally) try {
  unsynced_ = !disk_->raise_tally(folder_, tally);
  return !unsynced_;
} catch (const Error& error) {
  if (error.code() != Code::kNoSpace && !has_gone()) throw;
  return false;
}

void NamedTally::sync() try {
  if (std::exchange(unsynced_, false)) disk_->sync_directory(folder_);
} catch (const Error& error) {
  // A commit that is in the log must not wait for a free descriptor.
  if (error.code() != Code::kNoSpace && !has_gone()) throw;
}

void NamedTally::remove_folder() {
  let_go();
  for (const std::string& name : names()) disk_->remove(folder_ / name);
  disk_->remove(folder_);
}

}  // namespace tidemark

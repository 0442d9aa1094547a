#include "replica/unreplayed_log.h"

#include <spdlog/spdlog.h>

#include <map>

#include "replica/follower/abandoned_file.h"
#include "replica/stored_history.h"

namespace tidemark {
namespace {

// What some commits come to, on a tree that is not known.
class NetChanges {
 public:
  void take(const Operation& operation) {
    using enum Operation::Kind;
    const auto& [kind, key, value] = operation;
    if (kind == kPut || kind == kErase) keys_[std::string(key)] = {kind, std::string(value)};
    if (kind == kAppend) keys_[std::string(key)].value += value;
    if (kind != kEraseRange && kind != kClearPage) return;
    const KeyRange& range = ranges_.emplace_back(operation.range());
    keys_.erase(keys_.lower_bound(range.low),
                range.high.empty() ? keys_.end() : keys_.lower_bound(std::max(range.low, range.high)));
  }

  void write(AbandonedFile& file) const {
    for (const KeyRange& range : ranges_) file.add_gap(range);
    for (const auto& [key, change] : keys_) {
      if (change.kind == Operation::Kind::kPut) {
        file.add(key, change.value);
      } else {
        change.value.empty() ? file.add(key, std::nullopt) : file.add_suffix(key, change.value);
      }
    }
  }

 private:
  struct Change {
    Operation::Kind kind = Operation::Kind::kAppend;
    std::string value;
  };

  std::map<std::string, Change> keys_;
  std::vector<KeyRange> ranges_;
};

void save_commits_after(Version kept, Disk& disk, const Path& directory, const LogReplay& replay) {
  NetChanges changes;
  Version last = 0;
  replay.read_unreplayed([&](Version version, const Operation& operation) {
    if (version <= kept || (operation.kind == Operation::Kind::kAppend && operation.value.empty())) return;
    changes.take(operation);
    last = version;
  });
  const Path path = directory / AbandonedFile::kFolder /
                    fmt::format("{:016}-log-{:016}{}", last, kept, AbandonedFile::kEnding);
  AbandonedFile file(disk, path);
  try {
    changes.write(file);
    if (const uint64_t lines = file.finish(); lines > 0) {
      spdlog::warn(
          "giving up the log beyond its damage; what its sound commits of versions {} to {} changed is "
          "in the {} lines of {}, for 'tidemark import'",
          kept + 1, last, lines, path.string());
    }
  } catch (const Error&) {
    file.discard();
    throw;
  }
}

// The last version of the log that a restore or promotion after `held` has kept, if there was one.
std::optional<Version> kept_by_jump(const Lineage& next, const Position& held) {
  const auto& epochs = next.epochs();
  const auto jump = std::ranges::find_if(
      epochs, [&](const Epoch& epoch) { return epoch.jumps() && epoch.first > held.lineage->latest_jump(); });
  return jump == epochs.end() ? std::nullopt : std::optional(jump->after);
}

}  // namespace

void guard_unreplayed_log(Disk& disk, const Path& directory, Store& store, Point shown, LoggedBy commits) {
  LogReplay& replay = store.replay();
  const auto gap = replay.passed_gap();
  const auto held = place_of(store.current()->label());
  // Nobody was told of what lies beyond.
  if (!gap || !held || (shown.none() ? gap->torn : held->includes(shown))) return;
  bool has_own_commits = false;
  if (commits == LoggedBy::kItself)
    replay.read_unreplayed([&](Version, const Operation&) { has_own_commits = true; });
  replay.before_cut([=, &disk, &replay, gap = *gap, held = *held](const Label& next) {
    const LineagePtr lineage = lineage_in(next);
    std::optional<Version> kept = lineage->contains(shown) ? std::nullopt : kept_by_jump(*lineage, held);
    if (!kept && has_own_commits && (shown.none() || next.version < shown.version)) kept = next.version;
    if (!kept) return;
    if (gap.read_failed) {
      fail(
          Code::kIo,
          "its log may have the only copy of versions after {}, and a read failed as it started: {}. Restart "
          "it once the disk reads, or save what is sound with `tidemark restore --accept-damage`",
          *kept, gap.cause);
    }
    save_commits_after(*kept, disk, directory, replay);
  });
}

void save_unreplayed_commits(Disk& disk, const Path& directory, Store& store) {
  save_commits_after(store.current()->version(), disk, directory, store.replay());
}

}  // namespace tidemark

// Writes the records whose import undoes changes to a running node: all since a backup or a point of an
// archive, or those between two points.
#include <thread>

#include "cli/archive/reading.h"
#include "cli/data/live_keys.h"
#include "cli/data/undo_file.h"
#include "cli/remote/connect.h"
#include "cli/shell/file_keys.h"
#include "cli/shell/progress.h"
#include "cli/shell/text.h"
#include "replica/offline/backup_file.h"
#include "replica/offline/encrypted_disk.h"
#include "replica/offline/scratch_store.h"
#include "store/tree/cell_diff.h"

namespace tidemark::cli {
namespace {

using namespace std::chrono_literals;

constexpr size_t kScratchCacheBytes = size_t{64} << 20;
constexpr Duration kPatienceForPoint = 15s;

// The file is for the primary, so it must not leave out commits that a follower has yet to get.
void await_earlier_commits(LastingClient& client, const std::string& address) {
  const auto began = std::chrono::steady_clock::now();
  for (auto waited = 0ms; waited < 3s; std::this_thread::sleep_for(100ms)) {
    waited = std::chrono::floor<std::chrono::milliseconds>(std::chrono::steady_clock::now() - began);
    auto info = Client::parse_info(client.call({"INFO"}).text);
    const auto lag = lag_of(info);
    if (lag && *lag <= waited && (info["role"] != "follower" || info["state"] == "in_step")) return;
  }
  fail(Code::kReadOnly,
       "{} is a follower that lags, or may have been replaced, so it may lack the commits to undo; give the "
       "primary",
       address);
}

class Diff {
 public:
  Diff(const DiffCommand& command, LastingClient& client, std::string database)
      : command_(command), client_(client), database_(std::move(database)) {}

  void run() {
    BackupFile first = open(choose_backup(command_.backup, command_.at, keys_));
    await_earlier_commits(client_, command_.remote.address);
    if (command_.until) return undo_window(first);
    if (from_archive_) {
      require_kept(first.position().version());
      const SnapshotPtr then = rebuild(first);
      undo_all([&](const Visitor& take) { then->scan(range_, Direction::kForward, take); });
    } else {
      undo_all([&](const Visitor& take) { first.verify(take); });
    }
    const std::string outcome = file_.finish();
    progress_.finish(fmt::format("Against version {}: {}", first.position().version(), outcome),
                     file_.bytes());
  }

 private:
  BackupFile open(const BackupSource& source) {
    BackupFile backup(environment_.disk, source, system_spare_threads(), reporting_to(progress_));
    if (const std::string own = to_hex(bytes_of(database_id_of(backup.key()))); own != database_) {
      fail(Code::kInvalid, "{} is of database {}, and the node of database {}", command_.backup.string(), own,
           database_);
    }
    // Every key outside would pass for one to delete.
    if (const SlicePtr& slice = backup.position().slice; slice && !slice->ranges().covers(range_)) {
      fail(Code::kOutside,
           "{} holds only the slice {}, and that range reaches outside it; give --start and --end",
           command_.backup.string(), slice->name());
    }
    return backup;
  }

  // The archive may not have seen the restore yet. Only its exact version asks for what was abandoned.
  void require_kept(Version version) try {
    const auto when = command_.at.transform(parse_when);
    if (!when || !when->is_version || when->value != version)
      client_.call({"WAITVERSION", fmt::to_string(version), "3000"});
  } catch (const Error& error) {
    if (error.code() != Code::kAbandoned) throw;
    fail(Code::kInvalid,
         "a restore or promotion has abandoned that point. Give --at a version that was kept, or {} to bring "
         "back "
         "what was abandoned",
         version);
  }

  // A later point shares the pages of the one before.
  SnapshotPtr rebuild(BackupFile& point) {
    if (!scratch_) {
      scratch_.emplace(
          Environment{*scratch_disk_, environment_.clock, environment_.random}, temp_directory_,
          Geometry{point.position().header.page_size},
          StoreOptions{.cache_bytes = kScratchCacheBytes, .spare_threads = system_spare_threads()});
    }
    Store& store = scratch_->store();
    return store.stager().finish({point.stage_into(store), {.version = point.position().version()}});
  }

  // Merges the records that `scan` gives with the node's.
  void undo_all(const std::function<void(const Visitor&)>& scan) {
    LiveRecords live(client_, range_);
    const auto delete_before = [&](std::optional<Bytes> key) {
      for (const auto* now = live.front(); now != nullptr && (!key || now->first < *key);
           now = live.front()) {
        file_.add(now->first, std::nullopt, now->second, live.version());
        live.pop();
      }
    };
    scan([&](Bytes key, Bytes value) {
      if (!range_.contains(key)) return true;
      delete_before(key);
      const auto* next = live.front();
      const RecordValue now =
          next != nullptr && next->first == key ? RecordValue(next->second) : std::nullopt;
      if (now != value) file_.add(key, value, now, live.version());
      if (now) live.pop();
      return true;
    });
    delete_before(std::nullopt);
  }

  void undo_window(BackupFile& first) {
    BackupFile last = open(end_of_window());
    const Version from = first.position().version();
    const Version until = last.position().version();
    if (until < from) fail(Code::kInvalid, "--until must come after --at");
    if (!last.position().includes(first.position().point()))
      fail(Code::kInvalid, "a restore or promotion before --until has abandoned version {}", from);
    client_.call({"WAITVERSION", fmt::to_string(until), "3000"});  // fails if it was abandoned
    say(
        fmt::format("This undoes every write in that range and window, whoever made it: after version {}, up "
                    "to version {}.\n",
                    from, until));

    const SnapshotPtr before = rebuild(first);
    const SnapshotPtr after = rebuild(last);
    const uint64_t left = undo_between(*before, *after);
    const std::string outcome = file_.finish();
    progress_.finish(
        fmt::format("Against version {}: {}; {} written since are left alone", from, outcome, left),
        file_.bytes());
  }

  // The archive may need a moment to get there.
  BackupSource end_of_window() {
    const archive::When when = parse_when(command_.until.value_or(""));
    const auto current = static_cast<Version>(client_.call({"VERSION"}).elements.at(0).integer);
    for (const Instant end = Instant::clock::now() + kPatienceForPoint; Instant::clock::now() < end;
         std::this_thread::sleep_for(200ms)) {
      const archive::Points points = archive::read_points(environment_.disk, command_.backup);
      const archive::ArchivePoint* point = archive::point_covering(points, when);
      if (point == nullptr) point = archive::point_covering(points, {true, current});
      if (point == nullptr) continue;
      say(fmt::format("The window ends with its point at {}.\n", describe(*point)));
      return archive::source_of(environment_.disk, command_.backup, points, point->id, keys_);
    }
    fail(Code::kInvalid, "{} ends before --until; is 'tidemark archive' running?", command_.backup.string());
  }

  // Returns how many keys it left out.
  uint64_t undo_between(const Snapshot& before, const Snapshot& after) {
    LaterWrites later(client_, after.version(), range_.high);
    const auto value_of = [&](const Cell* cell, std::string& buffer) {
      return cell != nullptr ? RecordValue(after.pages().value(*cell, buffer, Access::kOnce)) : std::nullopt;
    };
    std::string old_buffer;
    std::string new_buffer;
    uint64_t left = 0;
    const auto take = [&](const Cell* old_cell, const Cell* new_cell) {
      const std::string key = (old_cell != nullptr ? old_cell : new_cell)->key.str();
      if (!range_.contains(key)) return;
      const RecordValue wanted = value_of(old_cell, old_buffer);
      const RecordValue written = value_of(new_cell, new_buffer);
      if (wanted == written) return;
      if (!later.touch(key, written.has_value())) return file_.add(key, wanted, written, after.version());
      ++left;
    };
    if (diff_cells(after.pages(), before.root(), after.root(), take) > 0)
      fail(Code::kCorrupt, "the temporary copy in {} is damaged; check that disk", temp_directory_.string());
    return left;
  }

  const DiffCommand& command_;
  const std::vector<FileKey> keys_ = read_file_keys(command_.decrypt_key_files);
  LastingClient& client_;
  const std::string database_;
  const Environment environment_ = system_environment();
  const KeyRange range_{command_.start, command_.end};
  const Path temp_directory_ = temp_directory_or_default(command_.temp_directory);
  const bool from_archive_ = is_archive(command_.backup);
  UndoFile file_{command_.output, from_archive_};
  Progress progress_{"Comparing"};
  const std::unique_ptr<Disk> scratch_disk_ = make_encrypted_disk(environment_.disk, environment_.random);
  std::optional<ScratchStore> scratch_;
};

}  // namespace

void run_diff(const DiffCommand& command) {
  const KeyRange range{command.start, command.end};
  if (!range.high.empty() && range.high <= range.low) fail(Code::kInvalid, "--end must come after --start");
  if (command.until && range == KeyRange())
    fail(Code::kInvalid, "--until needs --start or --end, since it undoes every write in its range");
  LastingClient client(command.remote.address, client_options(command.remote),
                       LastingClient::Connect(connect_to_primary));
  client.follow_the_primary();
  // By a call, so that the client knows from here on that a switchover is worth waiting for.
  const std::string database = Client::parse_info(client.call({"INFO"}).text)["database_id"];
  Diff(command, client, database).run();
}

}  // namespace tidemark::cli

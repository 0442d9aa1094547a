#include "library/local_store.h"

#include <unistd.h>

#include "history/copy_count.h"
#include "history/fresh_version.h"
#include "io/posix_disk.h"
#include "library/departures.h"

namespace tidemark {
namespace {

constexpr auto kAdvice = "closing puts back a deleted file; otherwise copy the data through a View first";

// A node's label holds its history, which a commit from here would fork. A new follower is at version 0.
bool made_by_library(const Label& label) { return label.version != 0 && label.history->empty(); }

DatabaseId database_of(const SavedStore& saved) {
  DatabaseId database{};
  store_fixed(reinterpret_cast<char*>(database.data()), saved.salt);
  return database;
}

// Each database has a folder for each path. So no other database at this path replaces the witness, and no
// backup that is opened elsewhere takes it away.
Path witness_folder(Disk& disk, const Path& state_directory, const Path& directory,
                    const DatabaseId& database) {
  const Digest name = sha256({bytes_of(database), disk.canonical(directory).string()});
  return disk.canonical(state_directory) / "library" / to_hex(bytes_of(name).substr(0, 16));
}

// Whether the user has that right to the directory, or to the nearest above it that exists. Any other failure
// may pass, and be hiding a witness.
bool is_allowed(const Path& directory, int right) {
  for (Path nearest = "." / directory; ::access((nearest / ".").c_str(), right) != 0;
       nearest = nearest.parent_path()) {
    if (errno == EACCES || errno == EPERM || errno == EROFS || errno == ENOTDIR) return false;
    if (errno == ENOENT && nearest.has_relative_path()) continue;
    fail(Code::kIo, "cannot look for the witness in {}: {}", directory.string(),
         std::generic_category().message(errno));
  }
  return true;
}

}  // namespace

bool is_library_directory(Disk& disk, const Path& directory) try {
  return store_exists(disk, directory) && made_by_library(peek_store(disk, directory).label);
} catch (const Error&) {
  return false;
}

Version shown_by_library(Disk& disk, const Path& state_directory, const Path& directory) {
  const DatabaseId database = database_of(peek_store(disk, directory));
  const Path folder = witness_folder(disk, state_directory, directory, database);
  if (!disk.exists(folder)) return 0;
  return Standing(database, WitnessFile(disk, folder, directory).read()).record().shown.version;
}

// The program may change its working directory while the store is open.
LocalStore::LocalStore(const Path& directory, const LocalStoreOptions& options)
    : directory_(posix_disk().canonical(directory)),
      guard_(directory_, kAdvice),
      disk_(make_guarded_disk(guard_)) {
  const Environment system = system_environment();
  const Environment environment{*disk_, system.clock, system.random};
  if (options.create_if_missing && !store_exists(*disk_, directory_)) {
    require_no_remains(posix_disk(), directory_);
    create_store(environment, directory_, {},
                 {.version = 1, .commit_time_ms = system.clock.unix_micros() / 1000});
    owes_skip_ = false;
  }
  const SavedStore saved = peek_store(posix_disk(), directory_);
  if (!made_by_library(saved.label))
    fail(Code::kInvalid, "{} belongs to a primary or a follower: reach it through a client",
         directory_.string());
  database_ = database_of(saved);

  store_ = std::make_unique<Store>(
      environment, directory_,
      StoreOptions{.cache_bytes = options.cache_bytes,
                   .spare_threads = system_spare_threads(),
                   .keep_log_open = true,
                   .on_lost_ids = [](const Error&) {},
                   .before_publish = std::bind_front(&LocalStore::bear_witness, this)});
  place_witness(options);
  settle_start(options);
}

// A witness stays where it is, since a new one would know nothing.
void LocalStore::place_witness(const LocalStoreOptions& options) {
  const Path& usual = options.state_directory;
  if (!options.witness_may_lie_beside) return usual.empty() ? void() : open_witness(usual);
  const Path beside = directory_.parent_path() / ".tidemark-state";
  const auto has_it = [&](const Path& place) {
    return is_allowed(place, X_OK) &&
           WitnessFile::was_used(*disk_, witness_folder(*disk_, place, directory_, database_), directory_);
  };
  if (!usual.empty() && !has_it(beside)) {
    if (has_it(usual)) return open_witness(usual);
    try {
      if (is_allowed(usual, W_OK)) return open_witness(usual);
    } catch (const Error& error) {
      if (error.code() != Code::kNoSpace) throw;
    }
  }
  if (!is_allowed(beside, W_OK)) {
    fail(Code::kInvalid,
         "neither the default state directory nor {} can be written, so lost commits would go unnoticed; set "
         "DatabaseOptions::state_directory",
         beside.string());
  }
  open_witness(beside);
}

void LocalStore::open_witness(const Path& state_directory) {
  witness_file_.emplace(*disk_, witness_folder(*disk_, state_directory, directory_, database_), directory_,
                        std::make_shared<spdlog::logger>("silent"));
  witness_.emplace(*witness_file_, database_);
  state_directory_ = state_directory;
}

LocalStore::~LocalStore() {
  // With the lock still held, so that nobody opens a directory that is half put back. The first review lets
  // a deleted witness drop its canary, which its copy would not match.
  review_files(false);
  review_files(true);
}

void LocalStore::review_files(bool last) {
  guard_.review(last);
  try {
    if (witness_) witness_->look_after();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): if it matters, the next commit says so
  }
}

Standing LocalStore::standing() const {
  return witness_ ? witness_->standing() : Standing(database_, std::nullopt);
}

void LocalStore::settle_start(const LocalStoreOptions& options) {
  const Standing standing = this->standing();
  const Version held = store_->current()->version();
  const LogGap gap = store_->replay().gap().value_or(LogGap());
  LibraryFacts facts{
      .version = held,
      .log_gap = gap.cause,
      .torn = gap.torn,
      .versions_in_gap = gap.most_versions,
      .made_here = witness_ ? made_here(*disk_, directory_, standing.record().node_id, held) : held};
  const bool is_new_witness = standing.state() == Standing::State::kUnknown;
  const Version noted = noted_version();
  StartDecision decision = standing.as_library(facts);
  if (decision.action == Start::kServe && !is_new_witness && held < noted)
    decision = {Start::kFence, fmt::format("a copy in its place has had version {}", noted)};
  const auto& [action, cause] = decision;
  const bool lost = action != Start::kServe || options.presume_loss;
  if (gap.read_failed && !options.accept_loss) {
    fail(Code::kIo,
         "{} may have commits after version {} that the disk fails to read: {}. Nothing has changed, so open "
         "it again "
         "once the disk reads. If it never does, DatabaseOptions::accept_loss gives them up",
         directory_.string(), held, gap.cause);
  }
  if (lost && !options.accept_loss) {
    fail(Code::kCorrupt,
         "{} may have lost commits after version {}: {}. Put the right files back, or go on without those "
         "commits with DatabaseOptions::accept_loss or `tidemark restore --accept-damage{}`",
         directory_.string(), held, cause, witness_ ? " --state-dir " + state_directory_.string() : "");
  }
  if (lost) lost_after_ = held;
  store_->replay().end();
  facts.log_end = store_->log_end();

  const std::optional<Skip> skip = standing.skip_in_library(facts);
  if (lost) {
    // No witness may know how far it had got.
    move_on({fresh_version(std::max({held, noted, standing.highest_version()}), system_environment().clock),
             true});
  } else if (held < noted) {
    // A new witness raises no alarm, and so its next opening must not.
    skip_at_start({std::max(noted, skip.value_or(Skip()).up_to), true});
  } else if (skip) {
    skip_at_start(*skip);
  }
  if (lost || skip || held < noted) store_->sync();
  if (!witness_) return;
  const bool is_second_witness = is_new_witness && has_been_here(*disk_, directory_);
  if (is_second_witness && noted == 0) note_version(held);
  owes_note_ = is_second_witness || noted != 0;
  const uint64_t known_id = standing.record().node_id;
  uint64_t id = known_id % 2 == 1 ? known_id : system_environment().random.next() | 1U;
  if (!note_arrival(*disk_, directory_, id, held, lost)) id = kUnnotedWitness;
  // The id comes before the version, since without it the directory could not tell whose that is.
  if (is_new_witness) witness_->apply(event::LibraryOpened{});
  if (id != known_id) witness_->apply(event::TookNewId{id});
  witness_->apply(event::LibraryOpened{store_->current()->version(), store_->log_end()});
  witness_->file().adopt_directory();
}

// Once a path has had two witnesses, either may be aside with a directory of its own, and learn nothing of
// the other's commits. So each run that commits there leaves its first version where both will look.
Version LocalStore::noted_version() const {
  if (!witness_) return 0;
  return FarCount{*disk_, witness_file_->path(), directory_, {.database = database_}, FarCount::Of::kVersion}
      .read();
}

void LocalStore::note_version(Version version) const {
  FarCount{*disk_, witness_file_->path(), directory_, {.database = database_}, FarCount::Of::kVersion}.write(
      version);
}

void LocalStore::begin_commits() {
  const std::lock_guard lock(skip_mutex_);
  if (owes_skip_) skip_at_start({});
}

void LocalStore::skip_at_start(const Skip& least) {
  const Label label = store_->current()->label();
  move_on({standing()
               .skip_at_start(std::max(label.version, least.up_to), label.commit_time_ms,
                              Draw::from(system_environment()))
               .up_to,
           least.forgets_ids});
}

void LocalStore::move_on(const Skip& skip) {
  Label label = store_->current()->label();
  label.version = skip.up_to + 1;
  // Or the next skip would count the same time again.
  label.commit_time_ms = std::max(label.commit_time_ms, system_environment().clock.unix_micros() / 1000);
  store_->relabel(label, skip.forgets_ids ? Leap::kJump : Leap::kSkip);
  owes_skip_ = false;
}

void LocalStore::bear_witness(const Snapshot& snapshot) {
  if (owes_note_) note_version(snapshot.version());
  owes_note_ = false;
  if (witness_) witness_->apply(event::Published{{.version = snapshot.version()}, store_->log_end()});
}

}  // namespace tidemark

#include "library/local_store.h"

#include "io/posix_disk.h"

namespace tidemark {
namespace {

constexpr auto kAdvice = "closing puts back a deleted file; otherwise copy the data through a View first";

// A node's label holds its history, which a commit from here would fork. A new follower is at version 0.
bool made_by_library(const Label& label) { return label.version != 0 && label.history->empty(); }

}  // namespace

bool is_library_directory(Disk& disk, const Path& directory) try {
  return Store::exists(disk, directory) && made_by_library(Store::peek(disk, directory).label);
} catch (const Error&) {
  return false;
}

// The program may change its working directory while the store is open.
LocalStore::LocalStore(const Path& directory, const LocalStoreOptions& options)
    : directory_(posix_disk().canonical(directory)),
      guard_(directory_, kAdvice),
      disk_(make_guarded_disk(guard_)) {
  const Environment system = system_environment();
  const Environment environment{*disk_, system.clock, system.random};
  if (options.create_if_missing && !Store::exists(*disk_, directory_)) {
    Store::require_no_remains(posix_disk(), directory_);
    Store::create(environment, directory_, {}, {.version = 1});
  }
  const Store::Saved saved = Store::peek(posix_disk(), directory_);
  if (!made_by_library(saved.label))
    fail(Code::kInvalid, "{} belongs to a primary or a follower: reach it through a client",
         directory_.string());
  store_fixed(reinterpret_cast<char*>(database_.data()), saved.birthmark);

  store_ = std::make_unique<Store>(
      environment, directory_,
      StoreOptions{.cache_bytes = options.cache_bytes,
                   .spare_threads = system_spare_threads(),
                   .keep_log_open = true,
                   .on_lost_ids = [](const Error&) {},
                   .before_publish = std::bind_front(&LocalStore::bear_witness, this)});
  if (!options.state_directory.empty()) open_witness(options);
  settle_start(options);
}

// Each database has a folder for each path. So no other database at this path replaces the witness, and no
// backup that is opened elsewhere takes it away.
void LocalStore::open_witness(const LocalStoreOptions& options) try {
  const std::string name = to_hex(bytes_of(sha256({bytes_of(database_), directory_.string()})).substr(0, 16));
  witness_.emplace(*disk_, disk_->canonical(options.state_directory) / "library" / name, directory_,
                   std::make_shared<spdlog::logger>("silent"));
} catch (const Error& error) {
  if (options.needs_witness || error.code() != Code::kNoSpace) throw;
}

LocalStore::~LocalStore() {
  // With the lock still held, so that nobody opens a directory that is half put back. The first review lets
  // a deleted witness drop its seal, which its copy would not match.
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

WitnessRecord LocalStore::witnessed() const {
  return (witness_ ? witness_->read(database_) : std::nullopt).value_or(WitnessRecord());
}

void LocalStore::settle_start(const LocalStoreOptions& options) {
  const WitnessRecord before = witnessed();
  const Version held = store_->current()->version();
  const std::optional<LogGap> gap = store_->log_gap();
  const bool lost =
      before.shown.version > held || (gap && !gap->torn) || before.copied || options.presume_loss;
  if (lost && !options.accept_loss) {
    std::string cause = fmt::format("it once had version {}, so it is an old copy or its log was cut short",
                                    before.shown.version);
    if (before.copied) cause = "its witness was copied or put back, so it may be an old copy too";
    if (gap) cause = gap->cause;
    fail(Code::kCorrupt,
         "{} may have lost commits after version {}: {}. Put the right files back, or go on without those "
         "commits "
         "with DatabaseOptions::accept_loss or `tidemark restore --accept-damage{}`",
         directory_.string(), held, cause,
         witness_ ? " --state-dir " + options.state_directory.string() : "");
  }
  if (lost) lost_after_ = held;
  store_->end_replay();

  if (lost) {
    // No witness may know how far it had got.
    const Version now = std::min(system_environment().clock.unix_micros(), kVersionLimit / 2);
    move_on_to(std::max({held, before.shown.version, now}) + 1, Leap::kJump);
  } else if (before.shown.version == held && store_->log_end() < before.log_end) {
    // Conflicts take no version, and their ids are gone.
    move_on_to(held + 1, Leap::kJump);
  } else if (gap && before.shown.none()) {
    move_on_to(held + gap->most_versions, Leap::kSkip);
  }
  if (witness_) {
    witness_->save({.database = database_,
                    .shown = {.version = store_->current()->version()},
                    .log_end = store_->log_end()});
  }
}

void LocalStore::move_on_to(Version version, Leap leap) {
  Label label = store_->current()->label();
  label.version = version;
  store_->relabel(label, leap);
  store_->sync();
}

void LocalStore::bear_witness(const Snapshot& snapshot) {
  if (!witness_) return;
  witness_->update([&](WitnessRecord& record) {
    if (record.database != database_) return false;
    record.shown.version = snapshot.version();
    record.log_end = store_->log_end();
    return true;
  });
}

}  // namespace tidemark

#include "tidemark/database.h"

#include <unistd.h>

#include "io/executor.h"
#include "io/forks.h"
#include "io/local_path.h"
#include "io/memory_limit.h"
#include "io/posix_disk.h"
#include "io/state_directory.h"
#include "library/commit_groups.h"
#include "library/local_store.h"

namespace tidemark {
namespace {

constexpr Duration kMaintenanceInterval = std::chrono::milliseconds(50);
constexpr Duration kReviewInterval = std::chrono::milliseconds(500);
constexpr size_t kLeastCacheBytes = 4096;

DatabaseError::Kind kind_of(Code code) {
  using enum DatabaseError::Kind;
  switch (code) {
    case Code::kInvalid:
      return kInvalid;
    case Code::kConflict:
      return kConflict;
    case Code::kNoSpace:
      return kNoSpace;
    case Code::kCorrupt:
      return kCorrupt;
    case Code::kIdReused:
      return kIdReused;
    case Code::kUnknown:
      return kUnknown;
    default:
      return kIo;
  }
}

auto with_public_errors(const auto& call) {
  try {
    return call();
  } catch (const Error& error) {
    throw DatabaseError(kind_of(error.code()), error.what());
  }
}

// Empty if the user has no home, or it lies in the database's directory.
Path usual_state_directory(const Path& directory) {
  const Path usual = default_state_directory();
  if (usual.empty()) return {};
  Disk& disk = posix_disk();
  const bool inside =
      (disk.canonical(usual) / "").string().starts_with((disk.canonical(directory) / "").string());
  return inside ? Path() : usual;
}

// A forked child has none of the store's threads, and shares its files with a parent that may go on.
class OwnedStore {
 public:
  OwnedStore(const Path& directory, const DatabaseOptions& options) {
    if (directory.empty()) fail(Code::kInvalid, "the database's directory has no name");
    refuse_url("the database's directory", directory);
    refuse_url("the state directory", options.state_directory);
    local_ = std::make_unique<LocalStore>(
        directory,
        LocalStoreOptions{
            .create_if_missing = options.create_if_missing,
            .cache_bytes = std::clamp<uint64_t>(options.cache_bytes, kLeastCacheBytes, usable_memory_bytes()),
            .state_directory =
                options.state_directory.empty() ? usual_state_directory(directory) : options.state_directory,
            .witness_may_lie_beside = options.state_directory.empty(),
            .accept_loss = options.accept_loss});
  }
  OwnedStore(const OwnedStore&) = delete;
  ~OwnedStore() {
    if (inherited()) std::ignore = local_.release();
  }

  [[nodiscard]] bool inherited() const { return fork_depth() != opened_at_; }
  void require_own() const {
    if (inherited())
      fail(Code::kInvalid, "this database was opened before a fork; open it after fork() or daemon()");
  }
  [[nodiscard]] LocalStore& local() const { return *local_; }

 private:
  const unsigned opened_at_ = fork_depth();
  std::unique_ptr<LocalStore> local_;
};

}  // namespace

struct Batch::Impl : Commit {};

Batch::Batch() : impl_(std::make_unique<Impl>()) {}
Batch::Batch(Batch&&) noexcept = default;
Batch& Batch::operator=(Batch&&) noexcept = default;
Batch::~Batch() = default;

Batch& Batch::put(Bytes key, Bytes value) {
  with_public_errors([&] { impl_->put(key, value); });
  return *this;
}

Batch& Batch::erase(Bytes key) {
  with_public_errors([&] { impl_->erase(key); });
  return *this;
}

Batch& Batch::erase_range(Bytes start, Bytes end) {
  with_public_errors([&] { impl_->erase_range(start, end); });
  return *this;
}

Batch& Batch::require(Bytes key, Bytes value) {
  with_public_errors([&] { impl_->require(key, value); });
  return *this;
}

Batch& Batch::require_absent(Bytes key) {
  with_public_errors([&] { impl_->require_absent(key); });
  return *this;
}

Batch& Batch::set_id(Bytes id, uint64_t since) {
  impl_->set_since(since);
  with_public_errors([&] { impl_->set_id(id); });
  return *this;
}

struct View::Impl {
  Impl(std::shared_ptr<OwnedStore> owned, SnapshotPtr viewed)
      : store(std::move(owned)), snapshot(std::move(viewed)) {}
  Impl(const Impl&) = delete;
  ~Impl() {
    // Letting it go takes locks, which a thread of the parent may have held at the fork.
    if (store->inherited()) std::ignore = std::make_unique<SnapshotPtr>(std::move(snapshot)).release();
  }

  void scan(Bytes start, Bytes end, Direction direction, const Visitor& visit) const {
    with_public_errors([&] { read().scan({std::string(start), std::string(end)}, direction, visit); });
  }

  [[nodiscard]] const Snapshot& read() const {
    store->require_own();
    return *snapshot;
  }

  std::shared_ptr<OwnedStore> store;  // must outlive the snapshot
  SnapshotPtr snapshot;
};

uint64_t View::version() const { return impl_->snapshot->version(); }

std::optional<std::string> View::get(Bytes key) const {
  return with_public_errors([&] { return impl_->read().get(key); });
}

void View::scan(Bytes start, Bytes end, const Visitor& visit) const {
  impl_->scan(start, end, Direction::kForward, visit);
}

void View::scan_backward(Bytes start, Bytes end, const Visitor& visit) const {
  impl_->scan(start, end, Direction::kBackward, visit);
}

class Database::Impl {
 public:
  Impl(const Path& directory, const DatabaseOptions& options)
      : owned_(std::make_shared<OwnedStore>(directory, options)),
        loader_(std::make_unique<CommitLoader>(system_environment().clock, system_scheduler(),
                                               StoreOptions{.cache_bytes = options.cache_bytes},
                                               [this]() -> Store& { return store_; })),
        upkeep_(system_scheduler().make_executor("upkeep", 1)) {
    maintain_after(kMaintenanceInterval);
    review_later();
  }

  ~Impl() {
    if (owned_->inherited()) {
      std::ignore = loader_.release();
      std::ignore = upkeep_.release();
      return;
    }
    upkeep_->stop();
    try {
      store_.checkpoint();
    } catch (const Error&) {
      // The log has every commit, so the next start is only slower.
    }
  }

  Version commit(const Commit& commit) {
    owned_->require_own();
    const CommitResult result = groups_.commit(commit);
    if (result.error) throw Error(*result.error);
    return result.version;
  }

  [[nodiscard]] std::shared_ptr<const View::Impl> view() const {
    owned_->require_own();
    return std::make_shared<const View::Impl>(owned_, store_.current());
  }

 private:
  void maintain_after(Duration delay) {
    upkeep_->post_after(
        delay, [this] { maintain_after(store_.upkeep().maintain() ? Duration{} : kMaintenanceInterval); });
  }

  void review_later() {
    upkeep_->post_after(kReviewInterval, [this] {
      owned_->local().review_files();
      review_later();
    });
  }

  std::shared_ptr<OwnedStore> owned_;
  Store& store_ = owned_->local().store();
  std::unique_ptr<CommitLoader> loader_;
  CommitGroups groups_{owned_->local(), *loader_};
  std::unique_ptr<Executor> upkeep_;
};

Database::Database(const Path& directory, const DatabaseOptions& options)
    : impl_(with_public_errors([&] { return std::make_unique<Impl>(directory, options); })) {}
Database::Database(Database&&) noexcept = default;
Database& Database::operator=(Database&&) noexcept = default;
Database::~Database() = default;

uint64_t Database::commit(const Batch& batch) {
  return with_public_errors([&] { return impl_->commit(*batch.impl_); });
}

View Database::view() const {
  return View(with_public_errors([&] { return impl_->view(); }));
}

}  // namespace tidemark

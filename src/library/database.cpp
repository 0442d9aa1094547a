#include "tidemark/database.h"

#include "io/executor.h"
#include "library/commit_groups.h"

namespace tidemark {
namespace {

constexpr Duration kMaintenanceInterval = std::chrono::milliseconds(50);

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

std::shared_ptr<Store> open_store(const Path& directory, const DatabaseOptions& options) {
  const Environment environment = system_environment();
  if (options.create_if_missing && !Store::exists(environment.disk, directory)) {
    Store::create(environment, directory, {}, {.version = 1});
  }
  const DatabaseError foreign(
      DatabaseError::Kind::kInvalid,
      directory.string() + " belongs to a primary or a follower: reach it through a client");
  auto store = std::make_shared<Store>(
      environment, directory,
      StoreOptions{.cache_bytes = options.cache_bytes,
                   .spare_threads = system_spare_threads(),
                   .replay_step = [foreign](Draft&, Bytes) -> Target { throw DatabaseError(foreign); }});
  // A node's label holds its history, which a commit from here would fork. A new follower is at version 0.
  const Label label = store->current()->label();
  if (label.version == 0 || !label.history->empty()) throw DatabaseError(foreign);
  return store;
}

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

Batch& Batch::set_id(Bytes id) {
  with_public_errors([&] { impl_->set_id(id); });
  return *this;
}

Batch& Batch::set_id(Bytes id, uint64_t since) {
  impl_->set_since(since);
  return set_id(id);
}

struct View::Impl {
  void scan(Bytes start, Bytes end, Direction direction, const Visitor& visit) const {
    with_public_errors([&] { snapshot->scan({std::string(start), std::string(end)}, direction, visit); });
  }

  std::shared_ptr<Store> store;  // must outlive the snapshot
  SnapshotPtr snapshot;
};

uint64_t View::version() const { return impl_->snapshot->version(); }

std::optional<std::string> View::get(Bytes key) const {
  return with_public_errors([&] { return impl_->snapshot->get(key); });
}

void View::scan(Bytes start, Bytes end, const Visitor& visit) const {
  impl_->scan(start, end, Direction::kForward, visit);
}

void View::scan_backward(Bytes start, Bytes end, const Visitor& visit) const {
  impl_->scan(start, end, Direction::kBackward, visit);
}

class Database::Impl {
 public:
  explicit Impl(std::shared_ptr<Store> store)
      : store_(std::move(store)), upkeep_(system_scheduler().make_executor("upkeep", 1)) {
    maintain_after(kMaintenanceInterval);
  }

  ~Impl() {
    upkeep_->stop();
    try {
      store_->checkpoint();
    } catch (const Error&) {
      // The log has every commit, so the next start is only slower.
    }
  }

  Version commit(const Commit& commit) {
    const CommitResult result = groups_.commit(commit);
    if (result.error) throw Error(*result.error);
    return result.version;
  }

  [[nodiscard]] const std::shared_ptr<Store>& store() const { return store_; }

 private:
  void maintain_after(Duration delay) {
    upkeep_->post_after(delay,
                        [this] { maintain_after(store_->maintain() ? Duration{} : kMaintenanceInterval); });
  }

  std::shared_ptr<Store> store_;
  CommitGroups groups_{*store_};
  std::unique_ptr<Executor> upkeep_;
};

Database::Database(const Path& directory, const DatabaseOptions& options)
    : impl_(std::make_unique<Impl>(with_public_errors([&] { return open_store(directory, options); }))) {}
Database::Database(Database&&) noexcept = default;
Database& Database::operator=(Database&&) noexcept = default;
Database::~Database() = default;

uint64_t Database::commit(const Batch& batch) {
  return with_public_errors([&] { return impl_->commit(*batch.impl_); });
}

View Database::view() const {
  return View(std::make_shared<const View::Impl>(View::Impl{impl_->store(), impl_->store()->current()}));
}

}  // namespace tidemark

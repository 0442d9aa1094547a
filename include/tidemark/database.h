// Tidemark's store inside your own process: durable commits and snapshot reads, with no network.
// Keys are 1 to 1,024 bytes, values up to 16 MiB, and a batch up to 64 MiB. All are binary.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

#pragma GCC visibility push(default)

namespace tidemark {

// What every call throws when it fails.
class DatabaseError : public std::runtime_error {
 public:
  enum class Kind : std::uint8_t {
    kInvalid,   // a limit was broken, or the directory is locked, foreign or of an unknown format
    kConflict,  // a condition did not hold
    kNoSpace,   // the disk is full; try again once there is room
    kCorrupt,   // a page that the call needs is damaged, or opening finds commits lost
    kIo,        // a write or sync failed; reads go on, but commits may fail until the database is reopened
    kIdReused,  // the id belongs to a batch with other operations
    kUnknown,   // the database cannot tell whether the batch was committed before
  };

  DatabaseError(Kind kind, const std::string& message) : std::runtime_error(message), kind_(kind) {}
  [[nodiscard]] Kind kind() const { return kind_; }

 private:
  Kind kind_;
};

// The operations of one commit. They apply in order, each seeing those before it.
class Batch {
 public:
  Batch();
  Batch(Batch&&) noexcept;
  Batch& operator=(Batch&&) noexcept;
  ~Batch();

  Batch& put(std::string_view key, std::string_view value);
  Batch& erase(std::string_view key);
  // From `start` up to but not including `end`. An empty bound is open.
  Batch& erase_range(std::string_view start, std::string_view end);
  // If a condition fails, the commit throws kConflict and changes nothing.
  Batch& require(std::string_view key, std::string_view value);
  Batch& require_absent(std::string_view key);
  // A batch with an id that is still kept changes nothing. It gets that commit's version, or throws kIdReused
  // if its operations differ. One that has met a conflict meets it again. The last 13,600,000 are kept, less
  // what docs/protocol.md says under Resending.
  // `since` is any version seen before the batch was first tried. The commit throws kUnknown if the id may
  // have been forgotten.
  Batch& set_id(std::string_view id, std::uint64_t since);
  Batch& set_id(std::string_view id) = delete;  // use set_id(id, database.view().version())

 private:
  friend class Database;
  struct Impl;
  std::unique_ptr<Impl> impl_;
};

// One exact version, which later commits do not change. Thread-safe, and cheap to copy.
// While it is held, the directory stays locked and the pages of its version are not reused.
class View {
 public:
  // Returns whether to go on. The bytes are valid during the call.
  using Visitor = std::function<bool(std::string_view key, std::string_view value)>;

  [[nodiscard]] std::uint64_t version() const;
  [[nodiscard]] std::optional<std::string> get(std::string_view key) const;
  // Both visit the keys from `start` up to but not including `end`. An empty bound is open.
  void scan(std::string_view start, std::string_view end, const Visitor& visit) const;
  void scan_backward(std::string_view start, std::string_view end, const Visitor& visit) const;

 private:
  friend class Database;
  struct Impl;
  explicit View(std::shared_ptr<const Impl> impl) : impl_(std::move(impl)) {}
  std::shared_ptr<const Impl> impl_;
};

struct DatabaseOptions {
  bool create_if_missing = true;
  std::size_t cache_bytes = std::size_t{256} << 20;  // at most the machine's memory
  // Holds the witness, by which lost commits are noticed. Empty means where a node would keep it.
  std::filesystem::path state_directory{};
  // Whether to open a directory that has lost commits, instead of throwing kCorrupt.
  bool accept_loss = false;
};

// Thread-safe. It runs threads of its own, so a forked child cannot use it.
class Database {
 public:
  // Locks the directory, and recovers after a crash. Refuses the directory of a primary or a follower.
  explicit Database(const std::filesystem::path& directory, const DatabaseOptions& options = {});
  Database(Database&&) noexcept;
  Database& operator=(Database&&) noexcept;
  ~Database();

  // All of the batch happens or none. Returns its version once it is durable.
  std::uint64_t commit(const Batch& batch);
  // The newest durable version.
  [[nodiscard]] View view() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tidemark

#pragma GCC visibility pop

// How commits and their ids lie in a record of the log.
#pragma once

#include "store/commit_ids.h"

namespace tidemark {

// A record's first byte. kOldCommits is no longer written. It is a kCommits that holds no conflict.
enum class LogKind : uint8_t {
  kOldCommits = 1,
  kStep = 2,
  kLabel = 3,
  kGraft = 4,
  kCommits = 5,
  kSkip = 6,
  kListedStep = 7
};

// The versions between which a record of commits or a label moves the tip.
struct LoggedSpan {
  Version before = 0;
  Version after = 0;
  std::optional<Label> label;
};

std::optional<LoggedSpan> span_of(Bytes record);
bool holds_commits(Bytes record);
// Of a record of commits, each with its commit's version.
void read_operations(Bytes record, const std::function<void(Version, const Operation&)>& visit);
std::string record_of_no_commits(Version first, uint64_t time_ms);

// A conflict is logged in a commit's form, with this as its id and no operations. It takes no version.
struct LoggedConflict {
  std::array<char, sizeof(CommitId)> id;
  uint32_t operations;
};

// The id of a computed commit, whose edits are not the operations that a resend will have.
struct LoggedComputation {
  CommitId id;
  uint64_t operations;
};

// Adds a commit that has made `edits` on `version`, to the log's next record and to the ids. The record must
// go on with edits.encoded().
inline void note_commit(const Commit& commit, const Commit& edits, Version version, std::string& record,
                        CommitIds::Pending& ids) {
  if (const auto& id = commit.id()) {
    const uint32_t checksum = checksum_of(commit.encoded());
    put_sized(record, &edits != &commit ? bytes_of(LoggedComputation{*id, checksum}) : bytes_of(*id));
    ids.add(*id, {IdOutcome::Kind::kCommitted, version + 1, checksum});
  } else {
    put_sized(record, {});
  }
  put_varint(record, edits.encoded().size());
}

inline void note_conflict(const Commit& commit, Version version, std::string& record,
                          CommitIds::Pending& ids) {
  const auto& id = commit.id();
  if (!id) return;
  const LoggedConflict conflict{std::bit_cast<decltype(LoggedConflict::id)>(*id),
                                checksum_of(commit.encoded())};
  put_sized(record, bytes_of(conflict));
  put_sized(record, {});
  ids.add(*id, {IdOutcome::Kind::kConflict, version, conflict.operations});
}

// The reverse of both. Moves `version` on, if that was a commit.
inline void recall_id(Bytes id, Bytes operations, Version& version, CommitIds::Pending& ids) {
  if (id.size() == sizeof(LoggedConflict)) {
    const auto conflict = load_fixed<LoggedConflict>(id.data());
    ids.add(std::bit_cast<CommitId>(conflict.id), {IdOutcome::Kind::kConflict, version, conflict.operations});
    return;
  }
  ++version;
  if (id.empty()) return;
  ByteReader reader(id);
  const auto own = reader.fixed<CommitId>();
  ids.add(own, {IdOutcome::Kind::kCommitted, version,
                reader.done() ? checksum_of(operations) : reader.fixed<uint32_t>()});
}

// Reads a record whose first byte says that it holds commits.
struct LoggedCommits {
  explicit LoggedCommits(Bytes record)
      : reader(record.substr(1)), first(reader.fixed<Version>()), time_ms(reader.fixed<uint64_t>()) {}

  // Throws kCorrupt unless they come next after that label.
  void require_after(const Label& label) const;

  void for_each(const auto& on_commit, const auto& on_operation) {
    while (!reader.done()) {
      const Bytes id = reader.sized();
      ByteReader operations(reader.sized());
      on_commit(id, operations.rest());
      while (!operations.done()) on_operation(read_operation(operations));
    }
  }

  ByteReader reader;
  Version first;
  uint64_t time_ms;
};

}  // namespace tidemark

// The operations of one commit, held in the encoding that the log uses.
#pragma once

#include <array>
#include <memory>
#include <numeric>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/hash.h"
#include "page/cell.h"

namespace tidemark {

constexpr size_t kMaxCommitBytes = size_t{64} << 20;  // of keys and values

struct Operation {
  // Only a Decision makes a kAppend, for a large value.
  // The log has no kAdd, but the put that it came to, and no kRequireUnwritten. Both have a decimal value.
  enum class Kind : uint8_t {
    kPut,
    kErase,
    kEraseRange,
    kRequire,
    kRequireAbsent,
    kClearPage,
    kAppend,
    kAdd,
    kRequireUnwritten,
    kKeepApart,  // only in the log: see Commit::kept_apart
    kWrittenAt   // see Commit::put_back
  };
  Kind kind;
  Bytes key;    // or a range's start
  Bytes value;  // or a range's end, which for a page follows its birth

  // Of a kEraseRange or a kClearPage.
  [[nodiscard]] KeyRange range() const;
  // A kClearPage's birth, or a kWrittenAt's version.
  [[nodiscard]] Version version() const { return ByteReader(value).fixed<Version>(); }
};

using CommitId = std::array<uint64_t, 2>;
// A connection, or whatever else has its commits take effect in the order sent. 0 is the node itself.
using Sender = uint64_t;
// One that this process has not used yet.
Sender new_sender();

// A value that kAdd can work with: 64 bits in decimal, with no plus sign, space or leading zero.
std::optional<int64_t> to_integer(Bytes text);

// The words of a conflict whose condition is not known to be false.
constexpr Bytes kUndecided = "cannot be decided";

class Decision;

// Chooses a commit's edits by what it reads. It runs in the writer, and may be run again from the start.
class Procedure {
 public:
  virtual ~Procedure() = default;
  // If it returns a conflict, or throws Error, the commit fails.
  virtual std::optional<Error> run(Decision& decision) = 0;
  // Whether it may read keys that its commit does not name.
  [[nodiscard]] virtual bool reads_ranges() const = 0;
};

// Adding an operation throws Error(kInvalid) if it breaks a size limit.
class Commit {
 public:
  void put(Bytes key, Bytes value) { add({Operation::Kind::kPut, key, value}); }
  void erase(Bytes key) { add({Operation::Kind::kErase, key, {}}); }
  // From `start` up to but not including `end`. An empty bound is open.
  void erase_range(Bytes start, Bytes end) { add({Operation::Kind::kEraseRange, start, end}); }
  // Erases the keys of one page, or one large value's, without reading it, or else fails with kConflict.
  // No condition may follow.
  void clear_page(const KeyRange& range, Version birth);
  // A put of the value that the key has had since that version, which therefore counts as no write. It is for
  // a key of a part that this commit has cleared.
  void put_back(Bytes key, Bytes value, Version written);
  // Conditions see the operations before them. If one fails, the commit fails with kConflict.
  void require(Bytes key, Bytes value) { add({Operation::Kind::kRequire, key, value}); }
  void require_absent(Bytes key) { add({Operation::Kind::kRequireAbsent, key, {}}); }
  void add(const Operation& operation);
  // The operations then only name what the procedure may do: a put or an erase for what it may read and so
  // edit, and a condition for what it may only read. If it edits nothing, the commit takes no version. It
  // cannot have an id, since what it read would be lost to a resend.
  void set_procedure(std::shared_ptr<Procedure> procedure) { procedure_ = std::move(procedure); }
  // A commit whose token the store remembers changes nothing. It gets the first answer again, or kIdReused if
  // its operations differ.
  void set_id(Bytes token);
  // A commit with an id needs this: any version seen before it was first sent. It fails with kUnknown if the
  // store may have forgotten it.
  void set_since(Version version) { since_ = version; }
  void set_sender(Sender sender) { sender_ = sender; }

  // The same edits, after an operation that tells every replay to call TreeEditor::keep_apart.
  [[nodiscard]] Commit kept_apart() const;
  [[nodiscard]] const std::optional<CommitId>& id() const { return id_; }
  [[nodiscard]] std::optional<Version> since() const { return since_; }
  [[nodiscard]] Sender sender() const { return sender_; }
  [[nodiscard]] Bytes encoded() const { return encoded_; }
  [[nodiscard]] Procedure* procedure() const { return procedure_.get(); }
  // Whether the log gets the edits that it comes to, and not its operations.
  [[nodiscard]] bool is_computed() const { return computed_ || procedure_; }
  // A kAdd or a kAppend counts as a kPut, and a kRequireUnwritten as a kRequire.
  [[nodiscard]] size_t count(Operation::Kind kind) const { return counts_[static_cast<size_t>(kind)]; }
  [[nodiscard]] size_t size() const { return std::reduce(counts_.begin(), counts_.end(), size_t{0}); }
  // Also those within an addition or a procedure.
  [[nodiscard]] bool has_conditions() const {
    return is_computed() || count(Operation::Kind::kRequire) + count(Operation::Kind::kRequireAbsent) != 0;
  }

 private:
  void encode(const Operation& operation);

  std::string encoded_;
  std::optional<CommitId> id_;
  std::optional<Version> since_;
  size_t payload_bytes_ = 0;
  std::array<uint32_t, 6> counts_{};
  bool computed_ = false;
  std::shared_ptr<Procedure> procedure_;
  Sender sender_ = 0;
};

// Tells a resend from another commit with its id. Takes Commit::encoded(). A CRC would be the same for all
// values that end in their own.
inline uint32_t checksum_of(Bytes operations) {
  return load_fixed<uint32_t>(bytes_of(sha256({operations})).data());
}

// Takes the next operation from a reader over Commit::encoded().
Operation read_operation(ByteReader& reader);

struct CommitResult {
  // That it made, or that a procedure read without an edit. With kTimeout, that it may yet make, or 0.
  Version version = 0;
  std::optional<Error> error;  // if set, nothing of the commit happened
  // For each erase operation in order, '1' if the key was there, else '0'. Empty for a repeated id.
  std::string erased;
};

// The commits of which whoever refuses another cannot say whether they will last.
enum class InDoubt : uint8_t {
  kNothing,      // it reports the refusal only after a later sync()
  kUnshown,      // those that the store has, but not in its current version
  kAllButShown,  // also those that have not reached the store, as in a group's log
};

// In place of an error that would say that nothing changed.
Error may_have_happened(const Error& why);
// For a commit whose ID, if it has one, was not looked up.
inline Error refusal_of_unread_commit(const Error& why) {
  return why.code() == Code::kNoSpace ? may_have_happened(why) : why;
}

}  // namespace tidemark

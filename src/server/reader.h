// One attempt at a client's reads, within the limits on replies. A read is tried on the event loop first.
// If it is cold it starts again on the pool for short reads, and if it is long, on the pool for long ones.
// Every read comes through here, so this is where a user's keys and a node's slice are enforced.
#pragma once

#include "server/budget.h"
#include "server/key_pattern.h"
#include "server/user.h"
#include "store/changes.h"

namespace tidemark::server {

struct RangeQuery {
  KeyRange range;
  Direction direction = Direction::kForward;
  uint64_t limit = kDefaultRangeLimit;
};

struct KeyQuery {
  KeyPattern pattern;
  std::string start;
  std::optional<uint64_t> most_keys;  // to look at; without it, the reply has all or fails
};

struct ChangesRequest {
  ChangesQuery query;
  std::optional<std::chrono::milliseconds> block;
};

// Throws Error(kInvalid) for an empty or overlong one.
void check_key(Bytes key);

// A blocked client keeps its bounds, so they are refused if longer than any key needs.
KeyRange changes_range(Bytes start, Bytes end);

// The last is for reads within a commit, which cannot move.
enum class ReadTier : uint8_t { kLoop, kShort, kLong, kWriter };

// Thrown in the first two tiers, as NotCached is in the first.
struct TooLong {};

class Reader {
 public:
  Reader(Budget& budget, ReadTier tier, const User& user) : claim_(budget), tier_(tier), user_(user) {}

  // Both as in Readable.
  bool append_value(const Readable& from, Bytes key, const BeforeValue& before, std::string& out,
                    ValuePart part = {});
  std::optional<size_t> value_size(const Readable& from, Bytes key);
  // Visits the keys in order, having started to read the leaves of those that come next.
  void read_ahead_of(const Readable& from, std::span<const Bytes> keys,
                     const std::function<void(Bytes key)>& visit) const;
  // Returns whether keys were left out.
  bool scan(const Readable& from, const RangeQuery& query, const std::function<void(Bytes, Bytes)>& visit);
  // Visits those that match and that the user may read. Returns the key at which it stopped early, if any.
  std::string scan_keys(const Readable& from, const KeyQuery& query,
                        const std::function<void(Bytes key)>& visit);
  // Stops once it has `most_bytes` of keys and values.
  // Throws kTimeout if the snapshot is behind the query's version, and kAbandoned if it is off its history.
  Changes changes(const Snapshot& snapshot, ChangesQuery query, size_t most_bytes = kMaxRangeBytes);
  // For bytes that the reply takes beyond its keys, its values and their framing.
  void charge(size_t bytes) { add(bytes, 0); }
  [[nodiscard]] size_t lookups() const { return lookups_; }

 private:
  // With kShortLookups, a read holds its thread for about a millisecond at most.
  static constexpr size_t kShortBytes = 512 * kKiB;
  static constexpr size_t kShortLookups = 128;
  static constexpr size_t kShortEffort = 512 * kKiB;  // in bytes of keys looked at

  void admit(const Readable& from, Bytes key);
  void admit(const Readable& from, const KeyRange& range) const;
  void count_visit();
  void spend(size_t effort);
  // Each is for `bytes` that the reply is sure to have, and up to `framing` more.
  void make_room(size_t bytes, size_t framing, size_t copies);
  void add(size_t bytes, size_t framing);
  void add_record(size_t bytes);
  void count_lookup();
  [[nodiscard]] Access access(bool walk) const;

  Claim claim_;
  ReadTier tier_;
  const User& user_;
  size_t bytes_ = 0;         // of the reply, at most
  size_t least_bytes_ = 0;   // and at least
  size_t listed_bytes_ = 0;  // of what is gathered before the reply is made
  size_t claimed_ = kAllowanceBytes;
  size_t lookups_ = 0;
  size_t visits_ = 0;
  size_t effort_ = 0;
  size_t short_bytes_ = kShortBytes;
};

}  // namespace tidemark::server

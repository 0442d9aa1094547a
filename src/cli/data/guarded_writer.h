// Commits records that apply only while their keys are as expected, and reports the others.
#pragma once

#include "cli/records/record.h"
#include "cli/remote/lasting_client.h"

namespace tidemark::cli {

class GuardedWriter {
 public:
  explicit GuardedWriter(LastingClient& primary) : primary_(primary) {}

  // Returns whether it is time to commit().
  bool put(Bytes key, RecordValue value, const Guard& guard);
  // Returns the last version that it made, or 0. No other request may be under way.
  Version commit(Bytes id, Version since, Version present);

  [[nodiscard]] bool empty() const { return records_.empty(); }
  // Records that were left out: their keys had changed, or the primary could not tell.
  [[nodiscard]] uint64_t skipped() const { return skipped_; }
  [[nodiscard]] uint64_t undecided() const { return undecided_; }

 private:
  struct Record {
    std::string key;
    std::optional<std::string> value;
    std::vector<std::string> conditions;  // as words of COMMIT
    bool may_be_undecided = false;
  };

  enum class Outcome : uint8_t { kMade, kChanged, kUndecided, kRefusedEarlier };
  using Refused = std::vector<std::pair<const Record*, Outcome>>;

  void send(std::span<const Record> records, Bytes id, Version since);
  Outcome receive(Version& version);
  void find_reasons(Refused& refused);
  void report(const Refused& refused);

  LastingClient& primary_;
  std::vector<Record> records_;
  size_t bytes_ = 0;
  uint64_t skipped_ = 0;
  uint64_t undecided_ = 0;
};

}  // namespace tidemark::cli

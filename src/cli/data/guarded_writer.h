// Commits records that apply only while their keys are as expected, and reports the others. The commits need
// no IDs, since their conditions keep one that arrives late or twice from doing harm.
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
  Version commit();

  [[nodiscard]] bool empty() const { return records_.empty(); }
  [[nodiscard]] uint64_t skipped() const { return skipped_; }

 private:
  struct Record {
    std::string key;
    std::optional<std::string> value;
    std::vector<std::string> conditions;  // as words of COMMIT
  };

  void send(std::span<const Record> records);
  // Returns whether the conditions held.
  bool receive(Version& version);
  void report(const std::vector<const Record*>& refused);

  LastingClient& primary_;
  std::vector<Record> records_;
  size_t bytes_ = 0;
  uint64_t skipped_ = 0;
};

}  // namespace tidemark::cli

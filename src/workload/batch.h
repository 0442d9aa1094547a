// The changes of one commit of a workload. Reuse one batch across commits: it keeps its memory.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"

namespace tidemark::workload {

enum class Action : uint8_t { kPut, kDelete, kDeleteRange };

struct Change {
  Action action;
  Bytes key;
  Bytes value;  // for kDeleteRange, the end of the range
};

class Batch {
 public:
  void put(Bytes key, Bytes value) { add(Action::kPut, key, value); }
  void erase(Bytes key) { add(Action::kDelete, key, {}); }
  void erase_range(Bytes start, Bytes end) { add(Action::kDeleteRange, start, end); }
  void clear();

  [[nodiscard]] size_t size() const { return slots_.size(); }
  // Valid until the batch next changes.
  [[nodiscard]] Change operator[](size_t index) const;
  // Every key and value, joined: the least that a logical log must carry.
  [[nodiscard]] Bytes payload() const { return payload_; }
  // Appends the batch as a COMMIT request, with an ID and a SINCE unless `id` is empty.
  void append_request(std::string& out, Bytes id = {}, uint64_t since = 0) const;

 private:
  struct Slot {
    Action action;
    size_t offset;
    size_t key_size;
    size_t value_size;
  };

  void add(Action action, Bytes key, Bytes value);

  std::string payload_;
  std::vector<Slot> slots_;
};

}  // namespace tidemark::workload

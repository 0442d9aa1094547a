// Seeded sequences of commits. The same name, seed and size always give the same commits.
#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "workload/batch.h"
#include "workload/shortcuts.h"

namespace tidemark::workload {

struct Parameters {
  uint64_t seed = 1;
  uint64_t size_mb = 100;  // of keys and values after the load, roughly
};

class Workload {
 public:
  virtual ~Workload() = default;

  // Replaces `batch` with the next commit of the initial load, or returns false after the last.
  // Finish the load, or skip it altogether, before the first step.
  virtual bool load(Batch& batch) = 0;
  // Replaces `batch` with the next commit of the endless run that follows the load.
  virtual void step(Batch& batch) = 0;
  // How many steps a follower misses in one shift away.
  [[nodiscard]] virtual uint64_t shift_commits() const = 0;
  // Steps a second at full load.
  [[nodiscard]] virtual double full_rate() const = 0;
  // Null if it has none.
  virtual Shortcuts* shortcuts() { return nullptr; }
};

std::vector<std::string_view> names();

// Throws kInvalid for an unknown name.
std::unique_ptr<Workload> make(std::string_view name, Parameters parameters);

}  // namespace tidemark::workload

// Tells a follower's own reports from those of another node that gives its id, which every whole follower is
// sent. Each of its runs begins with a secret, which only the sources that it calls or reports through see.
#pragma once

#include <map>

#include "fleet/context.h"
#include "fleet/frames.h"

namespace tidemark {

uint64_t run_of(uint64_t secret, uint64_t random);

class Reporters {
 public:
  static constexpr std::string_view kFile = "reporters";

  // A primary keeps the secrets in a file, and starts without them if that is missing or damaged.
  explicit Reporters(const FleetContext& context);
  Reporters(const Reporters&) = delete;
  ~Reporters();

  // Whether it has the secret of that follower's first report.
  [[nodiscard]] bool believes(const FollowerReport& follower);
  // Now and then. It may forget followers that the list lacks.
  void tick(const FollowerList& list);

 private:
  [[nodiscard]] std::string encode() const;

  const FleetContext& context_;
  const Path path_ = context_.directory / kFile;
  std::map<uint64_t, uint64_t> secrets_;  // by id
  bool unsaved_ = false;
  bool saving_ = false;
  Instant next_save_;
};

}  // namespace tidemark

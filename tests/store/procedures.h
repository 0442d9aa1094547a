// Commits that a lambda decides.
#pragma once

#include "store/decision.h"

namespace tidemark {

// `commit` names what `decide` may read and edit.
inline Commit decided_by(Commit commit, std::function<void(Decision&)> decide, bool ranges = false) {
  struct Lambda : Procedure {
    std::optional<Error> run(Decision& decision) override {
      decide(decision);
      return std::nullopt;
    }
    [[nodiscard]] bool reads_ranges() const override { return ranges; }

    std::function<void(Decision&)> decide;
    bool ranges = false;
  };
  const auto procedure = std::make_shared<Lambda>();
  procedure->decide = std::move(decide);
  procedure->ranges = ranges;
  commit.set_procedure(procedure);
  return commit;
}

inline Commit appending(const std::string& key, const std::string& suffix) {
  Commit commit;
  commit.put(key, {});
  return decided_by(commit, [=](Decision& decision) { decision.append(key, suffix); });
}

}  // namespace tidemark

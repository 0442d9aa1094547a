// The commits that were sent to a store with an id, and what a copy of each must be told.
#pragma once

#include "sim/model/history.h"
#include "store/store.h"

namespace tidemark::sim {

class SentIds {
 public:
  // A smaller window could fill with the conflicts of one version, and the model has no empty commits.
  explicit SentIds(SeededRandom& random) : random_(random), window_(random.skewed(16, 1000)) {}

  [[nodiscard]] size_t window() const { return window_; }
  // The commit to send, perhaps with a SINCE.
  Commit first_send(StateId id, Commit commit, Version tip);
  // No version means a conflict.
  void answered(StateId id, std::optional<Version> version);
  void synced() { synced_ = sent_.size(); }
  void recovered(Version version);
  // Sends one of them again, or another commit with its id. Lets the store's Errors through.
  void resend(Store& store, Tally& tally);

 private:
  struct Sent {
    StateId id;
    Commit commit;
    bool answered = false;
    std::optional<Version> version;
  };

  SeededRandom& random_;
  size_t window_;
  std::vector<Sent> sent_;
  size_t synced_ = 0;
};

}  // namespace tidemark::sim

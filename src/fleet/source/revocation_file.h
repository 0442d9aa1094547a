// The revoked tokens that this node knows of, saved until that works.
#pragma once

#include <functional>
#include <vector>

#include "fleet/context.h"
#include "replica/saved_revocations.h"

namespace tidemark {

class RevocationFile {
 public:
  explicit RevocationFile(const FleetContext& context);
  RevocationFile(const RevocationFile&) = delete;
  // The node's executors have stopped by then.
  ~RevocationFile();

  // Each is called, later, when the list has grown.
  void on_growth(std::function<void()> listener) { listeners_.push_back(std::move(listener)); }
  // Throws Error if it cannot be made durable now. It holds all the same.
  void revoke(std::string_view name, const PrimaryKey& key);
  // Throws Error(kCorrupt) for a list that the primary did not sign.
  void merge(Bytes list);

  [[nodiscard]] const Revocations& list() const { return list_; }
  [[nodiscard]] bool covers(const Identity& identity) const { return list_.covers(identity); }
  // Does nothing while the list is empty.
  void send_to(Link& link) const;

 private:
  void publish();
  // If it throws, it is tried again later.
  void save();
  void try_to_save();
  void retry_later();

  const FleetContext& context_;
  const SavedRevocations saved_;
  Revocations& list_;
  bool unsaved_ = false;
  bool retrying_ = false;
  Message frame_;
  std::vector<std::function<void()>> listeners_;
};

}  // namespace tidemark

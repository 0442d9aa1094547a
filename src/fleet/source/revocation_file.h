// The revoked tokens that this node knows of, kept in its directory.
#pragma once

#include <functional>
#include <vector>

#include "fleet/context.h"

namespace tidemark {

class RevocationFile {
 public:
  explicit RevocationFile(const FleetContext& context);

  // Each is called, later, when the list has grown.
  void on_growth(std::function<void()> listener) { listeners_.push_back(std::move(listener)); }
  // Throws Error if it cannot be made durable. It then holds until the node stops.
  void revoke(std::string_view name, const PrimaryKey& key);
  // Throws Error(kCorrupt) for a list that the primary did not sign.
  void merge(Bytes list);

  [[nodiscard]] const Revocations& list() const { return list_; }
  [[nodiscard]] bool covers(const Identity& identity) const { return list_.covers(identity); }
  // Does nothing while the list is empty.
  void send_to(Link& link) const;

 private:
  void publish();
  void save();

  const FleetContext& context_;
  Revocations list_;
  Message frame_;
  std::vector<std::function<void()>> listeners_;
};

}  // namespace tidemark

// The revoked tokens that this node knows of, saved until that works.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <vector>

#include "fleet/context.h"
#include "fleet/revocation_exchange.h"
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
  // It holds at once, and is saved soon. Throws kInvalid for a bad name.
  void revoke(std::string_view name, const PrimaryKey& key);
  // As Revocations::sign_again(). A group may have revoked more after the list of keys was made.
  void sign_again(const PrimaryKey& key);
  // On a follower that has a new list of keys: forgets what an overruled key signed, unless that is carried.
  void drop_overruled();
  // Ends when the present list is durable, or a try to make it so has failed.
  void when_saved(Done<void> done);
  // Throws Error(kCorrupt) for a list that the primary did not sign.
  void merge(Bytes list);
  // As the node starts, if it finds that it has lost a change of a slice.
  void doubt();
  // The same while it runs. It holds at once, and ends as when_saved() does.
  void doubt(Done<void> saved);
  // An operator has confirmed the list, or the group's log has it.
  void trust();
  // It has taken the list of a node with that version. An earlier one than its own proves nothing.
  void trust_as_of(Version version);
  // Both from any thread. The first is empty while the list is, and the second is as in SavedRevocations.
  [[nodiscard]] std::string encoded() const;
  [[nodiscard]] bool in_doubt() const { return in_doubt_; }
  // Likewise from any thread.
  void mark_revoked(std::vector<FollowerRow>& rows) const;

  // Whether at least one copy has every name.
  [[nodiscard]] bool outlasts_a_restart() const { return names_on_disk_ >= list_.names().size(); }
  [[nodiscard]] const Revocations& list() const { return list_; }
  [[nodiscard]] bool covers(const Identity& identity) const { return list_.covers(identity); }
  // For a caller that will not be welcomed.
  void send_to_caller(Link& link, const RevokedSummary& theirs = {}) const;

 private:
  void publish();
  // Off the loop, since a disk may hang. It is tried again until it works.
  void save();
  void finish_save(size_t changes, const std::expected<void, Error>& result);
  void write(const SavedRevocations::Content& content);
  bool write_now();

  const FleetContext& context_;
  const SavedRevocations saved_;
  Revocations& list_;
  std::atomic<bool> in_doubt_ = false;
  std::atomic<size_t> names_on_disk_ = 0;
  size_t changes_ = 0;
  size_t saved_changes_ = 0;
  bool saving_ = false;
  bool failed_ = false;
  bool retrying_ = false;
  std::vector<std::pair<size_t, Done<void>>> awaiting_save_;  // with how many changes each needs saved
  mutable std::mutex mutex_;
  std::string encoded_;  // these two under the mutex
  std::set<std::string, std::less<>> names_;
  std::vector<std::function<void()>> listeners_;
};

}  // namespace tidemark

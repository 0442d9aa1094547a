// Keeps FleetContext::slices, and saves each change until that works.
#pragma once

#include <atomic>

#include "fleet/slice_exchange.h"
#include "fleet/source/revocation_file.h"
#include "replica/saved_slices.h"

namespace tidemark {

class SliceFile {
 public:
  SliceFile(const FleetContext& context, RevocationFile& revocations);
  SliceFile(const SliceFile&) = delete;
  // The node's executors have stopped by then.
  ~SliceFile();

  // Each is called, later, when the catalog has changed, and when it has been saved.
  void on_change(std::function<void()> listener) { listeners_.push_back(std::move(listener)); }
  // A peer's definition for which this is true puts the tokens on hold before it is taken.
  void contest(std::function<bool(const Slice&)> is_contested) { is_contested_ = std::move(is_contested); }
  // For one that this primary has made, one at a time. It holds only once it is durable, or a crash could
  // take back what followers were sent.
  void define(SignedSlice definition, Done<void> done);
  // For those of a peer, which hold at once. Throws Error(kCorrupt) for one that the primary did not sign.
  void merge(const std::vector<std::string>& definitions);
  // The same for the one in a follower's authentic position. Returns whether this node lacked it.
  bool learn_from(const Position& position);
  // On a follower that has a new list of keys. A thief's definition would outrank the true one for good.
  void drop_retired();
  // Whether the whole catalog is durable.
  [[nodiscard]] bool saved() const { return saved_changes_ == catalog_.changes(); }
  // From any thread.
  [[nodiscard]] size_t count() const { return count_; }
  void tick() { save(); }

  // For a fleet link. There is none unless both ends hold the whole database.
  [[nodiscard]] std::optional<SliceExchange> exchange_on(const Link& link, bool pushes) const;
  // `share` is as in SliceExchange::next.
  void tell(std::optional<SliceExchange>& exchange, Link& link, std::optional<size_t> share = {}) const;
  // Throws Error(kCorrupt) as merge() does, or without an exchange.
  void take(std::optional<SliceExchange>& exchange, SliceNews news);

 private:
  struct Defining {
    SignedSlice definition;
    Done<void> done;
  };

  [[nodiscard]] SavedSlices::Changes some_unsaved() const;
  void adopt(const SignedSlice& definition);
  void review();
  void save();
  void finish_save(const SavedSlices::Changes& changes, const std::expected<void, Error>& result);

  const FleetContext& context_;
  RevocationFile& revocations_;
  const SavedSlices files_;
  SliceCatalog& catalog_;
  SliceCatalog::Ranks on_disk_;
  std::optional<uint64_t> saved_changes_;
  std::optional<Defining> defining_;  // until its save begins
  bool saving_ = false;               // or waiting to try again
  std::atomic<size_t> count_ = 0;
  bool failed_ = false;
  std::function<bool(const Slice&)> is_contested_;
  std::vector<std::function<void()>> listeners_;
};

}  // namespace tidemark

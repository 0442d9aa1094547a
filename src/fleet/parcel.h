// A long frame as a parcel of scraps, each named by its hash. A receiver keeps scraps across links and is
// sent only those that it lacks. So a greeting resumes, and a definition or a lineage that it has seen costs
// little.
#pragma once

#include <list>
#include <map>

#include "fleet/frames.h"

namespace tidemark {

// The scraps that were last used.
class ScrapStore {
 public:
  explicit ScrapStore(size_t most_bytes) : most_bytes_(most_bytes) {}

  // No `owner` can learn what another has sent. Null if it has none.
  Message find(const std::string& owner, Bytes name);
  void keep(const std::string& owner, Bytes name, Message scrap);

 private:
  using Key = std::pair<std::string, std::string>;
  using Order = std::list<std::pair<Key, Message>>;

  const size_t most_bytes_;
  size_t bytes_ = 0;
  Order order_;  // the last used first
  std::map<Key, Order::iterator> places_;
};

class Parcel {
 public:
  // Nothing unless the frame is long, and of those that a link can need before any data.
  static std::optional<Parcel> of(const Message& frame);

  [[nodiscard]] Message manifest() const;
  // Throws Error(kCorrupt) if that is no answer to the manifest.
  [[nodiscard]] std::vector<Message> scraps_for(const Lacking& lacking) const;
  // For a sender that will be sent much the same.
  void keep_in(ScrapStore& store, const std::string& owner) const;

 private:
  std::string names_;
  std::vector<Message> scraps_;
};

// For one link. The store outlives it.
class ParcelReceiver {
 public:
  ParcelReceiver(ScrapStore& store, std::string owner) : store_(store), owner_(std::move(owner)) {}

  // Returns the message itself unless it is a ParcelManifest or a Scrap, and for those the frame that they
  // make, or null until that is whole. Throws Error(kCorrupt).
  Message take(const Message& message, Link& link);

 private:
  Lacking begin(const ParcelManifest& manifest);
  void add(const Scrap& scrap);
  void count(const Message& scrap);

  ScrapStore& store_;
  const std::string owner_;
  std::string names_;
  std::map<std::string, Message, std::less<>> scraps_;  // by name, and null until it has come
  size_t lacking_ = 0;
  size_t bytes_ = 0;
};

}  // namespace tidemark

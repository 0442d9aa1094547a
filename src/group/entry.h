// What a group's log holds: batches of commits, and who the members are.
#pragma once

#include <memory>
#include <optional>

#include "group/config.h"
#include "page/ref.h"

namespace tidemark::group {

using Term = uint64_t;
using Index = uint64_t;  // of an entry in the log

// Of an entry. A log that ends at or after a committed entry's place has that entry.
struct Place {
  Term term = 0;
  Index index = 0;

  static auto fields(auto& v) { return std::tie(v.term, v.index); }
  auto operator<=>(const Place&) const = default;
};

// Of an entry and all before it. A term can have two primaries, as when a machine is resumed with its memory,
// and only this tells their entries apart. 0 if the entry was made or stored by release 0.4.0 or earlier.
using Chain = uint64_t;

// Names one entry.
struct EntryId {
  Place place;
  Chain chain = 0;

  static auto fields(auto& v) { return std::tie(v.place, v.chain); }
};

struct Entry {
  Term term = 0;
  Version version = 0;  // of a store that has applied it
  std::string record;   // for Store::apply_record, or empty; one with no commits skips to `version`
  uint64_t epoch = 0;   // of the versions that it makes; random for each term
  std::optional<Config> config;
  // Set as it is put in a log, by the loop, which alone reads it until then. It is sent and saved behind the
  // fields, where earlier releases do not look.
  mutable Chain chain = 0;

  static auto fields(auto& v) { return std::tie(v.term, v.version, v.record, v.epoch, v.config); }
};

using EntryPtr = std::shared_ptr<const Entry>;

inline std::vector<Chain> chains_of(const std::vector<EntryPtr>& entries) {
  std::vector<Chain> chains;
  chains.reserve(entries.size());
  for (const EntryPtr& entry : entries) chains.push_back(entry->chain);
  return chains;
}

inline void set_chains(const std::vector<EntryPtr>& entries, const std::vector<Chain>& chains) {
  for (size_t at = 0; at < entries.size() && at < chains.size(); ++at) entries[at]->chain = chains[at];
}

// Stands for a log's committed entries up to `index`, which only the store still has.
struct Base {
  Index index = 0;
  Term term = 0;
  Version version = 0;
  Config config;
  Chain chain = 0;  // sent and saved apart, as an entry's

  static auto fields(auto& v) { return std::tie(v.index, v.term, v.version, v.config); }
};

}  // namespace tidemark::group

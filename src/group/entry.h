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

struct Entry {
  Term term = 0;
  Version version = 0;  // of a store that has applied it
  std::string record;   // for Store::apply_record, or empty; one with no commits skips to `version`
  uint64_t epoch = 0;   // of the versions that it makes; random for each term
  std::optional<Config> config;

  static auto fields(auto& v) { return std::tie(v.term, v.version, v.record, v.epoch, v.config); }
};

using EntryPtr = std::shared_ptr<const Entry>;

// Stands for a log's committed entries up to `index`, which only the store still has.
struct Base {
  Index index = 0;
  Term term = 0;
  Version version = 0;
  Config config;

  static auto fields(auto& v) { return std::tie(v.index, v.term, v.version, v.config); }
};

}  // namespace tidemark::group

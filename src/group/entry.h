// What a group's log holds: batches of commits, and who the members are.
#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "page/ref.h"

namespace tidemark::group {

using Term = uint64_t;
using Index = uint64_t;  // of an entry in the log
// Random. A member that may have forgotten a promise takes a new one.
using MemberId = uint64_t;

constexpr size_t kMostMembers = 7;

// Of an entry. A log that ends at or after a committed entry's place has that entry.
struct Place {
  Term term = 0;
  Index index = 0;

  auto operator<=>(const Place&) const = default;
};

struct Contact {
  MemberId id = 0;
  std::string name;
  std::string fleet_address;
  std::string client_address;
  std::string http_address;

  static auto fields(auto& v) {
    return std::tie(v.id, v.name, v.fleet_address, v.client_address, v.http_address);
  }
  bool operator==(const Contact&) const = default;
};

// Its members count from the moment that it is in a log, committed or not.
struct Config {
  std::vector<Contact> members;
  std::vector<MemberId> removed;     // which may not join again
  std::vector<std::string> revoked;  // names of tokens

  static auto fields(auto& v) { return std::tie(v.members, v.removed, v.revoked); }
  [[nodiscard]] bool has(MemberId id) const { return std::ranges::count(members, id, &Contact::id) != 0; }
  [[nodiscard]] bool only(MemberId id) const { return members.size() == 1 && has(id); }

  // The highest value that a majority has reached.
  template <class Of>
  [[nodiscard]] auto majority_has(const Of& value_of) const {
    std::vector<decltype(value_of(MemberId()))> values;
    values.reserve(members.size());
    for (const Contact& member : members) values.push_back(value_of(member.id));
    std::ranges::sort(values, std::greater());
    return values.at(values.size() / 2);
  }
};

struct Entry {
  Term term = 0;
  Version version = 0;  // of a store that has applied it
  std::string record;   // for Store::apply_record, or empty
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

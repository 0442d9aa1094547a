// Who a group's members are, and which processes speak for them.
#pragma once

#include <string>
#include <tuple>
#include <vector>

#include "base/bytes.h"
#include "page/ref.h"
#include "status/group_status.h"

namespace tidemark::group {

// Of a directory, and of its seat. Random, and drawn again whenever the directory loses its log.
using MemberId = uint64_t;
// Drawn at each start and never saved, so that no clone or snapshot of a disk has it. Never 0.
using RunId = uint64_t;

constexpr size_t kMostMembers = 7;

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

// How much a process has of what its seat has promised.
enum class Memory : uint8_t {
  kNone,     // it has no log
  kPartial,  // it began with a refill or was passed over, and has not been confirmed since
  kWhole,    // as far as it can tell
};

// One run of a member, as it describes itself.
struct Process : Contact {
  RunId run = 0;
  Memory memory = Memory::kNone;

  static auto fields(auto& v) { return std::tuple_cat(Contact::fields(v), std::tie(v.run, v.memory)); }
};

struct Member : Contact {
  Seat seat = Seat::kConfirmed;
  RunId run = 0;  // for which it is confirmed, or is about to be
  // Since it was last confirmed, commits may have been made that neither it nor a majority has.
  bool passed_over = false;

  static auto fields(auto& v) {
    return std::tuple_cat(Contact::fields(v), std::tie(v.seat, v.run, v.passed_over));
  }
};

// An operator's `forget follower`, for a member that takes over with a list from before that edition.
struct Forgetting {
  uint64_t follower = 0;
  uint64_t edition = 0;
};

// It counts from the moment that it is in a log, committed or not.
struct Config {
  std::vector<Member> members;
  // Those that may not join again. More is kept here, where release 0.5.0 keeps it: a checksum of
  // each address that a seat has left, and one of each name that has a restore id, followed by that id.
  // So is each Forgetting, behind a constant.
  std::vector<MemberId> removed;
  std::vector<std::string> revoked;  // names of tokens
  // The last version before the latest election. Commits that the voters do not know of may have had later
  // ones, so the next commit skips them. 0 until the second term.
  Version unsure_at = 0;

  void encode(std::string& out) const;
  // Throws Error(kCorrupt).
  static Config decode(ByteReader& in);

  // Null if it has no such seat.
  [[nodiscard]] const Member* find(MemberId id) const;
  // The seat with that one's name, or else its address, or null.
  [[nodiscard]] const Member* namesake(const Contact& other) const;
  // The name that it asks for, unless it has a seat and another has that name: then its seat's.
  [[nodiscard]] std::string name_for(MemberId id, const std::string& asked) const;
  [[nodiscard]] bool has(MemberId id) const { return find(id) != nullptr; }
  // Whether every other seat is passed over.
  [[nodiscard]] bool is_last_keeper(MemberId id) const;
  [[nodiscard]] bool is_pair() const { return members.size() == 2; }
  [[nodiscard]] bool has_removed(MemberId id) const;
  // Whether a seat has that address, or has had it.
  [[nodiscard]] bool has_known(const std::string& address) const;
  // After a change that may have taken addresses away.
  void remember_addresses_of(const Config& earlier);
  // The highest that a member of that name is known to have had, or 0.
  [[nodiscard]] uint64_t restore_id_of(const std::string& name) const;
  void note_restore_id(const std::string& name, uint64_t id);
  [[nodiscard]] std::vector<Forgetting> forgettings() const;
  // It replaces those up to the edition that every seat is known to have.
  void note_forgetting(Forgetting forgetting, uint64_t edition_everywhere);
  // Whether it has that seat, and that is not away.
  [[nodiscard]] bool is_present(MemberId id) const;
  [[nodiscard]] size_t count(Seat seat) const;
  [[nodiscard]] size_t present() const { return members.size() - count(Seat::kAway); }
  [[nodiscard]] bool is_majority(size_t seats) const { return 2 * seats > members.size(); }
};

}  // namespace tidemark::group

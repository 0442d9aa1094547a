// Who a client is, and what it may do.
#pragma once

#include "store/commit.h"
#include "transfer/slice_ranges.h"

namespace tidemark::server {

// The user of the two password files, and of a node without passwords.
constexpr Bytes kDefaultUser = "default";

enum class Right : uint8_t { kRead = 1, kWrite = 2, kEraseRanges = 4, kOperate = 8 };

template <std::same_as<Right>... Each>
constexpr uint8_t rights_of(Each... each) {
  return (0 | ... | std::to_underlying(each));
}

constexpr uint8_t kAllRights = rights_of(Right::kRead, Right::kWrite, Right::kEraseRanges, Right::kOperate);

struct User {
  std::string name;
  uint8_t rights = 0;
  SliceRanges readable;
  SliceRanges writable;
  bool has_read_password = false;  // and so is refused with kReadOnly
  // A guest's `readable` before its token's slice narrowed that. A pattern must not pass for whole without
  // the rest.
  std::optional<SliceRanges> readable_but_for_slice{};

  // The default user, with all keys.
  static User with_full_password();
  static User with_read_password();

  [[nodiscard]] bool has(Right right) const { return (rights & rights_of(right)) != 0; }
  [[nodiscard]] bool may_read(Bytes key) const { return has(Right::kRead) && readable.contains(key); }
  // The followers' names, tokens, slices and links are no business of one application among several.
  [[nodiscard]] bool sees_fleet() const {
    return has(Right::kOperate) || (has(Right::kRead) && readable.covers(KeyRange{}));
  }
  // The two passwords are one user's, but a reader must not end a writer's pins. No name has a space.
  [[nodiscard]] std::string pin_owner() const { return has_read_password ? name + " reader" : name; }
  // Each throws Error(kNoPerm).
  void require(Right right) const;
  void require_readable(Bytes key) const;
  void require_readable(const KeyRange& range) const;
  void require_sight_of_fleet() const;
  // Takes a part of Commit::encoded().
  void require_operations(Bytes operations) const;

  bool operator==(const User&) const = default;
};

struct Account {
  User user;
  std::vector<Digest> passwords;  // their SHA-256
};

// One whose bounds leave room for no key is how a client makes a commit that changes nothing.
inline bool erases_a_range(const Operation& operation) {
  return operation.kind == Operation::Kind::kEraseRange &&
         (operation.value.empty() || operation.key < operation.value);
}

}  // namespace tidemark::server

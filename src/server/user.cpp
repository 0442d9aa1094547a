#include "server/user.h"

#include <ranges>

#include "base/printable.h"

namespace tidemark::server {
namespace {

using Kind = Operation::Kind;

User default_user(uint8_t rights) {
  const SliceRanges all({KeyRange{}});
  return {std::string(kDefaultUser), rights, all, all, rights != kAllRights};
}

Bytes describe(Right right) {
  switch (right) {
    case Right::kRead:
      return "read, which takes +@read";
    case Right::kWrite:
      return "write, which takes +@write";
    case Right::kEraseRanges:
      return "delete ranges, which takes +delrange";
    case Right::kOperate:
      break;
  }
  return "operate, which takes +@admin and ~*";
}

[[noreturn]] void refuse(const User& user, Bytes verb, Bytes what, const SliceRanges& allowed) {
  constexpr size_t kListed = 4;
  std::vector<std::string> list;
  for (const auto& [low, high] : allowed.ranges() | std::views::take(kListed))
    list.push_back(fmt::format("from {} up to {}", printable_start(low), printable_start(high)));
  if (allowed.ranges().size() > kListed) list.emplace_back("and more");
  if (list.empty()) list.emplace_back("no key");
  fail(Code::kNoPerm, "user {} has no permissions to {} {}; it may {} {}", user.name, verb, what, verb,
       fmt::join(list, ", "));
}

}  // namespace

User User::with_full_password() { return default_user(kAllRights); }
User User::with_read_password() { return default_user(rights_of(Right::kRead)); }

void User::require(Right right) const {
  if (has(right)) return;
  if (has_read_password)
    fail(Code::kReadOnly, "this needs the full password, and the client gave the read-only one");
  fail(Code::kNoPerm, "user {} has no permissions to {} in the users file", name, describe(right));
}

void User::require_readable(Bytes key) const {
  require(Right::kRead);
  if (!readable.contains(key)) refuse(*this, "read", "key " + printable_start(key), readable);
}

void User::require_readable(const KeyRange& range) const {
  require(Right::kRead);
  if (!readable.covers(range)) refuse(*this, "read", "all of that range", readable);
}

void User::require_sight_of_fleet() const {
  if (sees_fleet()) return;
  fail(Code::kNoPerm, "user {} has no permissions to see the fleet, which takes ~* with +@read or +@admin",
       name);
}

void User::require_operations(Bytes operations) const {
  if (rights == kAllRights) return;  // only a user with all keys can operate
  for (ByteReader reader(operations); !reader.done();) {
    const Operation operation = read_operation(reader);
    const auto& [kind, key, value] = operation;
    const bool condition =
        kind == Kind::kRequire || kind == Kind::kRequireAbsent || kind == Kind::kRequireUnwritten;
    if (condition || kind == Kind::kAdd) require_readable(key);
    if (condition) continue;
    require(Right::kWrite);
    if (kind != Kind::kEraseRange) {
      if (!writable.contains(key)) refuse(*this, "write", "key " + printable_start(key), writable);
    } else if (erases_a_range(operation)) {
      require(Right::kEraseRanges);
      if (!writable.covers(operation.range())) refuse(*this, "write", "all of that range", writable);
    }
  }
}

}  // namespace tidemark::server

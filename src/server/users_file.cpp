#include "server/users_file.h"

#include <boost/algorithm/hex.hpp>
#include <boost/tokenizer.hpp>
#include <ranges>
#include <set>

#include "server/key_pattern.h"
#include "server/passwords.h"
#include "server/resp_arguments.h"
#include "text/encodings.h"

namespace tidemark::server {
namespace {

std::optional<uint8_t> rights_named(Bytes name) {
  using enum Right;
  static constexpr auto kNames = std::to_array<std::pair<Bytes, uint8_t>>({
      {"@ALL", kAllRights},
      {"@READ", rights_of(kRead)},
      {"@WRITE", rights_of(kWrite)},
      {"DELRANGE", rights_of(kEraseRanges)},
      {"@ADMIN", rights_of(kOperate)},
      {"@DANGEROUS", rights_of(kEraseRanges, kOperate)},
  });
  for (const auto& [known, rights] : kNames) {
    if (is_word(name, known)) return rights;
  }
  return std::nullopt;
}

// Redis writes these, or a Redis user needs them for what every user has here.
bool changes_nothing(Bytes rule) {
  static constexpr auto kRules =
      std::to_array<Bytes>({"+@CONNECTION", "+@TRANSACTION", "+PING", "+INFO", "&*", "ALLCHANNELS",
                            "RESETCHANNELS", "SANITIZE-PAYLOAD"});
  return std::ranges::any_of(kRules, [&](Bytes known) { return is_word(rule, known); });
}

SliceRanges joined(const std::vector<KeyRange>& ranges) try {
  return SliceRanges(ranges);
} catch (const Error&) {
  fail(Code::kInvalid, "a user can read, and write, at most {} separate prefixes or keys", kMaxSliceRanges);
}

// No error repeats a rule, since it may be a password that lacks its sign.
class AccountBuilder {
 public:
  void apply(Bytes rule) {
    if (is_word(rule, "ALLKEYS")) rule = "~*";
    if (is_word(rule, "ALLCOMMANDS")) rule = "+@all";
    if (is_word(rule, "NOCOMMANDS")) rule = "-@all";
    const Bytes rest = rule.substr(1);
    const std::optional<uint8_t> rights = rights_named(rest);
    if (is_word(rule, "ON") || is_word(rule, "OFF")) {
      on_ = is_word(rule, "ON");
    } else if (is_word(rule, "NOPASS")) {
      account_.passwords.clear();
    } else if (rule[0] == '>' && !rest.empty()) {
      account_.passwords.push_back(hash_password(rest));
    } else if (rule[0] == '#') {
      add_hash(rest);
    } else if (rule[0] == '~' || rule[0] == '%') {
      add_keys(rule);
    } else if (rights && rule[0] == '+') {
      account_.user.rights |= *rights;
      asks_to_operate_ |= *rights == rights_of(Right::kOperate);
    } else if (rights && rule[0] == '-') {
      account_.user.rights &= ~*rights;
    } else if (!changes_nothing(rule)) {
      fail(Code::kInvalid,
           "the rules are on, off, >password, #sha256, ~prefix*, %R~prefix*, %W~prefix*, and + or - before "
           "@read, @write, delrange, @admin, @dangerous or @all");
    }
  }

  Account finish(Bytes name) && {
    User& user = account_.user;
    user.name = name;
    user.readable = joined(readable_);
    user.writable = joined(writable_);
    // A backup or a token holds every key.
    if (user.has(Right::kOperate) && !(user.readable.covers({}) && user.writable.covers({}))) {
      if (asks_to_operate_) fail(Code::kInvalid, "+@admin reaches every key, so it needs ~*");
      user.rights &= ~rights_of(Right::kOperate);
    }
    if (on_ && account_.passwords.empty()) fail(Code::kInvalid, "a user that is on needs a password");
    if (!on_) account_.passwords.clear();
    return std::move(account_);
  }

 private:
  void add_hash(Bytes hex) {
    Digest hash{};
    if (hex.size() != 2 * hash.size() || hex.find_first_not_of("0123456789abcdefABCDEF") != Bytes::npos)
      fail(Code::kInvalid,
           "# takes a password's SHA-256 as 64 hex digits; a comment needs a line of its own");
    boost::algorithm::unhex(hex.begin(), hex.end(), hash.begin());
    account_.passwords.push_back(hash);
  }

  void add_keys(Bytes rule) {
    const Bytes access = rule.substr(0, rule.find('~'));
    const bool both = access.empty() || is_word(access, "%RW");
    const bool reads = both || is_word(access, "%R");
    const bool writes = both || is_word(access, "%W");
    if (access == rule || !(reads || writes)) fail(Code::kInvalid, "write %R~, %W~ or %RW~ before the keys");
    const KeyPattern pattern(rule.substr(access.size() + 1));
    if (!pattern.matches_whole_range())
      fail(Code::kInvalid, "keys are given as ~prefix* or ~key, with a backslash before any other *, ? or [");
    if (reads) readable_.push_back(pattern.range());
    if (writes) writable_.push_back(pattern.range());
  }

  Account account_;
  std::vector<KeyRange> readable_;
  std::vector<KeyRange> writable_;
  bool on_ = false;
  bool asks_to_operate_ = false;
};

bool is_name(Bytes name) {
  constexpr size_t kLongest = 128;
  // HTTP's Basic credentials end the name at a colon.
  return name.size() <= kLongest && name.find_first_of(">#~+") != 0 &&
         std::ranges::all_of(name, [](char c) { return c > ' ' && c <= '~' && c != ':'; });
}

Account parse_user(const std::vector<std::string>& words) {
  if (words.size() < 2 || words[0] != "user")
    fail(Code::kInvalid, "write: user NAME on >password ~prefix* +@read");
  if (!is_name(words[1]))
    fail(Code::kInvalid, "after 'user' comes a name of up to 128 ASCII characters, with no colon");
  AccountBuilder builder;
  for (size_t i = 2; i < words.size(); ++i) {
    try {
      builder.apply(words[i]);
    } catch (const Error& error) {
      fail(Code::kInvalid, "word {}: {}", i + 1, error.what());
    }
  }
  return std::move(builder).finish(words[1]);
}

}  // namespace

std::vector<Account> parse_users_file(Bytes text) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  std::vector<Account> accounts;
  std::set<std::string> names;
  size_t number = 0;
  for (const auto bytes : std::views::split(text, '\n')) {
    ++number;
    const std::string line(bytes.begin(), bytes.end());
    const boost::tokenizer tokens(line, boost::char_separator<char>(" \t\r"));
    const std::vector<std::string> words(tokens.begin(), tokens.end());
    if (words.empty() || words[0].starts_with('#')) continue;
    try {
      accounts.push_back(parse_user(words));
      if (!names.insert(words[1]).second) fail(Code::kInvalid, "user {} has another line", words[1]);
    } catch (const Error& error) {
      fail(Code::kInvalid, "the users file, line {}: {}", number, error.what());
    }
  }
  if (accounts.empty()) fail(Code::kInvalid, "the users file has no user");
  return accounts;
}

}  // namespace tidemark::server

#include "server/resp/resp_writes.h"

#include "base/printable.h"
#include "resp/writer.h"
#include "server/numbers.h"
#include "server/operation_syntax.h"

namespace tidemark::server {
namespace {

constexpr Bytes kUsage =
    "write COMMIT [ID token SINCE version] and then any of PUT key value, DEL key, DELRANGE start end, ADD "
    "key amount, IF key value, IFABSENT key and IFUNWRITTEN key version";

WriteReply add_operations(Commit& commit, Arguments words) {
  if (words.size() >= 2 && is_word(words[0], "ID")) {
    if (commit.id()) {
      fail(Code::kInvalid,
           "a transaction is one commit, so it takes one ID; pipeline commits without MULTI to give each its "
           "own");
    }
    if (words.size() < 4 || !is_word(words[2], "SINCE")) {
      fail(
          Code::kInvalid,
          "ID needs SINCE, or a late resend could apply twice; write COMMIT ID token SINCE version, with the "
          "version of any earlier reply, such as VERSION's, and keep both in each resend");
    }
    commit.set_id(words[1]);
    commit.set_since(require_number(words[3], "SINCE"));
    words = words.subspan(4);
  }
  if (words.empty()) fail(Code::kInvalid, "the commit has no operation; {}", kUsage);
  WriteReply reply{WriteReply::Kind::kVersion};
  while (!words.empty()) {
    const OperationSyntax* syntax = find_operation(words[0]);
    if (syntax == nullptr) fail(Code::kInvalid, "unknown operation {}; {}", shown(words[0]), kUsage);
    if (words.size() <= syntax->operands())
      fail(Code::kInvalid, "{} lacks an argument; {}", syntax->word, kUsage);
    commit.add({syntax->kind, words[1], syntax->operands() == 2 ? words[2] : Bytes()});
    if (syntax->kind == Operation::Kind::kErase) ++reply.erases;
    words = words.subspan(1 + syntax->operands());
  }
  return reply;
}

}  // namespace

WriteReply add_write(Commit& commit, Arguments request, const User& user) {
  const Arguments words = request.subspan(1);
  if (is_word(request[0], "COMMIT")) return add_operations(commit, words);
  if (is_word(request[0], "DEL") || is_word(request[0], "UNLINK")) {
    for (const Bytes key : words) {
      commit.erase(key);
      if (!user.writable.contains(key) || user.may_read(key)) continue;
      fail(Code::kNoPerm,
           "user {} has no permissions to read key {}, and the reply would tell whether it was there; send "
           "COMMIT DEL key",
           user.name, printable_start(key));
    }
    return {WriteReply::Kind::kErasedCount, static_cast<uint32_t>(words.size())};
  }
  const bool sets_all = is_word(request[0], "MSET");
  if (words.size() % 2 != 0 && (sets_all || is_word(request[0], "MSETNX")))
    fail(Code::kInvalid, "wrong number of arguments for '{}' command; give a value for each key",
         sets_all ? "mset" : "msetnx");
  if (!sets_all && !(is_word(request[0], "SET") && words.size() == 2))
    return add_computed_write(commit, request, user);
  for (size_t i = 0; i < words.size(); i += 2) commit.put(words[i], words[i + 1]);
  return {WriteReply::Kind::kOk};
}

void put_write_reply(std::string& out, WriteReply reply, Version version, Bytes& erased) {
  const Bytes own = erased.substr(0, reply.erases);
  erased.remove_prefix(own.size());
  if (reply.kind == WriteReply::Kind::kOk) return resp::put_status(out, "OK");
  resp::put_integer(out, reply.kind == WriteReply::Kind::kVersion
                             ? version
                             : static_cast<uint64_t>(std::ranges::count(own, '1')));
}

}  // namespace tidemark::server

// The requests for keys, as one transaction of a user who has only the keys under "a".
#include "fuzz/targets/target.h"
#include "resp/reply_parser.h"
#include "resp/request_parser.h"
#include "server/resp/resp_transaction.h"
#include "server/users_file.h"
#include "support/sim_environment.h"

namespace tidemark::fuzz {
namespace {

using server::Transaction;

constexpr Bytes kSecret = "of another user";
constexpr size_t kAny = SIZE_MAX;

// A connection checks the number of arguments before a transaction gets the request.
struct Command {
  Bytes name;
  size_t least;
  size_t most;
  bool writes = false;
};
constexpr auto kCommands = std::to_array<Command>({{"READ", 1, kAny},
                                                   {"RANGE", 2, 5},
                                                   {"GET", 1, 1},
                                                   {"MGET", 1, kAny},
                                                   {"EXISTS", 1, kAny},
                                                   {"STRLEN", 1, 1},
                                                   {"GETRANGE", 3, 3},
                                                   {"TYPE", 1, 1},
                                                   {"TTL", 1, 1},
                                                   {"SCAN", 1, kAny},
                                                   {"KEYS", 1, 1},
                                                   {"LASTREAD", 0, 0},
                                                   {"COMMIT", 1, kAny, true},
                                                   {"SET", 2, kAny, true},
                                                   {"MSET", 2, kAny, true},
                                                   {"DEL", 1, kAny, true},
                                                   {"INCR", 1, 1, true},
                                                   {"DECRBY", 2, 2, true},
                                                   {"SETNX", 2, 2, true},
                                                   {"MSETNX", 2, kAny, true},
                                                   {"GETSET", 2, 2, true},
                                                   {"GETDEL", 1, 1, true},
                                                   {"APPEND", 2, 2, true}});

void queue_requests(Transaction& transaction, Bytes input) {
  constexpr resp::RequestLimits kLimits{.max_bytes = 1 << 16, .max_arguments = 100};
  resp::RequestParser parser;
  for (size_t size = 0; !input.empty() && (size = parser.parse(input, kLimits)) > 0; parser.release()) {
    input.remove_prefix(size);
    const server::Arguments request = parser.arguments();
    for (const Command& each : kCommands) {
      if (request.size() > each.least && request.size() - 1 <= each.most &&
          server::is_word(request[0], each.name))
        each.writes ? transaction.queue_write(request) : transaction.queue_read(request);
    }
  }
}

server::SessionPtr session() {
  const server::User user = server::parse_users_file("user a on >b ~a* +@read +@write +delrange").at(0).user;
  return std::make_shared<const server::Session>(
      std::make_shared<const server::User>(user), resp::Protocol::kResp2,
      std::make_shared<server::Budget>(1 << 20), std::make_shared<server::ScanCursors>(0));
}

// It gets one reply, neither sees nor changes other keys, and leaves a log that replays to the same tree.
void transact(Bytes input) {
  const auto transaction = std::make_shared<Transaction>(Transaction::Form::kMulti, session());
  queue_requests(*transaction, "COMMIT DEL a0\n");  // so that the store's writer runs it
  queue_requests(*transaction, input);

  SimEnvironment world;
  const StoreOptions options{.cache_bytes = 256 << 10, .log_segment_bytes = 16 << 10};
  create_store(world, "/db", {512}, {.version = 1});
  std::optional<Store> store(std::in_place, world, "/db", options);
  Commit first;
  for (int number = 1; number < 40; ++number) first.put(fmt::format("a{}", number), std::to_string(number));
  first.put("al", std::string(Geometry::kLargestPage, 'l'));
  for (const Bytes key : {"`", "b"}) first.put(key, kSecret);
  const CommitResult result = store->commit(std::array{first, transaction->take_commit()}).at(1);
  if (result.error) throw Error(*result.error);

  std::string reply;
  transaction->answer(result, reply);
  resp::Reply parsed;
  TIDEMARK_CHECK(resp::ReplyParser().parse(reply, parsed) == reply.size());
  TIDEMARK_CHECK(input.contains(kSecret) || !reply.contains(kSecret));
  const Digest root = store->sync()->root_hash();
  store.emplace(world, "/db", options);
  TIDEMARK_CHECK(store->current()->root_hash() == root);
  TIDEMARK_CHECK(store->current()->get("`") == kSecret && store->current()->get("b") == kSecret);
}

Samples transactions() {
  return {
      "SET a1 v NX GET\nINCR a2\nDECRBY a3 -9223372036854775807\n",
      "SETNX ax 1\nMSETNX ay 1 az 2\nGETSET a4 w\n",
      "APPEND al more\nGETRANGE al -9 -2\nSTRLEN al\n",
      "GETDEL a5\nMGET a5 a6\nEXISTS a5\nTYPE a1\nTTL a1\nGET a7\n",
      "MSET aa 1\nSCAN 0 MATCH a[1-3]* COUNT 3\nDEL a12\nSCAN 1 TYPE string\nKEYS *\nLASTREAD\n",
      "COMMIT IF a1 1 IFABSENT ab IFUNWRITTEN a2 2 ADD a3 -4 DELRANGE a2 a3\nREAD a1\n",
      "RANGE a b LIMIT 5 REV\n",
      "COMMIT ID first SINCE 1 ADD a3 7 PUT ab c DEL a9\n",
  };
}

}  // namespace

Targets transaction_targets() { return {{"transaction", {transactions, transact}}}; }

}  // namespace tidemark::fuzz

// Redis's writes that depend on what they read. The store's writer runs them, so none needs a second try.
#include "server/resp/resp_writes.h"
#include "store/decision.h"

namespace tidemark::server {
namespace {

using Kind = Operation::Kind;

struct SetOptions {
  bool if_absent = false;
  bool if_there = false;
  bool get = false;
};

SetOptions parse_set(Arguments words) {
  SetOptions options;
  for (const Bytes word : words.subspan(2)) {
    if (is_word(word, "NX") && !options.if_there) {
      options.if_absent = true;
    } else if (is_word(word, "XX") && !options.if_absent) {
      options.if_there = true;
    } else if (is_word(word, "GET")) {
      options.get = true;
    } else if (is_word(word, "EX") || is_word(word, "PX") || is_word(word, "EXAT") || is_word(word, "PXAT")) {
      fail(Code::kInvalid, "keys do not expire; write SET key value [NX|XX] [GET]");
    } else if (!is_word(word, "KEEPTTL")) {
      throw RequestError::syntax();
    }
  }
  return options;
}

bool has(const Decision& decision, Bytes key) { return decision.value_size(key, Access::kKeep).has_value(); }

void set(Decision& decision, const Answering& to, Arguments words) {
  const SetOptions options = parse_set(words);
  const bool sets = !(has(decision, words[0]) ? options.if_absent : options.if_there);
  if (options.get) {
    to.put_value(words[0]);
  } else {
    sets ? resp::put_status(to.out, "OK") : to.put_nil();
  }
  if (sets) decision.put(words[0], words[1]);
}

void set_if_all_absent(Decision& decision, const Answering& to, Arguments words) {
  for (size_t i = 0; i < words.size(); i += 2) {
    if (has(decision, words[i])) return resp::put_integer(to.out, 0);
  }
  for (size_t i = 0; i < words.size(); i += 2) decision.put(words[i], words[i + 1]);
  resp::put_integer(to.out, 1);
}

void get_and_set(Decision& decision, const Answering& to, Arguments words) {
  to.put_value(words[0]);
  decision.put(words[0], words[1]);
}

void get_and_erase(Decision& decision, const Answering& to, Arguments words) {
  to.put_part(words[0], {}) ? decision.erase(words[0]) : to.put_nil();
}

void append(Decision& decision, const Answering& to, Arguments words) {
  const auto size = decision.append(words[0], words[1]);
  if (!size) throw RequestError("string exceeds maximum allowed size (16 MiB)");
  resp::put_integer(to.out, *size);
}

void add(Decision& decision, const Answering& to, Bytes key, int64_t amount) {
  const auto sum = decision.add(key, amount);
  if (sum) return resp::put_signed(to.out, *sum);
  if (sum.error() == Decision::NoSum::kOverflow) throw RequestError("increment or decrement would overflow");
  throw RequestError::not_an_integer();
}

int64_t amount_of(Arguments words) { return words.size() > 1 ? require_integer(words[1]) : 1; }

void increment(Decision& decision, const Answering& to, Arguments words) {
  add(decision, to, words[0], amount_of(words));
}

void decrement(Decision& decision, const Answering& to, Arguments words) {
  if (amount_of(words) == INT64_MIN) throw RequestError("decrement would overflow");
  add(decision, to, words[0], -amount_of(words));
}

struct ComputedWrite {
  Bytes name;
  void (*run)(Decision&, const Answering&, Arguments words);
  Kind kind;  // of what it may do to its keys; a kAdd also tells of their values
};

const ComputedWrite& find_write(Bytes name) {
  static constexpr auto kWrites = std::to_array<ComputedWrite>({
      {"INCR", increment, Kind::kAdd},
      {"INCRBY", increment, Kind::kAdd},
      {"DECR", decrement, Kind::kAdd},
      {"DECRBY", decrement, Kind::kAdd},
      {"SET", set, Kind::kPut},
      {"SETNX", set_if_all_absent, Kind::kPut},
      {"MSETNX", set_if_all_absent, Kind::kPut},
      {"APPEND", append, Kind::kAdd},
      {"GETSET", get_and_set, Kind::kPut},
      {"GETDEL", get_and_erase, Kind::kErase},
  });
  const auto* found =
      std::ranges::find_if(kWrites, [&](const auto& each) { return is_word(name, each.name); });
  TIDEMARK_CHECK(found != kWrites.end());
  return *found;
}

}  // namespace

bool write_gives_value(Arguments request) {
  if (!is_word(request[0], "SET")) return is_word(request[0], "GETSET") || is_word(request[0], "GETDEL");
  return std::ranges::any_of(request.subspan(3), [](Bytes word) { return is_word(word, "GET"); });
}

WriteReply add_computed_write(Commit& commit, Arguments request, const User& user) {
  const ComputedWrite& write = find_write(request[0]);
  const Arguments words = request.subspan(1);
  const SetOptions options = write.run == set ? parse_set(words) : SetOptions();
  const bool conditional = options.if_absent || options.if_there || write.run == set_if_all_absent;
  const bool gives_value = write_gives_value(request);
  if (gives_value) commit.require_absent(words[0]);
  for (size_t i = 0; i < (write.run == set_if_all_absent ? words.size() : 1); i += 2) {
    commit.add({write.kind, words[i], "0"});
    if (conditional) user.require_readable(words[i]);
  }
  return {gives_value ? WriteReply::Kind::kValue : WriteReply::Kind::kComputed};
}

void compute_write(Decision& decision, const Answering& to, Arguments request) {
  find_write(request[0]).run(decision, to, request.subspan(1));
}

}  // namespace tidemark::server

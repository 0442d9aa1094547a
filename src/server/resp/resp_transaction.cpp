#include "server/resp/resp_transaction.h"

#include "base/attempt.h"
#include "server/epochs.h"
#include "store/decision.h"

namespace tidemark::server {
namespace {

void or_request_error(std::string& out, const auto& answer) {
  const size_t start = out.size();
  try {
    answer();
  } catch (const RequestError& error) {
    out.resize(start);
    resp::put_error(out, code_name(error.code()), error.what());
  }
}

}  // namespace

void Watches::add(Bytes key, Version version) {
  constexpr size_t kBytesPerKey = 96;
  if (keys_.size() >= kMaxWatchedKeys && !keys_.contains(std::string(key)))
    fail(Code::kInvalid, "a connection may watch {} keys", kMaxWatchedKeys);
  claim_.require(bytes_ + kBytesPerKey + key.size());
  if (keys_.emplace(key, version).second) bytes_ += kBytesPerKey + key.size();
}

Transaction::Transaction(Form form, SessionPtr session, std::unique_ptr<Watches> watches)
    : form_(form), session_(std::move(session)), watches_(std::move(watches)), claim_(*session_->budget) {}

void Transaction::queue_write(Arguments request) {
  names_id_ |= request.size() > 1 && is_word(request[0], "COMMIT") && is_word(request[1], "ID");
  if (dropped()) return;
  const size_t first = commit_.encoded().size();
  WriteReply reply;
  std::string refusal;
  or_request_error(refusal, [&] { reply = add_write(commit_, request, *session_->user); });
  if (!refusal.empty()) return queue_reply(std::move(refusal));
  writes_end_ = queued_.size() + 1;
  counts_erased_ |= reply.kind == WriteReply::Kind::kErasedCount;
  if (reply.computed()) {
    gives_values_ |= reply.kind == WriteReply::Kind::kValue;
    for (const Bytes word : request.subspan(2)) computed_bytes_ += word.size();
    queue_request(request, true);
  } else {
    queued_.emplace_back(
        Write{reply, static_cast<uint32_t>(first), static_cast<uint32_t>(commit_.encoded().size() - first)});
    make_room(0);
  }
  check_from(first);
}

void Transaction::queue_read(Arguments request, Point least) {
  if (dropped()) return;
  const size_t first = commit_.encoded().size();
  reach_ = std::max(reach_, plan_read(commit_, request, *session_->user));
  asks_for_earlier_read_ |= reach_ == Reach::kNothing && is_word(request[0], "LASTREAD");
  gives_values_ = true;
  queue_request(request, false, least);
  check_from(first);
}

void Transaction::queue_request(Arguments request, bool writes, Point least) {
  reads_ = true;
  make_room(OwnedArguments::memory_for(request));
  queued_.emplace_back(Request{OwnedArguments(request), writes, least});
}

void Transaction::queue_reply(std::string reply) {
  if (dropped()) return;
  make_room(reply.size());
  expect_in_reply(reply.size());
  queued_.emplace_back(std::move(reply));
}

void Transaction::add_to_script(Arguments request, Bytes plain_read) {
  if (dropped()) return;
  claim_.require(memory() + OwnedArguments::memory_for(request));
  resp::put_request(script_, request);
  if (!plain_read.empty()) plain_read_ = plain_read;
  if (plain_read == "SCAN") places_of_scans_.push_back(queued_.size() - 1);
}

void Transaction::make_room(size_t bytes) {
  queued_bytes_ += sizeof(Queued) + bytes;
  if (queued_bytes_ > kMaxRequestBytes) {
    fail(Code::kInvalid, "the transaction is larger than the limit of {} MiB; split it",
         kMaxRequestBytes / kMiB);
  }
  claim_.require(memory());
}

void Transaction::check_from(size_t first) const {
  session_->user->require_operations(commit_.encoded().substr(first));
  if (writes_end_ > 0 && std::max(commit_.size(), is_procedure() ? queued_.size() : 0) > kMaxOperations) {
    fail(Code::kInvalid,
         "a transaction that writes may name {0} keys, and have {0} requests if it also reads or watches; "
         "split it",
         kMaxOperations);
  }
  if (counts_erased_ && commit_.id()) {
    fail(Code::kInvalid,
         "a transaction with an ID cannot hold DEL or UNLINK, since a resend could not be told their counts; "
         "send COMMIT DEL key");
  }
  if (!is_procedure()) return;
  if (reach_ == Reach::kOtherVersions) {
    fail(Code::kInvalid,
         "a transaction that writes or watches cannot hold AT or CHANGES; send those before MULTI");
  }
  if (commit_.id()) {
    fail(Code::kInvalid,
         "a transaction with an ID cannot read or watch, since a resend could not be told what it read; use "
         "COMMIT with IF, IFABSENT and ADD");
  }
}

void Transaction::spoil() {
  spoiled_ = true;
  drop_all();
}

void Transaction::starve(const Error& why) {
  starved_ = why;
  drop_all();
}

std::optional<Error> Transaction::starvation() const {
  return names_id_ ? starved_.transform(refusal_of_unread_commit) : starved_;
}

void Transaction::drop_all() {
  queued_.clear();
  queued_.shrink_to_fit();
  std::string().swap(script_);
  plain_read_ = {};
  queued_bytes_ = 0;
  watches_.reset();
  std::ignore = std::exchange(commit_, {});  // an assignment would keep its buffer
  claim_.set(0);
}

size_t Transaction::uncounted_bytes() const {
  return sizeof(Transaction) + std::min(memory(), kAllowanceBytes) + (gives_values_ ? kAllowanceBytes : 0) +
         (watches_ ? std::min(watches_->bytes(), kAllowanceBytes) : 0);
}

Commit Transaction::take_commit() {
  // Its time is known only afterwards, and until then a token must not queue hundreds more.
  if (session_->share && reads_ranges())
    session_->share->charge(paid_ahead_ = TokenShare::kScanDeposit, std::chrono::steady_clock::now());
  if (watches_) {
    for (const auto& [key, version] : watches_->keys()) commit_.require_absent(key);
  }
  claim_.set(queued_bytes_ + reply_.size());
  Commit commit = std::exchange(commit_, {});
  if (is_procedure()) commit.set_procedure(shared_from_this());
  return commit;
}

void Transaction::answer(const CommitResult& result, std::string& out) {
  if (watch_failed_) {
    last_read_ = earlier_read_;
    return resp::put_nil_array(out, session_->protocol);
  }
  if (is_procedure()) {
    if (out.empty() && reply_.size() > out.capacity()) return out.swap(reply_);
    out += reply_;
    return;
  }
  resp::put_array(out, queued_.size());
  Bytes erased = result.erased;
  for (const Queued& queued : queued_) {
    if (const auto* write = std::get_if<Write>(&queued)) {
      put_write_reply(out, write->reply, result.version, erased);
    } else {
      out += std::get<std::string>(queued);
    }
  }
}

void Transaction::answer(Node& node, const Snapshot& view, Reader& reader, std::string& out) {
  last_read_ = earlier_read_;
  resp::put_array(out, queued_.size());
  for (const Queued& queued : queued_) {
    if (const auto* request = std::get_if<Request>(&queued)) {
      const SnapshotPtr pinned = pinned_for(node, request->words.get());
      const Answering to{pinned ? *pinned : view, reader, *session_, last_read_, out};
      require_reached(to.from.label(), request->least);
      or_request_error(out, [&] { answer_read(to, request->words.get()); });
    } else {
      out += std::get<std::string>(queued);
    }
  }
}

void Transaction::answer_ahead(Node& node, const Snapshot& view, Reader& reader) {
  reply_.clear();
  answer(node, view, reader, reply_);
  std::ignore = std::exchange(commit_, {});  // the writer need not load the keys that were read
}

std::optional<Error> Transaction::run(Decision& decision) {
  if (!session_->share) return decide(decision);
  const Instant began = std::chrono::steady_clock::now();
  const auto decided = attempt([&] { return decide(decision); });
  const Instant now = std::chrono::steady_clock::now();
  session_->share->charge((now - began) / TokenShare::kTime - std::exchange(paid_ahead_, 0), now);
  if (!decided) throw Error(decided.error());
  return *decided;
}

std::optional<Error> Transaction::decide(Decision& decision) {
  const auto written = [&](const auto& watch) {
    return decision.written_after(watch.first, watch.second) != Written::kNo;
  };
  took_version_ = false;
  watch_failed_ = watches_ && std::ranges::any_of(watches_->keys(), written);
  if (watch_failed_ || only_reads_under_watch()) return std::nullopt;
  reply_.clear();
  last_read_ = earlier_read_;
  Answering to{decision, reader_.emplace(*session_->budget, ReadTier::kWriter, *session_->user), *session_,
               last_read_, reply_};
  if (form_ == Form::kMulti) resp::put_array(reply_, queued_.size());
  for (const Queued& queued : queued_) {
    to.between_writes = decision.takes_version() && &queued < queued_.data() + writes_end_;
    if (const auto* write = std::get_if<Write>(&queued)) {
      if (auto conflict = run(*write, decision)) return conflict;
    } else if (const auto* request = std::get_if<Request>(&queued)) {
      const Arguments words = request->words.get();
      require_reached(decision.label(), request->least);
      or_request_error(
          reply_, [&] { request->writes ? compute_write(decision, to, words) : answer_read(to, words); });
    } else {
      reply_ += std::get<std::string>(queued);
    }
  }
  took_version_ = decision.takes_version();
  return std::nullopt;
}

std::optional<Error> Transaction::run(const Write& write, Decision& decision) {
  const Bytes operations = decision.operations().substr(write.first, write.bytes);
  std::string erased;
  if (write.reply.kind == WriteReply::Kind::kErasedCount) {
    for (ByteReader reader(operations); !reader.done();) {
      const Bytes key = read_operation(reader).key;
      erased += decision.value_size(key, Access::kKeep) ? '1' : '0';
      decision.erase(key);
    }
  } else if (auto conflict = decision.run(operations)) {
    return conflict;
  }
  Bytes own = erased;
  put_write_reply(reply_, write.reply, decision.label().version, own);
  return std::nullopt;
}

}  // namespace tidemark::server

#include "server/resp/resp_connection.h"

#include "page/geometry.h"
#include "server/numbers.h"

namespace tidemark::server {
namespace {

constexpr resp::RequestLimits kLimits{kMaxRequestBytes, kMaxArguments, kMaxValueBytes};
constexpr resp::RequestLimits kLimitsBeforeLogin{kAllowanceBytes / 2, 16};

}  // namespace

RespConnection::RespConnection(Loop& loop, Stream stream)
    : Connection(loop, std::move(stream)),
      rights_(loop.context().passwords.without_password()),
      deferred_claim_(loop.context().budget),
      download_claim_(loop.context().budget) {}

size_t RespConnection::take_request(Bytes input) {
  if (deferred_.size() > kAllowanceBytes && wait_for_commits()) return 0;
  size_t size = 0;
  try {
    size = parse(input);
  } catch (const Error& error) {
    refuse(logged_in() ? error : Error(Code::kNoAuth, "send AUTH with the password first"),
           Count::kProtocolErrors);
    return input.size();
  }
  arrived_bytes_ = input.size();
  if (size > confirmed_bytes_) confirmation_.reset();
  const bool waits = !parser_.arguments().empty() && !handle(parser_.arguments());
  parser_.release();
  deferred_claim_.set(deferred_.capacity());
  if (waits) return 0;
  confirmed_bytes_ -= std::min(confirmed_bytes_, size);
  return size;
}

// Answers a request that is only too large at once, and skips it. Throws if the stream cannot be followed.
size_t RespConnection::parse(Bytes input) {
  try {
    return parser_.parse(input, logged_in() ? kLimits : kLimitsBeforeLogin);
  } catch (const Error& error) {
    if (!parser_.skipping() || !logged_in()) throw;
    reply_with_error(error);
    if (transaction_) transaction_->spoil();
    return parser_.parse(input, kLimits);
  }
}

bool RespConnection::handle(Arguments request) {
  using Kind = Command::Kind;
  const size_t reply_start = out().size();
  try {
    const Command& command = find_command(request);
    const bool queued = transaction_ && command.kind != Kind::kSession;
    const bool looks_at_node = command.run == &RespConnection::exec
                                   ? transaction_ && !transaction_->writes()
                                   : !queued && (command.kind == Kind::kRead || command.kind == Kind::kOther);
    if (looks_at_node && (wait_for_commits() || wait_for_confirmation(command))) return false;
    // PIN and INFO may show a later version, and no read after them may go back.
    if (command.kind == Kind::kOther) view_.reset();
    if (queued) {
      queue(command, request);
    } else {
      (this->*command.run)(request);
      if (awaits_password_check()) return false;
    }
  } catch (const Error& error) {
    out().resize(reply_start);
    reply_with_error(error);
    if (transaction_) transaction_->spoil();
  }
  counters().add(Count::kRequests);
  return true;
}

bool RespConnection::wait_for_confirmation(const Command& command) {
  const bool exec = command.run == &RespConnection::exec;
  const bool reads = command.kind == Command::Kind::kRead || exec || command.run == &RespConnection::pin ||
                     command.run == &RespConnection::wait_version;
  if (!told_of_lead_ || !reads) return false;
  if (!confirmation_) {
    confirmed_bytes_ = arrived_bytes_;
    context().node.confirm_lead(
        resume_with<void>([this](std::expected<void, Error> result) { confirmation_ = std::move(result); }));
    return true;
  }
  if (*confirmation_) return false;
  if (exec) transaction_.reset();
  throw Error(confirmation_->error());
}

void RespConnection::reply_with_error(const Error& error) {
  resp::put_error(out(), code_name(error.code()), error.what());
}

bool RespConnection::holds_resources() const {
  return download_ || upload_ || (transaction_ && transaction_->large());
}

void RespConnection::write(Arguments request) {
  Commit commit;
  const WriteReply reply = add_write(commit, request);
  submit(std::move(commit), reply, nullptr);
}

void RespConnection::submit(Commit commit, WriteReply reply, std::unique_ptr<Transaction> transaction) {
  const size_t reply_bytes = transaction ? transaction->uncounted_bytes() : 0;
  pending_.push_back({reply, std::move(transaction), deferred_.size()});
  Connection::commit(std::move(commit), reply_bytes);
}

void RespConnection::reply_to_commit(const CommitResult& result) {
  const PendingCommit finished = std::move(pending_.front());
  pending_.pop_front();
  if (result.error) {
    resp::put_error(output(), code_name(result.error->code()), result.error->what());
  } else if (finished.transaction) {
    finished.transaction->answer(result, output());
  } else {
    Bytes erased = result.erased;
    put_write_reply(output(), finished.reply, result.version, erased);
  }
  if (deferred_.empty()) return;
  const size_t end = pending_.empty() ? deferred_.size() : pending_.front().deferred_before;
  output().append(deferred_, finished.deferred_before, end - finished.deferred_before);
  if (pending_.empty()) std::string().swap(deferred_);
  deferred_claim_.set(deferred_.capacity());
}

const SnapshotPtr& RespConnection::view() {
  if (!view_) view_ = current_view();
  return view_;
}

void RespConnection::reply_from_pool(ReadTier tier, std::move_only_function<std::string(Reader&)> work) {
  run_on_pool<std::string>(tier, std::move(work), or_error<std::string>([this](std::string reply) {
                             append_output(std::move(reply));
                           }));
}

void RespConnection::read(Arguments request) {
  const SnapshotPtr pinned = pinned_for(context().node, request);
  read_at(pinned ? pinned : view(), request);
}

void RespConnection::read_at(const SnapshotPtr& snapshot, Arguments request) {
  const auto read = [&](Reader& reader) { answer_read(*snapshot, request, reader, protocol_, out()); };
  const auto tier = try_read_on_loop(std::ref(read));
  if (!tier) return;

  Claim claim(context().budget);
  std::string spare = take_spare_output();
  const size_t memory = OwnedArguments::memory_for(request) + spare.capacity();
  // That is the most that a request within the allowance can take, and it must not be refused.
  memory <= 4 * kAllowanceBytes ? claim.set(memory) : claim.require(memory);
  reply_from_pool(*tier, [snapshot, owned = OwnedArguments(request), claim = std::move(claim),
                          spare = std::move(spare), protocol = protocol_](Reader& reader) mutable {
    std::string reply = std::exchange(spare, {});
    answer_read(*snapshot, owned.get(), reader, protocol, reply);
    return reply;
  });
}

void RespConnection::pin(Arguments request) { put_label(out(), current_view(pin_ttl(request))->label()); }

void RespConnection::wait_version(Arguments request) {
  const Version version = require_number(request[1], "the version");
  wait_for_version(version, require_milliseconds(request[2], "timeout_ms"),
                   or_error<Label>([this](const Label& label) { put_label(out(), label); }));
}

void RespConnection::multi(Arguments /*request*/) {
  if (transaction_) fail(Code::kInvalid, "MULTI calls cannot be nested");
  transaction_ = std::make_unique<Transaction>(context().budget);
  resp::put_status(out(), "OK");
}

void RespConnection::queue(const Command& command, Arguments request) {
  if (command.kind == Command::Kind::kWrite) {
    transaction_->queue_write(request);
  } else if (command.kind == Command::Kind::kRead) {
    transaction_->queue_read(request);
  } else if (command.kind == Command::Kind::kConstant) {
    const size_t reply_start = out().size();
    (this->*command.run)(request);
    transaction_->queue_reply(out().substr(reply_start));
    out().resize(reply_start);
  } else {
    fail(Code::kInvalid, "{} cannot be part of a transaction; send it before MULTI", command.name);
  }
  resp::put_status(out(), "QUEUED");
}

void RespConnection::exec(Arguments /*request*/) {
  if (!transaction_) fail(Code::kInvalid, "EXEC without MULTI");
  std::unique_ptr<Transaction> transaction = std::move(transaction_);
  if (transaction->spoiled()) {
    resp::put_error(out(), "EXECABORT", "Transaction discarded because of previous errors.");
    return;
  }
  if (transaction->writes()) {
    Commit commit = transaction->take_commit();
    submit(std::move(commit), {}, std::move(transaction));
    return;
  }
  Node& node = context().node;
  const auto tier =
      try_read_on_loop([&](Reader& reader) { transaction->answer(node, *view(), reader, protocol_, out()); });
  if (!tier) return;
  reply_from_pool(*tier, [&node, view = view(), transaction = std::move(transaction),
                          protocol = protocol_](Reader& reader) {
    std::string reply;
    transaction->answer(node, *view, reader, protocol, reply);
    return reply;
  });
}

void RespConnection::discard(Arguments /*request*/) {
  if (!transaction_) fail(Code::kInvalid, "DISCARD without MULTI");
  transaction_.reset();
  resp::put_status(out(), "OK");
}

}  // namespace tidemark::server

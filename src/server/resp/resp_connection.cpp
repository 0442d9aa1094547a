#include "server/resp/resp_connection.h"

#include <boost/algorithm/string/predicate.hpp>

#include "page/geometry.h"
#include "server/epochs.h"
#include "server/numbers.h"
#include "status/node_status.h"

namespace tidemark::server {
namespace {

constexpr resp::RequestLimits kLimits{kMaxRequestBytes, kMaxArguments, kMaxValueBytes};
constexpr resp::RequestLimits kLimitsBeforeLogin{kAllowanceBytes / 2, 16};
constexpr size_t kLittleReplyBytes = 64 * kKiB;

// By its first bytes, which is all that there may be of it. An inline command's words have many spellings.
bool may_begin_commit_with_id(Bytes input) {
  if (!input.starts_with('*')) return true;
  const Bytes words = input.substr(std::min(input.find('\n'), input.size()));
  return std::ranges::any_of(
      std::array<Bytes, 2>{"\n$6\r\nCOMMIT\r\n$2\r\nID\r\n", "\n$5\r\nMULTI\r\n"},
      [&](Bytes start) { return boost::istarts_with(start, words.substr(0, start.size())); });
}

// As its scan() writes it: in capitals, with any of COUNT, MATCH and TYPE in that order.
bool has_form_of_phpredis_scan(Arguments request) {
  if (request.size() < 2 || request[0] != "SCAN") return false;
  size_t next = 2;
  for (const Bytes option : {"COUNT", "MATCH", "TYPE"}) {
    if (next < request.size() && request[next] == option) next += 2;
  }
  return next == request.size();
}

}  // namespace

RespConnection::RespConnection(Loop& loop, StreamPtr stream)
    : Connection(loop, std::move(stream)),
      deferred_claim_(loop.context().budget),
      download_claim_(loop.context().budget) {}

size_t RespConnection::take_request(Bytes input) {
  if (deferred_.size() > kAllowanceBytes && wait_for_commits()) return 0;
  may_be_phpredis_scan_ = false;
  size_t size = 0;
  try {
    size = parse(input);
  } catch (const Error& error) {
    refuse(logged_in() ? error : Error(Code::kNoAuth, "send AUTH with the password first"),
           Count::kProtocolErrors);
    return input.size();
  }
  arrived_bytes_ = input.size();
  came_alone_ = size == input.size();
  if (size > confirmed_bytes_) confirmation_.reset();
  const bool waits = !parser_.arguments().empty() && !handle(parser_.arguments());
  parser_.release();
  deferred_claim_.set(deferred_.capacity());
  if (waits) return 0;
  waited_for_least_ = false;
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
    last_write_submitted_ = false;
    if (transaction_) transaction_->spoil();
    return parser_.parse(input, kLimits);
  }
}

bool RespConnection::handle(Arguments whole) {
  const size_t reply_start = out().size();
  exec_came_last_ = false;
  may_be_phpredis_scan_ = came_alone_ && !transaction_ && library_.empty() &&
                          protocol_ == resp::Protocol::kResp2 && has_form_of_phpredis_scan(whole);
  try {
    const Prefixed prefixed = parse_prefix(whole);
    const auto& [command, request, least, latest] = prefixed;
    if (is_guest()) require_open_to_guests(command, request);
    exec_came_last_ = command.run == &RespConnection::exec && transaction_;
    const std::optional<Errand> errand = errand_of(command, request, latest);
    // Whether a transaction will run on the primary is known only at its end.
    const bool may_run_on_primary = errand == Errand::kLatestRead || (transaction_ && forwards_writes());
    if (command.run == &RespConnection::plain_read && !may_run_on_primary) require_plain_reads(command.name);
    if (exec_came_last_ && forwards_writes()) require_runnable(errand);
    if (!(errand ? send_to_primary(*errand, prefixed, whole) : run(prefixed, whole))) return false;
  } catch (const Error& error) {
    out().resize(reply_start);
    reply_with_error(error);
    note_refused_exec();
    if (transaction_) transaction_->spoil();
  }
  count_request();
  return true;
}

RespConnection::Prefixed RespConnection::parse_prefix(Arguments request) {
  const Command& first = find_command(request);
  if (first.kind != Command::Kind::kPrefix) return {first, request};
  const bool latest = first.name == "LATEST";
  const Least least = latest ? Least() : take_least(request);
  if (latest) request = request.subspan(1);
  const Command& command = find_command(request);
  if (latest ? !can_be_forwarded(command, request)
             : command.kind != Command::Kind::kRead && command.run != &RespConnection::pin)
    fail(Code::kInvalid, "{} cannot be followed by {}; write {} {}", first.name, command.name, first.name,
         first.usage);
  if (latest && transaction_)
    fail(Code::kInvalid, "LATEST cannot be part of a transaction; LATEST READ takes many keys");
  return {command, request, least, latest};
}

bool RespConnection::run(const Prefixed& prefixed, Arguments whole) {
  using Kind = Command::Kind;
  const auto& [command, request, least, latest] = prefixed;
  if (latest && !on_primary())
    fail(Code::kReadOnly, "this member is not the primary; ask the primary, or a follower");
  demand(least.point);
  if (is_guest()) {
    demand_latest(latest || watching() || command.run == &RespConnection::watch);
    view_.reset();
    // Its client may have read a later version on the follower before it wrote.
    if (command.kind == Kind::kWrite) drop_kept_view();
  }
  const bool queued = transaction_ && command.kind != Kind::kSession;
  const bool may_go_in_line = command.run == &RespConnection::plain_read && request.size() == whole.size();
  const bool looks_at_node = command.run == &RespConnection::exec
                                 ? transaction_ && (transaction_->waits_for_commits() ||
                                                    !is_little(transaction_->likely_reply_bytes()))
                                 : !queued && (command.kind == Kind::kRead || command.kind == Kind::kOther) &&
                                       !(may_go_in_line && reads_in_line(request));
  if (looks_at_node &&
      (wait_for_commits() || wait_for_confirmation(command, latest) || wait_for(least_of(prefixed))))
    return false;
  // Its refusal must not overtake the primary's answers.
  if (awaits_answers() && (exec_came_last_ || (!queued && command.kind == Kind::kWrite)))
    return !wait_for_commits();
  if (queued) transaction_->expect_in_reply(bytes_piled_up_by(command, request));
  if (!queued && command.kind == Kind::kWrite && !is_little(bytes_piled_up_by(command, request)) &&
      wait_for_commits())
    return false;
  // PIN and INFO may show a later version, and no read after them may go back.
  if (command.kind == Kind::kOther || latest) view_.reset();
  if (queued) {
    queue(command, request, whole);
    return true;
  }
  if (command.needs == Command::Needs::kOperator) log_operators_request(command, request);
  (this->*command.run)(request);
  return !awaits_password_check();
}

bool RespConnection::wait_for_confirmation(const Command& command, bool latest) {
  const bool exec = command.run == &RespConnection::exec;
  const bool reads = command.kind == Command::Kind::kRead || exec || command.run == &RespConnection::pin ||
                     command.run == &RespConnection::wait_version;
  if (!reads || !(latest || told_of_lead_ || context().node.doubts_lead())) return false;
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

// The view that it then takes says what is wrong, if the wait has failed.
bool RespConnection::wait_for(const Least& least) {
  if (least.point.none()) return false;
  view_.reset();
  const SnapshotPtr current = view_if_any(context().node.replica());
  if (waited_for_least_ || (current && current->version() >= least.point.version)) return false;
  wait_for_version(least.point, least.patience, [this](const auto& /*result*/) { waited_for_least_ = true; });
  return true;
}

void RespConnection::reply_with_error(const Error& error) {
  resp::put_error(out(), code_name(error.code()), error.what());
  note_error_reply();
  // phpredis leaves the text of SCAN's error unread, and takes it for the next reply. Its syntax is never
  // wrong.
  if (std::exchange(may_be_phpredis_scan_, false) && dynamic_cast<const RequestError*>(&error) == nullptr)
    close_after_replies();
}

void RespConnection::reply_with_refusal(const Error& error, Count /*reason*/) {
  last_write_submitted_ = false;
  const bool may_have_id = transaction_ || may_begin_commit_with_id(unread_input());
  reply_with_error(may_have_id ? refusal_of_unread_commit(error) : error);
}

// phpredis sends MULTI by itself. It takes EXEC's error for the head of an array, and then waits for the
// elements for as long as the connection lasts.
void RespConnection::note_refused_exec() {
  if (multi_came_alone_ && exec_came_last_) leave_if_silent_for(std::chrono::seconds(3));
}

bool RespConnection::holds_resources() const {
  return download_ || upload_ || (transaction_ && transaction_->large()) ||
         (watches_ && watches_->bytes() > kAllowanceBytes);
}

const SessionPtr& RespConnection::session() {
  if (!session_ || session_->user != user() || session_->protocol != protocol_)
    session_ = std::make_shared<const Session>(user(), protocol_, context().shared_budget, context().cursors,
                                               share());
  return session_;
}

bool RespConnection::on_primary() {
  return on_primary_ = on_primary_ || context().node.status(false).role == Role::kPrimary;
}

void RespConnection::require_plain_reads(Bytes command) {
  if (context().plain_reads || on_primary()) return;
  // After READONLY, a Sentinel's client looks for the primary again. phpredis takes ERR for an absent key.
  fail(Code::kReadOnly,
       "{} reports no version, and this node may lag; use READ or RANGE, ask the primary, or start this node "
       "with --plain-reads",
       command);
}

bool RespConnection::reads_in_line(Arguments request) {
  // A longer run of reads is worth the wait for one sync, and would keep the writer from commits.
  constexpr unsigned kMostInARow = 16;
  return !pending_.empty() && reads_in_line_ < kMostInARow && reach_of(request) != Reach::kRanges &&
         user()->has(Right::kWrite) && on_primary() && is_little(likely_reply_bytes(request));
}

// The writer makes the replies of a whole pipeline before any is sent. A commit is counted with one allowance
// for its reply, so larger replies may have an eighth of the buffers.
bool RespConnection::is_little(size_t reply_bytes) {
  return reply_bytes <= kAllowanceBytes ||
         (reply_bytes <= kLittleReplyBytes &&
          pending_.size() * kLittleReplyBytes < context().budget.limit() / 8);
}

size_t RespConnection::likely_reply_bytes(Arguments request) try {
  constexpr size_t kMostKeys = 16;
  if (request.size() > 1 + kMostKeys) return kMaxReplyBytes;
  const SnapshotPtr current = context().node.replica().view();
  const bool many = is_word(request[0], "MGET") || is_word(request[0], "READ");
  size_t bytes = 0;
  for (const Bytes key : request.subspan(1, many ? request.size() - 1 : 1))
    bytes += std::max(current->value_size(key, Access::kOfferIfPrompt).value_or(0), largest_pending_) +
             computed_pending_;
  return bytes;
} catch (const NotCached&) {
  return kMaxReplyBytes;
} catch (const Error&) {
  return kMaxReplyBytes;
}

size_t RespConnection::bytes_piled_up_by(const Command& command, Arguments request) {
  if (pending_.empty() || request.size() < 2 || on_follower()) return 0;
  const bool gives_values = command.kind == Command::Kind::kRead ||
                            (command.kind == Command::Kind::kWrite && write_gives_value(request));
  return gives_values ? likely_reply_bytes(request) : 0;
}

void RespConnection::plain_read(Arguments request) {
  if (pending_.empty()) return read_at(view(), request);
  auto transaction = std::make_shared<Transaction>(Transaction::Form::kOneRequest, session());
  transaction->queue_read(request);
  const unsigned before = reads_in_line_;
  submit(std::move(transaction));
  reads_in_line_ = before + 1;
}

void RespConnection::write(Arguments request) {
  Commit commit;
  const WriteReply reply = add_write(commit, request, *user());
  if (!reply.computed()) return submit(std::move(commit), reply, nullptr);
  auto transaction = std::make_shared<Transaction>(Transaction::Form::kOneRequest, session());
  transaction->queue_write(request);
  submit(std::move(transaction));
}

void RespConnection::submit(std::shared_ptr<Transaction> transaction) {
  Commit commit = transaction->take_commit();
  submit(std::move(commit), {}, std::move(transaction));
}

void RespConnection::submit(Commit commit, WriteReply reply, std::shared_ptr<Transaction> transaction) {
  if (pending_.empty()) largest_pending_ = computed_pending_ = 0;
  largest_pending_ = std::max(largest_pending_, commit.encoded().size());
  if (transaction) computed_pending_ += transaction->computed_bytes();
  Connection::commit(std::move(commit), transaction ? transaction->uncounted_bytes() : 0);
  last_write_submitted_ |= !transaction || transaction->writes();
  pending_.push_back({reply, std::move(transaction), deferred_.size()});
  reads_in_line_ = 0;
}

void RespConnection::reply_to_commit(const CommitResult& result) {
  const PendingCommit finished = std::move(pending_.front());
  pending_.pop_front();
  // Reads go through the writer too, and what changes nothing gets the version that it read.
  if (const auto& transaction = finished.transaction; !transaction || transaction->writes())
    last_commit_ = result.error || (transaction && !transaction->took_version()) ? 0 : result.version;
  if (result.error) {
    const Error& error = *result.error;
    note_error_reply();
    // After READONLY, node-redis would send MULTI to EXEC again, with nothing watched.
    if (error.code() == Code::kReadOnly && finished.transaction && finished.transaction->watches()) {
      resp::put_error(output(), "EXECABORT",
                      fmt::format("Transaction discarded because of: READONLY {}", error.what()));
    } else {
      resp::put_error(output(), code_name(error.code()), error.what());
    }
    if (pending_.empty()) note_refused_exec();
  } else if (finished.transaction) {
    finished.transaction->answer(result, output());
    note_read(finished.transaction->last_read());
  } else {
    Bytes erased = result.erased;
    put_write_reply(output(), finished.reply, result.version, erased);
  }
  release_deferred(finished.deferred_before);
}

void RespConnection::release_deferred(size_t from) {
  if (deferred_.empty()) return;
  const size_t end = pending_.empty() ? deferred_.size() : pending_.front().deferred_before;
  output().append(deferred_, from, end - from);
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

void RespConnection::read_from_pool(ReadTier tier,
                                    std::move_only_function<std::pair<std::string, LastRead>(Reader&)> work) {
  using Answer = std::pair<std::string, LastRead>;
  run_on_pool<Answer>(tier, std::move(work), or_error<Answer>([this](Answer answer) {
                        append_output(std::move(answer.first));
                        note_read(answer.second);
                      }));
}

void RespConnection::note_read(LastRead read) {
  if (read.version != 0) last_read_ = read;
}

void RespConnection::read(Arguments request) {
  const SnapshotPtr pinned = pinned_for(context().node, request);
  if (pinned) require_reached(pinned->label(), least());
  read_at(pinned ? pinned : view(), request);
}

void RespConnection::read_at(const SnapshotPtr& snapshot, Arguments request) {
  const Session& own = *session();
  const auto read = [&](Reader& reader) {
    answer_read({*snapshot, reader, own, last_read_, out()}, request);
  };
  const auto tier = try_read_on_loop(std::ref(read));
  if (!tier) return;

  Claim claim(context().budget);
  std::string spare = take_spare_output();
  const size_t memory = OwnedArguments::memory_for(request) + spare.capacity();
  // That is the most that a request within the allowance can take, and it must not be refused.
  memory <= 4 * kAllowanceBytes ? claim.set(memory) : claim.require(memory);
  read_from_pool(*tier, [snapshot, owned = OwnedArguments(request), claim = std::move(claim),
                         spare = std::move(spare), session = session()](Reader& reader) mutable {
    std::pair<std::string, LastRead> answer(std::exchange(spare, {}), {});
    answer_read({*snapshot, reader, *session, answer.second, answer.first}, owned.get());
    return answer;
  });
}

void RespConnection::pin(Arguments request) { put_label(out(), current_view(pin_ttl(request))->label()); }

void RespConnection::unpin(Arguments request) {
  const Version version = require_number(request[1], "the version");
  resp::put_integer(out(), context().node.replica().unpin(version, user()->pin_owner()) ? 1 : 0);
}

void RespConnection::wait_version(Arguments request) {
  const Version version = require_number(request[1], "the version");
  const uint64_t epoch = request.size() > 3 ? require_epoch(request[3]) : 0;
  wait_for_version({epoch, version}, require_milliseconds(request[2], "timeout_ms"),
                   or_error<Label>([this](const Label& label) { put_label(out(), label); }));
}

void RespConnection::last_read(Arguments request) {
  put_last_read(out(), last_read_, request.subspan(1), protocol_);
}

void RespConnection::last_commit(Arguments /*request*/) {
  if (forwards_writes())
    return put_point(out(), last_write_submitted_ ? forwarded_commit_ : Point(), protocol_);
  const uint64_t epoch = epoch_at(context().node.replica().view()->label(), last_commit_);
  put_point(out(), {last_write_submitted_ ? epoch : 0, last_commit_}, protocol_);
}

void RespConnection::multi(Arguments /*request*/) {
  if (transaction_) fail(Code::kInvalid, "MULTI calls can not be nested");
  multi_came_alone_ = came_alone_;
  // If the primary steps down later, only EXEC is refused. An earlier error makes some clients connect again.
  refuses_queued_writes_ = came_alone_ && !forwards_writes() && !on_primary();
  transaction_ = std::make_shared<Transaction>(Transaction::Form::kMulti, session(), std::move(watches_));
  resp::put_status(out(), "OK");
}

void RespConnection::queue(const Command& command, Arguments request, Arguments whole) {
  try {
    add_to_transaction(command, request);
    if (forwards_writes()) {
      word_for_primary(command, request, whole, [&](Arguments words) {
        transaction_->add_to_script(words, command.run == &RespConnection::plain_read ? command.name : "");
      });
    }
  } catch (const Error& error) {
    if (error.code() != Code::kNoSpace) throw;
    transaction_->starve(error);
  }
  resp::put_status(out(), "QUEUED");
}

void RespConnection::add_to_transaction(const Command& command, Arguments request) {
  if (command.kind == Command::Kind::kWrite) {
    // A client that pipelines its transaction is told by EXEC, where it looks for the reason.
    if (refuses_queued_writes_) throw not_the_primary();
    transaction_->queue_write(request);
  } else if (command.kind == Command::Kind::kRead) {
    transaction_->queue_read(request, least());
  } else if (command.kind == Command::Kind::kConstant) {
    const size_t reply_start = out().size();
    (this->*command.run)(request);
    std::string reply = out().substr(reply_start);
    out().resize(reply_start);
    transaction_->queue_reply(std::move(reply));
  } else {
    fail(Code::kInvalid, "{} cannot be part of a transaction; send it before MULTI", command.name);
  }
}

void RespConnection::exec(Arguments /*request*/) {
  if (!transaction_) fail(Code::kInvalid, "EXEC without MULTI");
  std::shared_ptr<Transaction> transaction = std::move(transaction_);
  end_watch();
  if (transaction->spoiled()) {
    note_refused_exec();
    return resp::put_error(out(), "EXECABORT", "Transaction discarded because of previous errors.");
  }
  if (const auto starvation = transaction->starvation()) throw Error(*starvation);
  if (transaction->session() != session()) {
    note_refused_exec();
    return resp::put_error(out(), "EXECABORT",
                           "Transaction discarded because the user's rights have changed.");
  }
  // A watch does not outlast its primary.
  if (transaction->watches()) current_view();
  transaction->follow(last_read_);
  if (transaction->only_reads_under_watch()) return read_then_check_watches(transaction);
  if (transaction->is_commit()) return submit(std::move(transaction));
  Node& node = context().node;
  const auto tier =
      try_read_on_loop([&](Reader& reader) { transaction->answer(node, *view(), reader, out()); });
  if (!tier) return note_read(transaction->last_read());
  read_from_pool(*tier, [&node, view = view(), transaction = std::move(transaction)](Reader& reader) {
    std::string reply;
    transaction->answer(node, *view, reader, reply);
    return std::pair(std::move(reply), transaction->last_read());
  });
}

// Keys that the writer finds unwritten were so at the reads before, which thus need not hold up commits.
void RespConnection::read_then_check_watches(const std::shared_ptr<Transaction>& transaction) {
  run_on_pool<bool>(
      ReadTier::kShort,
      [&node = context().node, view = view(), transaction](Reader& reader) {
        transaction->answer_ahead(node, *view, reader);
        return true;
      },
      [this, transaction](const std::expected<bool, Error>& read) {
        try {
          if (!read) throw Error(read.error());
          submit(transaction);
        } catch (const Error& error) {
          reply_with_error(error);
          note_refused_exec();
        }
      });
}

void RespConnection::watch(Arguments request) {
  if (!on_primary()) fail(Code::kReadOnly, "only the primary can watch keys; here, use CHANGES");
  const Version version = view()->version();
  for (const Bytes key : request.subspan(1)) {
    check_key(key);
    user()->require_readable(key);
  }
  if (!watches_) watches_ = std::make_unique<Watches>(context().budget);
  for (const Bytes key : request.subspan(1)) watches_->add(key, version);
  resp::put_status(out(), "OK");
}

void RespConnection::unwatch(Arguments /*request*/) {
  if (!transaction_) end_watch();
  resp::put_status(out(), "OK");
}

void RespConnection::discard(Arguments /*request*/) {
  if (!transaction_) fail(Code::kInvalid, "DISCARD without MULTI");
  end_watch();
  transaction_.reset();
  resp::put_status(out(), "OK");
}

}  // namespace tidemark::server

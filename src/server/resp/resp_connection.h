// A client that speaks RESP. Writes are submitted without waiting for earlier ones, so a pipeline shares
// fsyncs. Any request that looks at the node first waits for the connection's own commits.
// resp_connection.cpp holds the data path, resp_commands.cpp the table of commands,
// resp_session.cpp what stock clients send to connect,
// resp_forwarding.cpp what a follower sends on to the primary,
// resp_operator.cpp what operators' tools ask for, and resp_group.cpp what concerns a group.
#pragma once

#include <deque>
#include <set>

#include "resp/request_parser.h"
#include "server/connection.h"
#include "server/resp/resp_transaction.h"

namespace tidemark::server {

class RespConnection final : public Connection {
 public:
  static constexpr Bytes kServerFull = "-ERR max number of clients reached\r\n";

  RespConnection(Loop& loop, StreamPtr stream);

 private:
  struct Command {
    // What it does, which decides what it waits for and whether MULTI can queue it.
    enum class Kind : uint8_t {
      kWrite,
      kRead,
      kConstant,  // its reply depends on nothing else
      kSession,   // runs at once, in a transaction too
      kPrefix,    // a read follows it
      kOther,
    };
    enum class Needs : uint8_t { kAnyone, kAnyUser, kReader, kWriter, kOperator /* and it is logged */ };
    Bytes name;
    Bytes usage;
    size_t least_arguments;
    size_t most_arguments;
    Needs needs;
    Kind kind;
    void (RespConnection::*run)(Arguments);
  };

  // A request without its ATLEAST or LATEST, and what that asks.
  struct Prefixed {
    const Command& command;
    Arguments request;
    Least least{};
    bool latest = false;
  };

  // A commit's, or a forwarded request's.
  struct PendingCommit {
    WriteReply reply;
    std::shared_ptr<Transaction> transaction;
    size_t deferred_before;  // how much of deferred_ comes before its reply
    // Of a forwarded request: whether it is SCAN, or the places of SCAN in its transaction.
    bool is_scan = false;
    std::vector<size_t> places_of_scans{};
  };

  size_t take_request(Bytes input) override;
  void end_round() override { view_.reset(); }
  [[nodiscard]] size_t expected_bytes() const override { return parser_.expected_bytes(); }
  [[nodiscard]] bool in_request() const override { return parser_.skipping(); }
  [[nodiscard]] bool holds_resources() const override;
  [[nodiscard]] bool logged_in() const override { return has_user(); }
  [[nodiscard]] bool subscribed() const override { return !subscriptions_.empty(); }
  [[nodiscard]] bool told_of_lead() const override { return told_of_lead_; }
  [[nodiscard]] bool in_transaction() const override { return static_cast<bool>(transaction_); }
  [[nodiscard]] bool watching() const override {
    return watches_ || watched_in_ || (transaction_ && transaction_->watches());
  }
  [[nodiscard]] bool may_follow_sentinels() const override { return true; }
  void announce(const PrimaryChange& change) override;
  void reply_to_commit(const CommitResult& result) override;
  void reply_with_answer(const Forwarder::Answer& answer) override;
  void greeted(Dialect dialect) override;
  void describe_replies(RepliesHead& head) override;
  void reply_with_refusal(const Error& error, Count reason) override;

  // Where the next reply goes: behind those of outstanding commits.
  std::string& out() { return pending_.empty() ? output() : deferred_; }
  void reply_with_error(const Error& error);
  void note_refused_exec();
  // Once the first pending reply is in the output: those that waited for it.
  void release_deferred(size_t from);
  size_t parse(Bytes input);
  // Returns false if the request must wait.
  bool handle(Arguments whole);
  Prefixed parse_prefix(Arguments request);
  // The same, for a request that this node answers.
  bool run(const Prefixed& prefixed, Arguments whole);
  // On a connection that was told that this is a group's primary, a majority must say so again for each read.
  // Returns whether the request must wait for that. Throws if it did not.
  bool wait_for_confirmation(const Command& command, bool latest);
  // Returns whether the request must wait for the node to get there.
  bool wait_for(const Least& least);
  // Throws unless the user may send it.
  const Command& find_command(Arguments request);
  void log_operators_request(const Command& command, Arguments request);
  const SessionPtr& session();
  // Whether the node is the primary. Once it is, it stays so for as long as the connection gets a view.
  bool on_primary();
  Error not_the_primary();
  void require_plain_reads(Bytes command);
  // Whether the writer should answer this read in its turn, so that the commits after it need not wait.
  bool reads_in_line(Arguments request);
  bool is_little(size_t reply_bytes);
  // The most that a reply may have, if that is not quickly known.
  size_t likely_reply_bytes(Arguments request);
  // Of the values that the writer may put into its reply while those to earlier commits are unsent.
  size_t bytes_piled_up_by(const Command& command, Arguments request);
  void queue(const Command& command, Arguments request, Arguments whole);
  void add_to_transaction(const Command& command, Arguments request);
  void submit(std::shared_ptr<Transaction> transaction);
  void read_then_check_watches(const std::shared_ptr<Transaction>& transaction);
  void submit(Commit commit, WriteReply reply, std::shared_ptr<Transaction> transaction);
  const SnapshotPtr& view();
  void note_read(LastRead read);
  void read_at(const SnapshotPtr& snapshot, Arguments request);
  void read_from_pool(ReadTier tier, std::move_only_function<std::pair<std::string, LastRead>(Reader&)> work);
  void reply_from_pool(ReadTier tier, std::move_only_function<std::string(Reader&)> work);
  // Returns false if the request must wait.
  bool log_in(Bytes user, Bytes password);
  void end_download();
  void start_download(const std::function<void(Done<std::unique_ptr<Download>>)>& start);

  static bool can_be_forwarded(const Command& command, Arguments request);
  static void require_open_to_guests(const Command& command, Arguments request);
  // Nothing if this node answers it.
  std::optional<Errand> errand_of(const Command& command, Arguments request, bool latest);
  std::optional<Errand> errand_of_reads();
  // With the transaction that it ends, if any. Returns false if it must wait.
  bool send_to_primary(Errand errand, const Prefixed& prefixed, Arguments whole);
  // Gives `take` the request as the primary is to have it.
  void word_for_primary(const Command& command, Arguments request, Arguments whole,
                        const std::function<void(Arguments)>& take);
  // Throws, and ends the transaction, if it cannot run where it would.
  void require_runnable(std::optional<Errand> errand);
  // What a request that stays here waits for.
  Least least_of(const Prefixed& prefixed);
  void end_watch();

  // Passes the value to `reply`, or replies with the error.
  template <class T, class Reply>
  Done<T> or_error(Reply reply) {
    return [this, reply = std::move(reply)](std::expected<T, Error> result) mutable {
      if (!result) {
        reply_with_error(result.error());
      } else if constexpr (std::is_void_v<T>) {
        reply();
      } else {
        reply(std::move(*result));
      }
    };
  }

  void write(Arguments request);
  void read(Arguments request);
  void plain_read(Arguments request);
  void changes(Arguments request);
  void pin(Arguments request);
  void unpin(Arguments request);
  void wait_version(Arguments request);
  void last_read(Arguments request);
  void last_commit(Arguments request);
  void multi(Arguments request);
  void exec(Arguments request);
  void discard(Arguments request);
  void watch(Arguments request);
  void unwatch(Arguments request);

  void role(Arguments request);
  void sentinel(Arguments request);
  void group(Arguments request);
  void subscribe(Arguments request);
  void unsubscribe(Arguments request);
  void confirm_subscription(Bytes kind, std::optional<Bytes> channel);
  void publish(const char* channel, Bytes message);

  void hello(Arguments request);
  void auth(Arguments request);
  void ping(Arguments request);
  void select(Arguments request);
  void quit(Arguments request);
  void reset(Arguments request);
  void client(Arguments request);
  void command(Arguments request);
  void config(Arguments request);
  void acl(Arguments request);
  void refuse_http(Arguments request);

  void info(Arguments request);
  void status(Arguments request);
  void backup(Arguments request);
  void next(Arguments request);
  void ticket(Arguments request);
  void delta(Arguments request);
  void token(Arguments request);
  void key(Arguments request);
  void slice(Arguments request);
  void forget(Arguments request);
  void damage(Arguments request);
  void give_up(Arguments request);

  resp::RequestParser parser_;
  resp::Protocol protocol_ = resp::Protocol::kResp2;
  SessionPtr session_;
  LastRead last_read_;
  Version last_commit_ = 0;            // 0 if it failed
  bool last_write_submitted_ = false;  // otherwise it was refused or discarded, and last_commit_ is another's
  const uint64_t id_ = ++context().last_client_id;
  std::string name_;
  std::string library_;
  std::string library_version_;
  unsigned wrong_passwords_ = 0;
  bool awaits_role_check_ = false;  // see info()
  bool told_of_lead_ = false;
  bool on_primary_ = false;
  bool waited_for_least_ = false;  // of the present request
  bool came_alone_ = false;        // no other request had arrived behind the present one
  bool multi_came_alone_ = false;
  bool refuses_queued_writes_ = false;
  bool exec_came_last_ = false;
  bool may_be_phpredis_scan_ = false;  // the present request
  unsigned reads_in_line_ = 0;         // since the last write
  size_t arrived_bytes_ = 0;           // of the input, from the present request on
  size_t confirmed_bytes_ = 0;         // of those, that had arrived when confirmation_ was asked for
  std::optional<std::expected<void, Error>> confirmation_;
  std::set<std::pair<bool, std::string>> subscriptions_;  // whether it is a pattern, and the channel
  SnapshotPtr view_;                                      // for one round of requests
  std::deque<PendingCommit> pending_;
  size_t largest_pending_ = 0;   // in bytes, since there was none
  size_t computed_pending_ = 0;  // likewise, but their sum, since appends add up
  std::string deferred_;         // replies that are ready but come after a pending commit's
  Claim deferred_claim_;
  std::unique_ptr<Watches> watches_;    // until MULTI takes them
  std::optional<uint64_t> watched_in_;  // the channel whose guest keeps the watch
  size_t writes_forwarded_ = 0;         // and not yet answered
  Point forwarded_commit_;
  std::shared_ptr<Transaction> transaction_;
  std::unique_ptr<Download> download_;
  Claim download_claim_;
  std::unique_ptr<Upload> upload_;
};

}  // namespace tidemark::server

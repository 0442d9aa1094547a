// One client, whatever it speaks: buffers, flow control, deadlines, and the ways in which a request waits.
// It lives on one event loop. Requests are taken in order; while one waits for a task, no other is taken.
#pragma once

#include <memory>
#include <string>

#include "server/forwarding/forwarder.h"
#include "server/forwarding/guest.h"
#include "server/group_watch.h"
#include "server/input_buffer.h"
#include "server/jobs.h"
#include "server/loop.h"

#include "server/stream.h"

namespace tidemark::server {

class Connection : public Watcher, public std::enable_shared_from_this<Connection> {
 public:
  Connection(Loop& loop, StreamPtr stream);

  // Before it is adopted: the client is only told that the server is full.
  void turn_away() { turned_away_ = true; }
  // Likewise: it stands for a follower's client.
  void serve_as_guest(const Greeting& greeting, TokenSharePtr share);

  // For the loop.
  void start();
  void on_ready(Interest ready, bool broken) final;
  void serve_scheduled();
  void finish_commit(const CommitResult& result, size_t bytes);
  void check();
  void close();
  void hear_of(const PrimaryChange& change);

 protected:
  // Handles the request that `input` begins with, or a part of it, and returns the bytes used. Returns 0 if
  // it needs more input, or after wait_for_commits().
  virtual size_t take_request(Bytes input) = 0;
  // Ends a round of take_request calls. What they read had all arrived before the round began.
  virtual void end_round() {}
  // The size that the input must reach before take_request can go on, if known.
  [[nodiscard]] virtual size_t expected_bytes() const { return 0; }
  // Whether part of a request has been taken, and the rest is awaited.
  [[nodiscard]] virtual bool in_request() const = 0;
  // Whether it keeps memory or a version from others between requests.
  [[nodiscard]] virtual bool holds_resources() const { return false; }
  [[nodiscard]] virtual bool logged_in() const = 0;
  // Whether it waits to be told of a new primary. It is then never idle.
  [[nodiscard]] virtual bool subscribed() const { return false; }
  // Whether it was told that this node is the primary.
  [[nodiscard]] virtual bool told_of_lead() const { return false; }
  [[nodiscard]] virtual bool watching() const { return false; }
  [[nodiscard]] virtual bool in_transaction() const { return false; }
  [[nodiscard]] virtual bool may_follow_sentinels() const { return false; }
  virtual void announce(const PrimaryChange& /*change*/) {}
  virtual void reply_to_commit(const CommitResult& result) = 0;
  virtual void reply_with_answer(const Forwarder::Answer& answer) = 0;
  // These two are for a guest.
  virtual void greeted(Dialect /*dialect*/) {}
  virtual void describe_replies(RepliesHead& /*head*/) {}
  // The last reply of a connection that the server ends.
  virtual void reply_with_refusal(const Error& error, Count reason) = 0;

  Context& context() { return loop_.context(); }
  Counters& counters() { return loop_.counters(); }
  std::string& output() { return output_; }
  [[nodiscard]] Bytes unread_input() const { return input_.bytes(); }
  void append_output(std::string bytes);
  // An empty buffer, with the memory of the last reply if that has been sent. The caller must claim it.
  std::string take_spare_output();

  // As Replica::view() or Replica::pin(), but never a standby's for a client that may take this node for the
  // primary, nor one that lacks an earlier commit of this connection or what the request demands.
  SnapshotPtr current_view(std::optional<Duration> pin = {});
  // For the present request. An epoch of 0 stands for any.
  void demand(Point least) { least_ = least; }
  // Likewise. Any other read of a guest binds its later ones.
  void demand_latest(bool latest) { wants_latest_ = latest; }
  void drop_kept_view() { kept_view_.reset(); }
  [[nodiscard]] Point least() const { return least_; }
  void note_role_told() { misled_from_.reset(); }

  // Nothing, if the check must wait its turn. No request is taken until then. `again` then runs, and the next
  // call, which must be for the same password, gives the result.
  std::optional<Login> check_password(Bytes user, Bytes password, Task again);
  [[nodiscard]] bool awaits_password_check() const { return place_in_line_ != nullptr; }
  // The client has had an answer that needs no password, so its time to give one begins again.
  void allow_time_to_log_in() { opened_ = loop_.now(); }
  // The connection closes once that password is no longer valid.
  void end_with(Login login) { login_ = std::move(login); }
  [[nodiscard]] bool has_user() const { return login_.valid(); }
  const UserPtr& user() { return login_.user(); }
  // Writes it to the node's log, with who sent it.
  void log_request(Bytes request);
  // The same, but once an hour for each user and host.
  void log_routine_request(Bytes request);
  // Sends the replies owed, and takes no more requests.
  void close_after_replies();
  void refuse(const Error& error, Count reason);
  void leave_if_silent_for(Duration time) { leave_at_ = loop_.now() + time; }
  void note_error_reply();
  void count_request();

  // `reply_bytes` are what the connection keeps to reply with. Throws if the user may not make it.
  void commit(Commit commit, size_t reply_bytes = 0);
  // If commits or forwarded requests are outstanding, returns true, and no request is taken until they have
  // finished.
  bool wait_for_commits() { return awaits_commits_ = outstanding_bytes_ > 0; }

  [[nodiscard]] bool is_guest() const { return share_ != nullptr; }
  [[nodiscard]] const TokenSharePtr& share() const { return share_; }
  [[nodiscard]] bool on_follower() const { return loop_.context().node.token() != nullptr; }
  [[nodiscard]] bool forwards_writes() const {
    return on_follower() && !loop_.context().node.token()->write_prefixes.empty();
  }
  // Whether it has forwarded a write that this follower may lack.
  bool lacks_own_writes();
  [[nodiscard]] Point newest_own_write() const { return own_writes_.newest; }
  // As wait_for_commits(), if what is outstanding is not in the channel that the next request would take.
  bool wait_to_forward(Dialect dialect);
  // As Forwarder::send().
  void forward(Dialect dialect, Errand errand, Bytes requests, size_t replies);
  [[nodiscard]] bool awaits_answers() const { return forwarder_ && !forwarder_->idle(); }
  // Channels count from 1. The first gives 0 if the next request would open another.
  uint64_t channel_for(Dialect dialect);
  [[nodiscard]] uint64_t channels_opened() const { return channels_opened_; }
  void retire_channel() { channel_user_.reset(); }

  // Takes no more requests until the returned callback has been called, on any thread, and `then` has run
  // with its argument on the loop. If the connection closes first, `then` is dropped.
  template <class T>
  Done<T> resume_with(Done<T> then) {
    ++tasks_;
    return [task_queue = loop_.task_queue(), weak = weak_from_this(),
            then = std::move(then)](std::expected<T, Error> result) mutable {
      task_queue->post(
          [weak = std::move(weak), then = std::move(then), result = std::move(result)]() mutable {
            if (const auto self = weak.lock()) self->resume([&] { then(std::move(result)); });
          });
    };
  }

  // Runs `report`, which gives the node's status, as soon as a follower has checked that it is in step.
  void once_step_is_confirmed(Task report);

  // `work` must own what it uses, apart from the context. It may be run again in the next tier.
  template <class T>
  void run_on_pool(ReadTier tier, std::move_only_function<T(Reader&)> work, Done<T> then) {
    auto made = std::make_shared<std::optional<T>>();
    run_job(
        tier, [made, work = std::move(work)](Reader& reader) mutable { *made = work(reader); },
        [made, then = std::move(then)](const std::expected<void, Error>& ran) mutable {
          then(ran ? std::expected<T, Error>(std::move(**made)) : std::unexpected(ran.error()));
        });
  }
  // If the read is cold or long, leaves the output as it was and returns the tier to run it in.
  std::optional<ReadTier> try_read_on_loop(const std::function<void(Reader&)>& read);
  // An epoch of 0 stands for any.
  void wait_for_version(Point wanted, std::chrono::milliseconds timeout, Done<Label> then);
  // Until the node has reached the request's version and, if it blocks, the range has changed or time is up.
  // `then` may run before it returns. Throws as Node::view().
  void wait_for_changes(const ChangesRequest& request, Done<void> then);

 private:
  enum class Phase : uint8_t {
    kOpen,
    kClosing,    // replies are still owed
    kLingering,  // all is sent; closing with input unread would reset the peer before it reads them
    kClosed,
  };

  void serve(bool readable);
  Bytes receive();
  size_t take_requests(Bytes input);
  void send();
  void settle();
  void release_spare_memory(size_t kept_bytes);
  void resume(const std::function<void()>& then);
  void run_job(ReadTier tier, Job job, Done<void> then);
  void schedule();
  void wait_until(Point wanted, Instant deadline, Done<Label> then);
  void watch_until(const ChangesQuery& query, Instant deadline, Done<void> then);
  void take_answers();
  void check_forwarder();
  void require_own_writes(const Label& label);
  SnapshotPtr bind_guest_to(SnapshotPtr current);
  void review_kept_view();
  void charge_guest(double requests);
  void note_guests_commit(const CommitResult& result);
  void frame_replies();
  [[nodiscard]] bool is_over_rate() const { return share_ && !share_->allows(loop_.now()); }
  bool leave_if_demoted();
  bool should_leave_to_read();
  [[nodiscard]] bool finishes_transaction() const;
  void leave_if_login_ended();
  void log_erased_ranges(const Commit& commit);
  std::optional<Error> refusal_if_demoted();
  void note_moved(size_t bytes);
  void note_progress();
  void note_what_peer_took();
  void check_deaf_peer();
  // A peer that has ended its sending may still read, or may be gone. This is whether others need its place.
  [[nodiscard]] bool may_drop_peer() const;
  template <class Work>
  void guarded(const Work& work);
  [[nodiscard]] size_t backlog() const { return output_.size() - sent_; }
  [[nodiscard]] bool backlogged() const;
  [[nodiscard]] bool can_take() const;
  [[nodiscard]] bool wants_input() const;

  Loop& loop_;
  const StreamPtr stream_;
  InputBuffer input_;
  std::string output_;
  size_t sent_ = 0;  // of output_
  Claim output_claim_;

  Phase phase_ = Phase::kOpen;
  Interest interest_{.read = true, .end = true};
  std::shared_ptr<CommitLine> commit_line_;
  size_t outstanding_bytes_ = 0;  // of commits
  size_t turn_lookups_ = 0;
  unsigned tasks_ = 0;
  bool awaits_commits_ = false;
  bool starved_ = false;      // the input holds only part of a request
  bool peer_ending_ = false;  // as peer_ended_, but perhaps with input still to read
  bool peer_ended_ = false;
  bool scheduled_ = false;
  bool turned_away_ = false;
  bool read_needs_write_ = false;
  bool write_needs_read_ = false;

  OwnWrites own_writes_;
  std::unique_ptr<Forwarder> forwarder_;
  UserPtr channel_user_;
  Dialect channel_dialect_ = Dialect::kResp2;
  uint64_t channels_opened_ = 0;
  bool answers_wait_ = false;  // for the client to read
  // These are a guest's.
  TokenSharePtr share_;
  bool waits_for_rate_ = false;
  bool wants_latest_ = false;
  SnapshotPtr kept_view_;
  Instant kept_since_;
  size_t framed_ = 0;  // of output_, the bytes that have their RepliesHead

  const uint64_t demotions_ = loop_.context().node.demotions();
  // Set if it came so soon after a demotion that another member may have sent it here for the primary. From
  // then on, none would.
  std::optional<Instant> misled_from_;
  std::optional<Instant> told_of_demotion_;
  Point least_;
  Version open_version_ = 0;  // its commits that timed out may come up to this
  std::optional<Instant> unable_to_read_since_;
  std::optional<Instant> leave_at_;  // unless a request comes first
  struct StepWait;
  std::weak_ptr<StepWait> step_wait_;
  const std::string peer_;  // a socket that was reset no longer tells
  Login login_ = loop_.context().passwords.without_password();
  std::optional<Digest> proven_password_;
  std::shared_ptr<GuessLimit::Waiter> place_in_line_;
  std::optional<Login> checked_in_turn_;
  Instant opened_;
  Instant progressed_;
  Instant peer_took_;           // when it last took any of its replies
  size_t queued_at_check_ = 0;  // in the kernel, if nothing has been written since
  size_t moved_since_progress_ = 0;
  std::optional<Instant> short_of_memory_since_;
};

}  // namespace tidemark::server

#include "server/connection.h"

#include <spdlog/spdlog.h>

namespace tidemark::server {
namespace {

using std::chrono::milliseconds;

// No more requests are taken while this much waits to be sent.
constexpr size_t kBacklogBytes = 256 * kKiB;
// While memory is plentiful, buffers up to this size are kept between requests, until the next check().
// It covers the largest value, since faulting in a fresh buffer costs more than filling it.
constexpr size_t kKeptBytes = 20 * kMiB;
// After either, the loop's other connections get their turn.
constexpr unsigned kRequestsPerTurn = 512;
constexpr size_t kLookupsPerTurn = 64;
// A peer that moves less than this within the stall timeout has stalled.
constexpr size_t kProgressBytes = 16 * kKiB;
constexpr milliseconds kMemoryPatience{2000};
// A peer that takes no reply for this long is probably still sending its pipeline.
constexpr milliseconds kDeafAfter{500};
constexpr milliseconds kLinger{2000};
// In stall timeouts: how long a backup or a large transaction may pause, and how long a peer that has ended
// its sending may wait for a reply.
constexpr int kHolderPatience = 20;

}  // namespace

Connection::Connection(Loop& loop, StreamPtr stream)
    : loop_(loop),
      stream_(std::move(stream)),
      input_(loop.context().budget),
      output_claim_(loop.context().budget),
      peer_(stream_->peer()) {}

// A failure that no reply was made for, such as a lack of memory, costs this client its connection.
template <class Work>
void Connection::guarded(const Work& work) {
  if (phase_ == Phase::kClosed) return;
  try {
    work();
  } catch (const std::exception& error) {
    spdlog::error("closed a client's connection: {}", error.what());
    close();
  }
}

void Connection::start() {
  opened_ = progressed_ = loop_.now();
  if (const Instant settled = loop_.demoted_at() + kTimeToLearnOfDemotion;
      may_follow_sentinels() && opened_ < settled)
    misled_from_ = settled;
  guarded([&] {
    stream_->watch(loop_, *this, interest_);
    if (!turned_away_) return;
    refuse(
        {Code::kInvalid, fmt::format("max number of clients reached: the server allows {} connections; close "
                                     "some, or raise --max-connections",
                                     context().limits.max_connections)},
        Count::kRefusedAtConnectionLimit);
  });
}

void Connection::on_ready(Interest ready, bool broken) {
  guarded([&] {
    peer_ending_ |= ready.end;
    serve(ready.read || read_needs_write_);
    if (broken && !(ready.read && wants_input())) close();
  });
}

void Connection::serve_scheduled() {
  scheduled_ = false;
  guarded([&] { serve(stream_->has_buffered() || short_of_memory_since_); });
}

void Connection::schedule() {
  if (!std::exchange(scheduled_, true)) loop_.schedule(shared_from_this());
}

void Connection::serve(bool readable) {
  if (forwarder_) take_answers();
  const Bytes unbuffered = readable && wants_input() ? receive() : Bytes();
  if (!unbuffered.empty()) {
    input_.assign(unbuffered.substr(take_requests(unbuffered)));
  } else if (!input_.empty() && !starved_) {
    input_.consume(take_requests(input_.bytes()));
  }
  if (phase_ != Phase::kClosed) send();
  if (phase_ != Phase::kClosed) settle();
}

// Returns what it read into the loop's buffer. Anything else has gone into input_.
Bytes Connection::receive() {
  std::span<char> space = loop_.read_buffer();
  const bool buffered = phase_ == Phase::kOpen && (!input_.empty() || input_.capacity() > space.size());
  if (buffered) {
    space = input_.space(starved_ ? expected_bytes() : 0);
    if (space.empty()) {
      if (!short_of_memory_since_) short_of_memory_since_ = loop_.now();
      loop_.check_soon();
      return {};
    }
  } else if (context().budget.spent()) {
    space = space.first(kAllowanceBytes);
  }
  short_of_memory_since_.reset();
  if (input_.empty() && backlog() == 0 && phase_ == Phase::kOpen && !in_request()) note_progress();

  const auto [size, stop] = stream_->read(space);
  counters().add(Count::kBytesReceived, size);
  note_moved(size);
  read_needs_write_ = stop == Stream::Stop::kNeedsWrite;
  peer_ended_ = stop == Stream::Stop::kEnded;
  peer_ending_ |= peer_ended_;
  if (stop == Stream::Stop::kBroken) close();
  if (stop == Stream::Stop::kNotTls) {
    stream_->drop_tls();
    refuse({Code::kInvalid, "this address speaks only TLS; connect with TLS"}, Count::kProtocolErrors);
  }
  if (size == 0 || phase_ != Phase::kOpen) return {};
  starved_ = false;
  if (!buffered) return {space.data(), size};
  input_.filled(size);
  return {};
}

size_t Connection::take_requests(Bytes input) {
  size_t taken = 0;
  turn_lookups_ = 0;
  leave_at_.reset();
  leave_if_demoted();
  leave_if_login_ended();
  for (unsigned i = 0;
       i < kRequestsPerTurn && turn_lookups_ < kLookupsPerTurn && taken < input.size() && can_take(); ++i) {
    const size_t size = take_request(input.substr(taken));
    if (size == 0) {
      starved_ = !awaits_commits_ && tasks_ == 0;
      break;
    }
    taken += size;
    charge_guest(1 + static_cast<double>(size) / TokenShare::kBytes);
  }
  end_round();
  if (taken > 0 && !in_request() && !backlogged()) note_progress();
  return taken;
}

void Connection::send() {
  if (is_guest()) frame_replies();
  if (backlog() == 0) return;
  // A client's pool then finds the connection closed before it sends another request, which would be lost.
  if (phase_ == Phase::kClosing && outstanding_bytes_ == 0 && tasks_ == 0) stream_->hold_for_end();
  const auto [size, stop] = stream_->write(Bytes(output_).substr(sent_));
  counters().add(Count::kBytesSent, size);
  note_moved(size);
  sent_ += size;
  if (size > 0) {
    peer_took_ = loop_.now();
    queued_at_check_ = 0;
  }
  write_needs_read_ = stop == Stream::Stop::kNeedsRead;
  if (stop != Stream::Stop::kNone && stop != Stream::Stop::kNeedsWrite && !write_needs_read_) {
    close();
  } else if (sent_ >= backlog() && backlog() < kBacklogBytes) {
    output_.erase(0, std::exchange(sent_, 0));
    framed_ = output_.size();
  }
}

// Decides what the connection waits for next.
void Connection::settle() {
  if (awaits_password_check()) {
    place_in_line_->quiet = peer_ending_;
  } else if (peer_ended_ && (input_.empty() || starved_)) {
    close_after_replies();
  }
  if (phase_ != Phase::kOpen) {
    input_.release();
    short_of_memory_since_.reset();
    if (backlog() == 0 && outstanding_bytes_ == 0 && tasks_ == 0) {
      if (std::exchange(phase_, Phase::kLingering) == Phase::kClosing) {
        stream_->end_writing();
        opened_ = progressed_ = loop_.now();
      }
      if (peer_ended_) {
        close();
        return;
      }
    }
  }
  release_spare_memory(context().budget.used() > context().budget.limit() / 4 ? kAllowanceBytes : kKeptBytes);

  const bool reading = wants_input() && !short_of_memory_since_;
  const bool has_request = !input_.empty() && !starved_;
  if ((has_request && can_take()) || (reading && stream_->has_buffered())) schedule();
  waits_for_rate_ = has_request && is_over_rate();
  if (waits_for_rate_) loop_.check_soon();
  if (forwarder_ && answers_wait_ && !backlogged()) schedule();
  const bool writing = backlog() > 0;
  const Interest interest{.read = (reading && !read_needs_write_) || (writing && write_needs_read_),
                          .write = (writing && !write_needs_read_) || (reading && read_needs_write_),
                          .end = !peer_ending_};
  if (interest != interest_) stream_->change_interest(*this, interest_ = interest);
}

void Connection::release_spare_memory(size_t kept_bytes) {
  if (input_.empty() && input_.capacity() > kept_bytes) input_.release();
  if (output_.empty() && output_.capacity() > kept_bytes) std::string().swap(output_);
  output_claim_.set(output_.capacity());
}

bool Connection::backlogged() const {
  return backlog() >= (loop_.context().budget.spent() ? kAllowanceBytes / 2 : kBacklogBytes);
}

bool Connection::can_take() const {
  if (phase_ != Phase::kOpen || tasks_ > 0 || backlogged() || is_over_rate()) return false;
  return outstanding_bytes_ == 0 || (!awaits_commits_ && loop_.commits().has_room(outstanding_bytes_));
}

bool Connection::wants_input() const {
  if (peer_ended_ || phase_ == Phase::kClosed) return false;
  // A little is always read ahead, to notice a peer that leaves while its requests wait.
  if (phase_ != Phase::kOpen || input_.size() < kAllowanceBytes / 2 || starved_) return true;
  // Many clients send a whole pipeline before they read a reply, and would block for good.
  return backlogged() && logged_in() &&
         (input_.size() < kMaxRequestBytes || loop_.now() - peer_took_ > kDeafAfter);
}

bool Connection::may_drop_peer() const {
  const Context& shared = loop_.context();
  // Guesses that were sent and left go first, so they count against nobody else.
  const size_t go_first = awaits_password_check() ? 0 : shared.guess_limit.quiet_waiters();
  return peer_ending_ && (shared.open_connections > shared.limits.max_connections / 2 + go_first ||
                          shared.budget.used() > shared.budget.limit() / 2);
}

void Connection::append_output(std::string bytes) {
  if (output_.empty()) {
    output_ = std::move(bytes);
  } else {
    output_.append(bytes);
  }
  output_claim_.set(output_.capacity());
}

std::string Connection::take_spare_output() {
  if (!output_.empty()) return {};
  output_claim_.set(0);
  return std::exchange(output_, {});
}

void Connection::close_after_replies() {
  if (phase_ == Phase::kOpen) phase_ = Phase::kClosing;
}

void Connection::refuse(const Error& error, Count reason) {
  if (phase_ != Phase::kOpen) return;
  counters().add(reason);
  // It must not pass for the reply that a task owes, or for that to a request which the client has yet to
  // send.
  const bool unasked = reason == Count::kTimedOut && input_.empty() && !in_request();
  if (tasks_ == 0 && !unasked) reply_with_refusal(error, reason);
  close_after_replies();
  note_progress();
  schedule();
}

void Connection::close() {
  if (std::exchange(phase_, Phase::kClosed) == Phase::kClosed) return;
  forwarder_.reset();
  kept_view_.reset();
  loop_.forget(*this);
  if (commit_line_) loop_.commits().abandon(*commit_line_);
  stream_->close();
}

void Connection::commit(Commit commit, size_t reply_bytes) {
  if (phase_ == Phase::kClosed) return;
  // A blind write takes far less time than one that reads. A procedure has a limit of its own.
  const size_t blind = commit.count(Operation::Kind::kPut) + commit.count(Operation::Kind::kErase);
  if (2 * commit.size() - blind > 2 * kMaxOperations && commit.procedure() == nullptr) {
    fail(Code::kInvalid,
         "a commit may have {} operations, or {} that only put and delete, since all others wait for it; "
         "split it",
         kMaxOperations, 2 * kMaxOperations);
  }
  user()->require_operations(commit.encoded());
  log_erased_ranges(commit);
  charge_guest(static_cast<double>(commit.size() - std::min<size_t>(commit.size(), 1)) /
               TokenShare::kOperations);
  if (!commit_line_) commit_line_ = std::make_shared<CommitLine>(this);
  outstanding_bytes_ += loop_.commits().add(std::move(commit), commit_line_, reply_bytes);
}

void Connection::finish_commit(const CommitResult& result, size_t bytes) {
  outstanding_bytes_ -= bytes;
  if (outstanding_bytes_ == 0) awaits_commits_ = false;
  if (result.error && result.error->code() == Code::kTimeout)
    open_version_ = std::max(open_version_, result.version);
  guarded([&] {
    if (is_guest()) note_guests_commit(result);
    reply_to_commit(result);
    note_progress();
    schedule();
  });
}

struct Connection::StepWait {
  // On any thread. Only the first call counts.
  void end() {
    if (!ended.test_and_set()) std::exchange(resume, nullptr)({});
  }

  Done<void> resume;
  Instant until;
  std::atomic_flag ended;
};

void Connection::once_step_is_confirmed(Task report) {
  // The check must end first, or the answer would be an `in_step` that nothing has confirmed. Later than
  // that, a follower that has not got to its check says `offline`.
  constexpr milliseconds kGrace(500);
  if (!context().node.doubts_step()) return report();
  const auto wait = std::make_shared<StepWait>(
      resume_with<void>([report = std::move(report)](const auto& /*result*/) mutable { report(); }),
      loop_.now() + context().node.step_patience() + kGrace);
  step_wait_ = wait;
  context().node.confirm_step([wait] { wait->end(); });
}

void Connection::resume(const std::function<void()>& then) {
  --tasks_;
  guarded([&] {
    if (login_.ended(std::chrono::steady_clock::now()) && !awaits_password_check()) return close();
    then();
    if (tasks_ == 0 || !peer_ending_) note_progress();  // a wait that is only renewed is none
    schedule();
  });
}

std::optional<ReadTier> Connection::try_read_on_loop(const std::function<void(Reader&)>& read) {
  counters().add(Count::kReads);
  const size_t reply_start = output_.size();
  const Instant began = is_guest() ? std::chrono::steady_clock::now() : Instant();
  ReadTier tier = ReadTier::kLoop;
  try {
    Reader reader(context().budget, tier, *user());
    read(reader);
    turn_lookups_ += reader.lookups();
  } catch (const NotCached&) {
    tier = ReadTier::kShort;
  } catch (const TooLong&) {
    tier = ReadTier::kLong;
  }
  if (is_guest()) charge_guest((std::chrono::steady_clock::now() - began) / TokenShare::kTime);
  if (tier == ReadTier::kLoop) return std::nullopt;
  output_.resize(reply_start);
  counters().add(Count::kPooledReads);
  return tier;
}

void Connection::run_job(ReadTier tier, Job job, Done<void> then) {
  post_job(
      context(), tier, user(), share_, std::move(job),
      resume_with<ReaderPtr>([then = std::move(then)](const std::expected<ReaderPtr, Error>& ran) mutable {
        then(ran ? std::expected<void, Error>() : std::unexpected(ran.error()));
      }));
}

void Connection::count_request() {
  counters().add(Count::kRequests);
  if (is_guest()) counters().add(Count::kGuestRequests);
}

void Connection::note_moved(size_t bytes) {
  moved_since_progress_ += bytes;
  if (moved_since_progress_ >= kProgressBytes) note_progress();
}

void Connection::note_progress() {
  progressed_ = loop_.now();
  moved_since_progress_ = 0;
}

// The kernel takes more only once much of its queue is gone, which on a narrow link takes longer than a
// stall.
void Connection::note_what_peer_took() {
  const size_t queued = stream_->queued_bytes();
  if (queued < queued_at_check_) {
    note_moved(queued_at_check_ - queued);
    peer_took_ = loop_.now();
  }
  queued_at_check_ = queued;
}

// Its further requests are kept while the budget has room. After a refusal they are read and dropped, so that
// it comes to read its replies, and the reason.
void Connection::check_deaf_peer() {
  if (!short_of_memory_since_) {
    if (!interest_.read && wants_input()) schedule();
    return;
  }
  const bool hoards =
      input_.size() >= kMaxRequestBytes && loop_.now() - std::max(peer_took_, progressed_) > kMemoryPatience;
  if (!hoards && loop_.now() - progressed_ <= context().limits.stall_timeout) return;
  refuse({Code::kNoSpace,
          fmt::format(
              "a pipeline whose replies are not read has filled the server's {} MiB of client buffers, so "
              "this request and the later ones were not run; send fewer at once, or raise --max-buffer-mb",
              context().budget.limit() / kMiB)},
         Count::kRefusedForMemory);
}

void Connection::check() {
  guarded([&] {
    if (tasks_ > 0 && login_.ended(loop_.now())) return close();  // a wait can last a week
    if (const auto wait = step_wait_.lock(); wait && loop_.now() > wait->until) wait->end();
    if (phase_ == Phase::kOpen) leave_if_login_ended();
    if (phase_ == Phase::kOpen &&
        (leave_if_demoted() || should_leave_to_read() || (leave_at_ && loop_.now() > *leave_at_))) {
      close_after_replies();
      schedule();
    }
    if (forwarder_) check_forwarder();
    if (waits_for_rate_) schedule();
    review_kept_view();
    if (backlog() > 0 || (phase_ == Phase::kLingering && is_guest())) note_what_peer_took();
    if (backlogged() && phase_ == Phase::kOpen) check_deaf_peer();
    const ServerLimits& limits = context().limits;
    const Duration age = loop_.now() - opened_;
    const Duration still = loop_.now() - progressed_;
    const auto time_out = [&](std::string_view why, milliseconds after) {
      refuse({Code::kTimeout, fmt::format("{} for {} ms; connect again", why, after.count())},
             Count::kTimedOut);
    };
    release_spare_memory(kAllowanceBytes);

    if (phase_ == Phase::kLingering && is_guest()) {
      // No kernel sends the rest after a close. The channel ends by itself once all has left.
      if (still > limits.stall_timeout) close();
    } else if (phase_ == Phase::kLingering) {
      if (still > kLinger || age > limits.stall_timeout) close();
    } else if (stream_->in_handshake() ? age > limits.stall_timeout
                                       : backlog() > 0 && still > limits.stall_timeout) {
      counters().add(Count::kTimedOut);
      close();
    } else if (awaits_password_check()) {
      // Guesses that were sent and left must not use up the connections.
      if (!peer_ending_) note_progress();
      if (still > (may_drop_peer() ? kLinger : kHolderPatience * limits.stall_timeout)) close();
    } else if (short_of_memory_since_) {
      // Memory that commits hold comes back by itself, so for that the client is only slowed down.
      const size_t budget = context().budget.limit();
      if (context().outstanding_commit_bytes > budget / 4 && expected_bytes() < budget && logged_in())
        short_of_memory_since_ = loop_.now();
      if (starved_ && loop_.now() - *short_of_memory_since_ > kMemoryPatience)
        refuse(input_.refusal(), Count::kRefusedForMemory);
      if (may_drop_peer() && still > limits.stall_timeout) return close();
      schedule();
    } else if (!logged_in() && age > limits.stall_timeout) {
      time_out("the client gave no valid password", limits.stall_timeout);
    } else if (tasks_ > 0 || outstanding_bytes_ > 0 || scheduled_) {
      // The server is the one that is busy. But clients that gave up must not use up the connections.
      if (!peer_ending_) note_progress();
      if (peer_ending_ && still > (may_drop_peer() ? 1 : kHolderPatience) * limits.stall_timeout) close();
    } else if ((starved_ || in_request()) && still > limits.stall_timeout) {
      time_out("the request stalled", limits.stall_timeout);
    } else if (holds_resources() && still > kHolderPatience * limits.stall_timeout) {
      time_out("the transfer or transaction stalled", kHolderPatience * limits.stall_timeout);
    } else if (limits.idle_timeout.count() > 0 && !subscribed() && still > limits.idle_timeout) {
      time_out("the connection was idle", limits.idle_timeout);
    }
  });
}

}  // namespace tidemark::server

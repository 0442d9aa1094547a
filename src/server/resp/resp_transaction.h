// Requests that take effect at once: those between MULTI and EXEC, or one that reads as it writes. Reads
// alone are answered from a snapshot, and writes that read nothing are a plain commit. Anything else is a
// procedure, which the store's writer runs, as is the check of what was watched.
#pragma once

#include <boost/container/small_vector.hpp>
#include <map>
#include <variant>

#include "server/resp/resp_reads.h"
#include "server/resp/resp_writes.h"

namespace tidemark::server {

class Watches {
 public:
  explicit Watches(Budget& budget) : claim_(budget) {}

  void add(Bytes key, Version version);
  [[nodiscard]] size_t bytes() const { return bytes_; }
  // Each with the version at which it was first watched.
  [[nodiscard]] const std::map<std::string, Version>& keys() const { return keys_; }

 private:
  Claim claim_;
  std::map<std::string, Version> keys_;
  size_t bytes_ = 0;
};

class Transaction final : public Procedure, public std::enable_shared_from_this<Transaction> {
 public:
  enum class Form : uint8_t { kMulti, kOneRequest };

  // `watches` may be null.
  Transaction(Form form, SessionPtr session, std::unique_ptr<Watches> watches = nullptr);

  // If one of these throws, call starve() or spoil().
  void queue_write(Arguments request);
  void queue_read(Arguments request, Point least = {});
  // For a request whose reply is known already, such as PING.
  void queue_reply(std::string reply);
  // On a follower that may forward it: each request as the primary is to have it, with its name if it is one
  // of Redis's reads.
  void add_to_script(Arguments request, Bytes plain_read);
  // Drops what is queued and what comes later, so that EXEC does nothing.
  void spoil();
  // The same for a lack of buffers. EXEC reports that, since only then is it known whether there is an ID.
  void starve(const Error& why);

  [[nodiscard]] bool spoiled() const { return spoiled_; }
  [[nodiscard]] bool can_run(const SessionPtr& session) const { return !dropped() && session == session_; }
  [[nodiscard]] size_t size() const { return queued_.size(); }
  [[nodiscard]] Bytes script() const { return script_; }
  [[nodiscard]] const std::vector<size_t>& places_of_scans() const { return places_of_scans_; }
  [[nodiscard]] Bytes plain_read() const { return plain_read_; }
  // Whether it asks for what only the node that queued it has.
  [[nodiscard]] bool needs_this_node() const {
    return reach_ == Reach::kOtherVersions || asks_for_earlier_read_;
  }
  // What EXEC says after starve().
  [[nodiscard]] std::optional<Error> starvation() const;
  [[nodiscard]] const SessionPtr& session() const { return session_; }
  [[nodiscard]] bool watches() const { return watches_ != nullptr; }
  [[nodiscard]] bool writes() const { return writes_end_ > 0; }
  // Once the writer has answered it without an error.
  [[nodiscard]] bool took_version() const { return !is_procedure() || took_version_; }
  [[nodiscard]] bool is_commit() const { return writes_end_ > 0 || watches_ || form_ == Form::kOneRequest; }
  [[nodiscard]] bool large() const { return memory() + (watches_ ? watches_->bytes() : 0) > kAllowanceBytes; }
  // The part of what it holds, and will hold, that its own claims leave out.
  [[nodiscard]] size_t uncounted_bytes() const;
  [[nodiscard]] bool only_reads_under_watch() const { return watches_ && reads_ && writes_end_ == 0; }
  // Whether EXEC waits for the connection's earlier commits. One that scans in the writer does, or a pipeline
  // of them would keep all other clients waiting.
  [[nodiscard]] bool waits_for_commits() const {
    return writes_end_ == 0 || asks_for_earlier_read_ || reads_ranges();
  }
  // It also waits if these are many, or a pipeline's replies would not fit the buffers together.
  [[nodiscard]] size_t likely_reply_bytes() const { return likely_reply_bytes_; }
  void expect_in_reply(size_t bytes) { likely_reply_bytes_ += bytes; }
  // Of the values of its writes that also read, which its commit leaves out.
  [[nodiscard]] size_t computed_bytes() const { return computed_bytes_; }
  // For a LASTREAD that comes before any read of its own.
  void follow(LastRead earlier) {
    if (asks_for_earlier_read_) earlier_read_ = earlier;
  }
  // Once it has been answered.
  [[nodiscard]] LastRead last_read() const { return last_read_; }

  Commit take_commit();
  // Both append the reply: the first of a commit, and the second of reads alone.
  void answer(const CommitResult& result, std::string& out);
  void answer(Node& node, const Snapshot& view, Reader& reader, std::string& out);
  // Makes the reply of reads alone, for the commit to give if nothing watched was written.
  void answer_ahead(Node& node, const Snapshot& view, Reader& reader);

  std::optional<Error> run(Decision& decision) override;
  [[nodiscard]] bool reads_ranges() const override { return reach_ == Reach::kRanges; }

 private:
  struct Write {
    WriteReply reply;
    uint32_t first;  // of its bytes in Commit::encoded()
    uint32_t bytes;
  };
  struct Request {
    OwnedArguments words;
    bool writes;
    Point least;
  };
  using Queued = std::variant<Write, Request, std::string>;

  void drop_all();
  [[nodiscard]] bool dropped() const { return spoiled_ || starved_; }
  // For one more step, and what it owns.
  void make_room(size_t bytes);
  void queue_request(Arguments request, bool writes, Point least = {});
  // Of the operations from that byte on, and of the whole.
  void check_from(size_t first) const;
  [[nodiscard]] bool is_procedure() const { return watches_ || (is_commit() && reads_); }
  [[nodiscard]] size_t memory() const { return queued_bytes_ + commit_.encoded().size() + script_.size(); }
  std::optional<Error> decide(Decision& decision);
  std::optional<Error> run(const Write& write, Decision& decision);

  const Form form_;
  const SessionPtr session_;  // before the claims, since it keeps their budget
  LastRead earlier_read_;
  LastRead last_read_;
  std::unique_ptr<Watches> watches_;
  Claim claim_;
  Commit commit_;
  boost::container::small_vector<Queued, 1> queued_;
  std::string script_;
  std::vector<size_t> places_of_scans_;  // in that
  Bytes plain_read_;                     // a literal
  size_t queued_bytes_ = 0;
  size_t likely_reply_bytes_ = 0;
  size_t computed_bytes_ = 0;
  size_t writes_end_ = 0;          // in queued_, past the last write
  Reach reach_ = Reach::kNothing;  // the furthest of its reads
  bool reads_ = false;             // also as part of a write
  bool gives_values_ = false;
  bool counts_erased_ = false;
  bool asks_for_earlier_read_ = false;
  bool spoiled_ = false;
  bool names_id_ = false;  // also in a request that was dropped
  std::optional<Error> starved_;
  std::optional<Reader> reader_;  // which keeps the memory of reply_ claimed
  std::string reply_;             // of the last run(), or of answer_ahead()
  bool took_version_ = false;     // in the last run()
  bool watch_failed_ = false;     // in the last run()
  double paid_ahead_ = 0;         // of its token's rate
};

}  // namespace tidemark::server

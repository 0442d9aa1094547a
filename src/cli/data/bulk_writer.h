// Turns a stream of records into pipelined commits, so that they take effect in order, and keeps the note of
// how far they got. A commit can arrive long after its import has ended. So each has an ID that is in the
// note before it is sent, and which a resume uses again. Any other import first uses those IDs up.
#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "cli/data/resume_note.h"
#include "cli/remote/lasting_client.h"

namespace tidemark::cli {

constexpr auto kNoteAdvice = "cannot note the progress, so give another --state-dir";

// Once it returns, each commit that the note's import may have sent has taken effect or never will.
void shut_out(LastingClient& primary, const ImportNote& note);

class BulkWriter {
 public:
  // Replaces the note with `done`, which then follows the acknowledgements up to the first commit that fails.
  BulkWriter(LastingClient& primary, Path note_path, ImportNote done);

  // Without a value, deletes the key. Returns whether it is time to send().
  bool put(Bytes key, std::optional<Bytes> value);
  // Commits the records so far. The note becomes `reached` once the primary has them.
  void send(const ImportNote& reached);
  // Before the last commits, so that a resume can cut them alike although the input has grown.
  void note_input_end(const RecordPrefix& end);
  // As send(), and waits for that.
  void finish(const ImportNote& reached);
  // After finish(), for commits of the caller's own, at most one more than its records. It gets their SINCE,
  // and the start of their IDs, which it numbers from 0. Both hold for a resume too. It returns the last
  // version that it made, or 0.
  void commit_apart(const ImportNote& reached,
                    const std::function<Version(Bytes id, Version since, Version present)>& commit);
  // The last call, after a failure too. Returns the note, saved.
  ImportNote stop();

 private:
  struct Sent {
    ImportNote reached;
    size_t bytes;
  };

  void require_kept();
  void send_operations(Version since);
  bool resend(const ImportNote& reached);
  void end_resending();
  void reserve_id();
  void take_replies(size_t bytes_left_in_flight);
  void advance_note(const ImportNote& reached, Version version);
  void tend();
  void save_note();

  LastingClient& primary_;
  const Path note_path_;
  const uint64_t run_;
  std::string operations_;
  size_t word_count_ = 0;

  std::mutex pipeline_mutex_;  // for the connection too; taken first
  std::deque<Sent> sent_;
  size_t bytes_in_flight_ = 0;
  uint64_t next_id_;
  uint64_t resent_end_;  // IDs below it may have been sent before the resume
  bool just_resumed_;    // the note is still the one that it began with
  Version seen_ = 0;
  std::exception_ptr failure_;  // no reply is taken after it

  std::mutex note_mutex_;
  ImportNote done_;
  bool is_saved_ = false;

  std::jthread tender_;  // since the input may pause for any time
};

}  // namespace tidemark::cli

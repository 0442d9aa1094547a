#include "cli/data/bulk_writer.h"

#include "cli/data/periodic.h"

namespace tidemark::cli {
namespace {

constexpr size_t kCommitBytes = size_t{256} << 10;
constexpr size_t kBytesInFlight = size_t{32} << 20;
constexpr Duration kNoteInterval = std::chrono::seconds(1);
// Each reservation costs a sync, and each ID that a killed import left unused costs an empty commit.
constexpr uint64_t kIdsReserved = 128;

std::string commit_id(uint64_t run, uint64_t number) { return fmt::format("import-{:x}-{}", run, number); }

std::string guarded_stem(const ImportNote& note) {
  return commit_id(note.open.run, note.committed.records) + "-if";
}

// Sends an empty commit under each ID from `first` up to `end`.
void use_up(LastingClient& primary, uint64_t first, uint64_t end,
            const std::function<std::string(uint64_t)>& id_of) {
  if (first >= end) return;
  Client& client = primary.connection();
  // An ID that the primary has forgotten is taken again, to no effect, since the range is empty.
  const std::string since = fmt::to_string(client.call({"VERSION"}).elements.at(0).integer);
  for (uint64_t number = first; number < end; ++number)
    client.send({"COMMIT", "ID", id_of(number), "SINCE", since, "DELRANGE", "a", "a"});
  for (uint64_t number = first; number < end; ++number) {
    if (const Reply reply = client.receive(); !reply.text.starts_with(code_name(Code::kIdReused)))
      reply.throw_if_error();
  }
}

void shut_out_plain(LastingClient& primary, const OpenCommits& commits) {
  use_up(primary, commits.first, commits.end,
         [&](uint64_t number) { return commit_id(commits.run, number); });
}

// They were sent as one commit, and then perhaps each alone.
void shut_out_guarded(LastingClient& primary, const ImportNote& note) {
  if (note.guarded.records <= note.committed.records) return;
  use_up(primary, 0, note.guarded.records - note.committed.records + 1,
         [&](uint64_t number) { return fmt::format("{}{}", guarded_stem(note), number); });
}

}  // namespace

void shut_out(LastingClient& primary, const ImportNote& note) {
  shut_out_plain(primary, note.open);
  shut_out_guarded(primary, note);
}

BulkWriter::BulkWriter(LastingClient& primary, Path note_path, ImportNote done)
    : primary_(primary),
      note_path_(std::move(note_path)),
      run_(done.open.run != 0 ? done.open.run : system_environment().random.next()),
      next_id_(done.open.first),
      resent_end_(done.open.end),
      just_resumed_(done.open.run != 0),
      done_(std::move(done)) {
  done_.open.run = run_;
  require_kept();
  if (done_.began == 0) done_.began = seen_;
  save_note();
  tender_ = run_periodically(kNoteInterval, [this] { tend(); });
}

bool BulkWriter::put(Bytes key, std::optional<Bytes> value) {
  operations_.append(value ? "$3\r\nPUT\r\n" : "$3\r\nDEL\r\n");
  resp::put_bulk(operations_, key);
  if (value) resp::put_bulk(operations_, *value);
  word_count_ += value ? 3 : 2;
  return operations_.size() >= kCommitBytes;
}

void BulkWriter::send(const ImportNote& reached) {
  if (word_count_ == 0) return;
  const std::lock_guard lock(pipeline_mutex_);
  take_replies(kBytesInFlight);
  if (sent_.empty()) require_kept();
  // The input was edited, and has plain records where the earlier import sent ones with conditions.
  if (just_resumed_ && sent_.empty()) shut_out_guarded(primary_, done_);
  if (next_id_ >= resent_end_ || !resend(reached)) {
    end_resending();
    reserve_id();
    sent_.push_back({reached, operations_.size()});
    bytes_in_flight_ += operations_.size();
    send_operations(seen_);
  }
  operations_.clear();
  word_count_ = 0;
}

// The node may have closed an idle connection. On a new one, it must still have what it acknowledged.
void BulkWriter::require_kept() {
  seen_ = primary_.call({"WAITVERSION", fmt::to_string(done_.version), "0"}).elements.at(0).integer;
}

void BulkWriter::send_operations(Version since) {
  const std::vector<std::string> words{"COMMIT", "ID", commit_id(run_, next_id_++), "SINCE",
                                       fmt::to_string(since)};
  std::string head;
  resp::put_array(head, words.size() + word_count_);
  for (const std::string& word : words) resp::put_bulk(head, word);
  Client& client = primary_.connection();
  client.send_encoded(head);
  client.send_encoded(operations_);
  client.flush();
}

// False if that ID had other records or is forgotten, or if its commit overtook one that had failed.
bool BulkWriter::resend(const ImportNote& reached) {
  send_operations(std::max(done_.version, done_.began));
  const Reply reply = primary_.connection().receive();
  if (reply.text.starts_with(code_name(Code::kIdReused)) || reply.text.starts_with(code_name(Code::kUnknown)))
    return false;
  reply.throw_if_error();
  const auto version = static_cast<Version>(reply.integer);
  if (version < done_.version) return false;
  advance_note(reached, version);
  return true;
}

void BulkWriter::end_resending() {
  if (next_id_ >= resent_end_) return;
  shut_out_plain(primary_, {run_, next_id_, resent_end_});
  next_id_ = resent_end_;
}

void BulkWriter::note_input_end(const RecordPrefix& end) {
  const std::lock_guard lock(note_mutex_);
  done_.input_end = end;
  is_saved_ = false;
  save_note();
}

void BulkWriter::finish(const ImportNote& reached) {
  send(reached);
  const std::lock_guard lock(pipeline_mutex_);
  end_resending();
  take_replies(0);
  advance_note(reached, done_.version);
}

// The note is saved on both sides, so that a resume never repeats a record that a condition has since seen.
void BulkWriter::commit_apart(
    const ImportNote& reached,
    const std::function<Version(Bytes id, Version since, Version present)>& commit) {
  const std::lock_guard lock(pipeline_mutex_);
  const auto save = [&] {
    const std::lock_guard note_lock(note_mutex_);
    done_.guarded = reached.committed;
    is_saved_ = false;
    save_note();
  };
  save();
  require_kept();
  const Version made =
      commit(guarded_stem(done_), just_resumed_ ? std::max(done_.version, done_.began) : seen_, seen_);
  advance_note(reached, std::max(done_.version, made));
  save();
}

ImportNote BulkWriter::stop() {
  tender_ = {};
  done_.open.end = std::max(next_id_, resent_end_);
  is_saved_ = false;
  tend();
  save_note();
  return done_;
}

void BulkWriter::reserve_id() {
  const std::lock_guard lock(note_mutex_);
  if (next_id_ < done_.open.end) return;
  done_.open.end = next_id_ + kIdsReserved;
  is_saved_ = false;
  save_note();
}

// Takes those that have arrived, and waits for as many more as it must.
void BulkWriter::take_replies(size_t bytes_left_in_flight) {
  if (failure_) std::rethrow_exception(failure_);
  try {
    while (!sent_.empty()) {
      Client& client = primary_.connection();
      const resp::Reply* reply = bytes_in_flight_ > bytes_left_in_flight ? &client.receive_in_place()
                                                                         : client.try_receive_in_place();
      if (reply == nullptr) return;
      seen_ = reply->integer;
      const Sent acknowledged = std::move(sent_.front());
      sent_.pop_front();
      bytes_in_flight_ -= acknowledged.bytes;
      advance_note(acknowledged.reached, seen_);
    }
  } catch (const Error&) {
    failure_ = std::current_exception();
    throw;
  }
}

void BulkWriter::advance_note(const ImportNote& reached, Version version) {
  const std::lock_guard lock(note_mutex_);
  const OpenCommits open{.run = run_, .first = next_id_ - sent_.size(), .end = done_.open.end};
  const Version began = done_.began;
  const RecordPrefix guarded = done_.guarded;
  const RecordPrefix input_end = done_.input_end;
  just_resumed_ &= reached.committed.records == done_.committed.records;
  done_ = reached;
  done_.began = began;
  done_.guarded = guarded;
  done_.input_end = input_end;
  done_.version = version;
  done_.open = open;
  is_saved_ = false;
}

void BulkWriter::tend() {
  try {
    if (const std::unique_lock lock(pipeline_mutex_, std::try_to_lock); lock) take_replies(SIZE_MAX);
  } catch (const std::exception&) {
    // The next send() or finish() throws it.
  }
  try {
    const std::lock_guard lock(note_mutex_);
    save_note();
  } catch (const std::exception&) {
    // The next reservation or stop() tries again, and reports it.
  }
}

void BulkWriter::save_note() {
  if (is_saved_) return;
  try {
    done_.save(note_path_);
  } catch (const Error& error) {
    fail(error.code(), "{}: {}", kNoteAdvice, error.what());
  }
  is_saved_ = true;
}

}  // namespace tidemark::cli

// Records go out in file order, as pipelined commits on one connection, so the last of a repeated key wins.
// Repeating a stretch of the file gives the same result, so a resume note may trail what was committed.
#include <deque>

#include "cli/connect.h"
#include "cli/progress.h"
#include "cli/records/record.h"
#include "cli/resume_note.h"

namespace tidemark::cli {
namespace {

constexpr size_t kCommitBytes = size_t{256} << 10;
constexpr size_t kBytesInFlight = size_t{32} << 20;
constexpr Duration kNoteInterval = std::chrono::seconds(1);

struct Position {
  uint64_t records = 0;
  uint32_t checksum = 0;
};

class Importer {
 public:
  explicit Importer(const ImportCommand& command) : file_(command.file), client_(connect(command.remote)) {
    auto info = client_.info();
    if (info["role"] != "primary") {
      fail(Code::kReadOnly, "{} is a follower: import into the primary", command.remote.address);
    }
    const Path source =
        command.file == "-" ? command.file : std::filesystem::absolute(command.file).lexically_normal();
    done_.job = fmt::format("{} {}", info["database_id"], source.string());
    note_path_ = state_directory_or_default(command.state_directory) / "imports" /
                 to_hex(bytes_of(sha256({done_.job}))).substr(0, 32);
    if (command.resume) load_note();
    skipped_ = done_.records;
    save_note();
  }

  void run(const RecordFormat& format) {
    try {
      read_and_commit(format);
    } catch (const Error& error) {
      save_note();
      if (done_.records == skipped_) throw;
      fail(error.code(), "{}. The first {} records are in; --resume goes on from there", error.what(),
           done_.records);
    }
    save_note();
    progress_.update(file_.bytes_read(), 1);
    std::string outcome = fmt::format("Imported {} records", done_.records - skipped_);
    if (skipped_ > 0) outcome += fmt::format(" after the {} already in", skipped_);
    if (done_.records > 0) outcome += fmt::format(", up to version {}", done_.version);
    progress_.finish(outcome);
  }

 private:
  struct Sent {
    Position end;
    size_t bytes;
  };

  void load_note() {
    const auto note = ResumeNote::load(note_path_);
    if (!note || note->records == 0) return;
    client_.send({"WAITVERSION", fmt::to_string(note->version), "0"});
    if (const Reply reply = client_.receive(); reply.is_error()) {
      fail(Code::kInvalid, "the primary no longer shows the earlier import ({}): run again without --resume",
           reply.text);
    }
    done_ = *note;
  }

  void save_note() {
    done_.save(note_path_);
    next_note_ = Instant::clock::now() + kNoteInterval;
  }

  void read_and_commit(const RecordFormat& format) {
    std::exception_ptr bad_input;
    try {
      format.read(file_, [this](Bytes key, Bytes value) { add(key, value); });
    } catch (const Error&) {
      if (node_failed_) throw;
      bad_input = std::current_exception();
    }
    // Everything before a bad line goes in, so that the outcome does not depend on where commits were cut.
    commit(0);
    if (bad_input) std::rethrow_exception(bad_input);
    if (read_.records < skipped_) fail_changed_file();
  }

  void add(Bytes key, Bytes value) {
    if (key.empty() || key.size() > kMaxKeyBytes) {
      throw BadRecord(fmt::format("the key has {} bytes, and must have 1 to {}", key.size(), kMaxKeyBytes));
    }
    if (value.size() > kMaxValueBytes) {
      throw BadRecord(fmt::format("the value has {} bytes, and may have {}", value.size(), kMaxValueBytes));
    }
    const size_t start = operations_.size();
    operations_.append("$3\r\nPUT\r\n");
    resp::put_bulk(operations_, key);
    resp::put_bulk(operations_, value);
    read_.checksum = crc32c(Bytes(operations_).substr(start), read_.checksum);

    if (++read_.records <= skipped_) {
      operations_.clear();
      if (read_.records == skipped_ && read_.checksum != done_.checksum) fail_changed_file();
      if (read_.records % 1024 == 0) progress_.update(file_.bytes_read(), file_.fraction());
      return;
    }
    ++operation_count_;
    if (operations_.size() >= kCommitBytes) commit(kBytesInFlight);
  }

  // Sends the operations so far, and waits until no more than `bytes_left_in_flight` lack their reply.
  void commit(size_t bytes_left_in_flight) {
    node_failed_ = true;
    if (operation_count_ > 0) {
      std::string head;
      resp::put_array(head, 1 + 3 * std::exchange(operation_count_, 0));
      resp::put_bulk(head, "COMMIT");
      client_.send_encoded(head);
      client_.send_encoded(operations_);
      sent_.push_back({read_, operations_.size()});
      bytes_in_flight_ += operations_.size();
      operations_.clear();
    }
    while (bytes_in_flight_ > bytes_left_in_flight || (!sent_.empty() && client_.wait_for_reply({}))) {
      done_.version = client_.receive_in_place().integer;
      done_.records = sent_.front().end.records;
      done_.checksum = sent_.front().end.checksum;
      bytes_in_flight_ -= sent_.front().bytes;
      sent_.pop_front();
    }
    node_failed_ = false;
    if (Instant::clock::now() >= next_note_) save_note();
    progress_.update(file_.bytes_read(), file_.fraction());
  }

  [[noreturn]] void fail_changed_file() const {
    fail(Code::kInvalid,
         "{} no longer begins with the {} records that were imported: run again without --resume",
         file_.name(), skipped_);
  }

  InputFile file_;
  Client client_;
  Progress progress_{"Importing"};
  Path note_path_;
  ResumeNote done_;  // what the primary has acknowledged
  Instant next_note_;
  uint64_t skipped_ = 0;
  Position read_;
  std::string operations_;
  size_t operation_count_ = 0;
  std::deque<Sent> sent_;
  size_t bytes_in_flight_ = 0;
  bool node_failed_ = false;  // stays set if commit() throws
};

}  // namespace

void run_import(const ImportCommand& command) {
  Importer(command).run(choose_format(command.format, command.file));
}

}  // namespace tidemark::cli

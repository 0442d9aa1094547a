// Records are committed as they are read for as long as their keys ascend. From the first that does not, the
// rest are sorted first, because a tree takes ascending keys several times faster and leaves its pages full.
// Repeating a stretch of the work gives the same result, so the resume note may trail what was committed.
#include "cli/data/bulk_writer.h"
#include "cli/data/record_sorter.h"
#include "cli/remote/connect.h"
#include "cli/shell/progress.h"

namespace tidemark::cli {
namespace {

constexpr Duration kNoteInterval = std::chrono::seconds(1);
constexpr auto kSortAdvice = "cannot sort the input, so give --temp-dir or --no-sort";

void check_sizes(Bytes key, Bytes value) {
  if (key.empty() || key.size() > kMaxKeyBytes) {
    throw BadRecord(fmt::format("the key has {} bytes, and must have 1 to {}", key.size(), kMaxKeyBytes));
  }
  if (value.size() > kMaxValueBytes) {
    throw BadRecord(fmt::format("the value has {} bytes, and may have {}", value.size(), kMaxValueBytes));
  }
}

void with_advice(std::string_view advice, const auto& action) {
  try {
    action();
  } catch (const Error& error) {
    fail(error.code(), "{}: {}", advice, error.what());
  }
}

class Importer {
 public:
  explicit Importer(const ImportCommand& command)
      : command_(command), file_(command.file), client_(connect_to_primary(command.remote)) {
    auto info = client_.info();
    if (info["role"] != "primary") {
      fail(Code::kReadOnly, "{} is a follower: import into the primary", command.remote.address);
    }
    const Path source =
        command.file == "-" ? command.file : std::filesystem::absolute(command.file).lexically_normal();
    note_path_ = state_directory_or_default(command.state_directory) / "imports" /
                 to_hex(bytes_of(sha256({info["database_id"], source.native()}))).substr(0, 32);
    if (command.resume) load_note();
    done_ = earlier_;
    save_note();
  }

  void run() {
    try {
      read_and_commit();
    } catch (const Error& error) {
      save_note();
      if (done_.version == earlier_.version) throw;
      fail(error.code(), "{}. The first {} records are in{}; --resume goes on from there", error.what(),
           done_.committed.records, done_.sorted.records > 0 ? ", and some of the others" : "");
    }
    save_note();
    const uint64_t skipped = earlier_.committed.records;
    std::string outcome = fmt::format("Imported {} records", read_.records - skipped);
    if (skipped > 0) outcome += fmt::format(" after the {} already in", skipped);
    if (read_.records > 0) outcome += fmt::format(", up to version {}", done_.version);
    progress_.finish(outcome, file_.bytes_read());
  }

 private:
  void load_note() {
    earlier_ = ImportNote::load(note_path_).value_or(ImportNote{});
    if (earlier_.version == 0) return;
    client_.send({"WAITVERSION", fmt::to_string(earlier_.version), "0"});
    if (const Reply reply = client_.receive(); reply.is_error()) {
      fail(Code::kInvalid, "the primary no longer shows the earlier import ({}): run again without --resume",
           reply.text);
    }
  }

  void save_note() {
    with_advice("cannot note the progress, so give another --state-dir", [&] { done_.save(note_path_); });
    next_note_ = Instant::clock::now() + kNoteInterval;
  }

  void read_and_commit() {
    std::exception_ptr bad_input;
    try {
      const RecordSink sink = [this](Bytes key, RecordValue value) { take(key, value); };
      if (command_.key_column.empty()) {
        choose_format(command_.format, command_.file).read(file_, sink);
      } else {
        read_spreadsheet(file_, command_.key_column, command_.key_prefix, sink);
      }
    } catch (const Error&) {
      if (is_taking_) throw;
      bad_input = std::current_exception();
    }
    if (read_.records < std::max(earlier_.committed.records, earlier_.sorted.records)) {
      if (bad_input) std::rethrow_exception(bad_input);
      fail_changed_input();
    }
    // Everything before a bad line goes in, so that the outcome does not depend on where commits were cut.
    if (sorter_) commit_sorted();
    writer_.finish({.committed = read_});
    if (bad_input) std::rethrow_exception(bad_input);
  }

  void take(Bytes key, RecordValue value) {
    check_sizes(key, value.value_or(""));
    is_taking_ = true;
    const RecordPrefix before = read_;
    read_.extend(key, value);
    for (const RecordPrefix& known : {earlier_.committed, earlier_.sorted}) {
      if (read_.records == known.records && read_ != known) fail_changed_input();
    }
    if (read_.records > earlier_.committed.records) {
      const bool was_sorted = read_.records <= earlier_.sorted.records;
      if (!sorter_ && (was_sorted || (command_.sort && key < last_key_))) start_sorting(before);
      if (!sorter_) {
        last_key_ = key;
        if (writer_.put(key, value)) send({.committed = read_});
      } else if (!was_sorted || key > earlier_.last_sorted_key) {
        with_advice(kSortAdvice, [&] { sorter_->add(key, value); });
      }
    }
    if (file_.bytes_read() != reported_bytes_)
      progress_.update(reported_bytes_ = file_.bytes_read(), file_.fraction());
    is_taking_ = false;
  }

  void start_sorting(const RecordPrefix& unsorted) {
    unsorted_ = unsorted;
    writer_.send({.committed = unsorted});
    sorter_.emplace(temp_directory_or_default(command_.temp_directory), command_.sort_bytes);
    progress_.rename("Sorting");
  }

  void commit_sorted() {
    with_advice(kSortAdvice, [&] { sorter_->finish(); });
    progress_.restart("Importing in key order");
    uint64_t bytes = 0;
    sorter_->drain([&](Bytes key, RecordValue value) {
      bytes += key.size() + value.value_or("").size();
      if (!writer_.put(key, value)) return;
      send({.committed = unsorted_, .sorted = read_, .last_sorted_key = std::string(key)});
      progress_.update(bytes, sorter_->fraction_drained());
    });
  }

  void send(const ImportNote& reached) {
    writer_.send(reached);
    if (Instant::clock::now() >= next_note_) save_note();
  }

  [[noreturn]] void fail_changed_input() const {
    fail(Code::kInvalid,
         "{} no longer begins with the records that were imported: run again without --resume", file_.name());
  }

  const ImportCommand& command_;
  InputFile file_;
  Client client_;
  Progress progress_{"Importing"};
  uint64_t reported_bytes_ = 0;

  Path note_path_;
  Instant next_note_;
  ImportNote earlier_;  // what is being resumed
  ImportNote done_;
  BulkWriter writer_{client_, done_};

  RecordPrefix read_;
  RecordPrefix unsorted_;
  std::string last_key_;
  std::optional<RecordSorter> sorter_;
  bool is_taking_ = false;  // stays set after a failure that is not the input's
};

}  // namespace

void run_import(const ImportCommand& command) {
  if (!command.key_column.empty() && command.format == kJsonLines.name)
    fail(Code::kInvalid, "--key-column is for CSV; in JSON Lines, a value may be an object already");
  Importer(command).run();
}

}  // namespace tidemark::cli

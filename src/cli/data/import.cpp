// Records are committed as they are read for as long as their keys ascend. From the first that does not, the
// rest are sorted first, because a tree takes ascending keys several times faster and leaves its pages full.
// The resume note trails what was committed. A resume cuts the same commits, and sends them under the same
// IDs.
#include "cli/data/bulk_writer.h"
#include "cli/data/guarded_writer.h"
#include "cli/data/import_attempt.h"
#include "cli/data/import_slot.h"
#include "cli/data/record_sorter.h"
#include "cli/remote/connect.h"
#include "cli/shell/progress.h"

namespace tidemark::cli {
namespace {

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
  Importer(const ImportCommand& command, Path state_directory, std::optional<ImportAttempt> attempt)
      : command_(command),
        file_(command.file),
        state_directory_(std::move(state_directory)),
        attempt_(std::move(attempt)) {}

  void run() {
    try {
      read_and_commit();
    } catch (const Error& error) {
      if (!writer_) throw;
      const ImportNote done = writer_->stop();
      if (done.version == earlier_.version) throw;
      fail(error.code(), "{}. The first {} records are in{}; --resume goes on from there", error.what(),
           done.committed.records, done.sorted.records > 0 ? ", and some of the others" : "");
    }
    const Version version = writer_->stop().version;
    const uint64_t skipped = earlier_.committed.records;
    std::string outcome = fmt::format("Imported {} records",
                                      read_.records - skipped - guarded_->skipped() - guarded_->undecided());
    if (skipped > 0) outcome += fmt::format(" after the {} already in", skipped);
    if (version > 0) outcome += fmt::format(", up to version {}", version);
    if (guarded_->skipped() > 0)
      outcome += fmt::format(", and skipped {} that had changed", guarded_->skipped());
    progress_.finish(outcome, file_.bytes_read());
    if (guarded_->undecided() == 0) return;
    fail(Code::kConflict,
         "the conditions of {} records could not be decided; check the keys that were left out, and import "
         "the lines that you still want without their {}",
         guarded_->undecided(), kIfUnwrittenField);
  }

 private:
  // Once the first record is read, or there is none.
  void begin() {
    if (attempt_) with_advice(kNoteAdvice, [&] { attempt_->name_first_record(read_); });
    primary_.emplace(command_.remote.address, client_options(command_.remote),
                     LastingClient::Connect(connect_to_primary));
    if (primary_->info("role") != "primary") {
      fail(Code::kReadOnly, "{} is a follower: import into the primary", command_.remote.address);
    }
    try {
      slot_.emplace(state_directory_, command_.remote.address, primary_->info("database_id"), command_.file,
                    read_, command_.resume);
    } catch (const Error& error) {
      if (error.code() == Code::kInvalid) throw;
      fail(error.code(), "{}: {}", kNoteAdvice, error.what());
    }
    if (!slot_->earlier()) fail_changed_input();
    earlier_ = *slot_->earlier();
    if (!shows(earlier_.version)) {
      fail(Code::kInvalid,
           "the primary no longer shows version {} of the earlier import: run again without --resume",
           earlier_.version);
    }
    for (const ImportNote& note : slot_->ended()) {
      if (note.open.run != earlier_.open.run) shut_out(*primary_, note);
    }
    writer_.emplace(*primary_, slot_->path(), earlier_);
    guarded_.emplace(*primary_);
    if (attempt_) attempt_->withdraw();
  }

  [[nodiscard]] bool shows(Version version) {
    if (static_cast<Version>(primary_->call({"VERSION"}).elements.at(0).integer) < version) return false;
    try {
      primary_->call({"WAITVERSION", fmt::to_string(version), "0"});
      return true;
    } catch (const Error& error) {
      if (error.code() != Code::kAbandoned) throw;
      return false;
    }
  }

  void read_and_commit() {
    std::exception_ptr bad_input;
    try {
      const RecordSink sink = [this](Bytes key, RecordValue value, const Guard& guard) {
        take(key, value, guard);
      };
      if (command_.key_column.empty()) {
        choose_format(command_.format, command_.file).read(file_, sink);
      } else {
        read_spreadsheet(file_, command_.key_column, command_.key_prefix, sink);
      }
    } catch (const Error&) {
      if (is_taking_) throw;
      bad_input = std::current_exception();
    }
    if (!writer_) {
      if (bad_input) std::rethrow_exception(bad_input);
      begin();
    }
    if (read_.records < std::max(earlier_.committed.records, earlier_.sorted.records)) {
      if (bad_input) std::rethrow_exception(bad_input);
      fail_changed_input();
    }
    // A later import may have failed before it could leave word of itself.
    if (earlier_.finished && !bad_input && read_.records == earlier_.committed.records) {
      fail(Code::kInvalid,
           "the last import of {} that sent anything was finished. To import it again, leave out --resume",
           file_.name());
    }
    // Everything before a bad line goes in, so that the outcome does not depend on where commits were cut.
    writer_->note_input_end(read_);
    commit_all(!bad_input);
    if (bad_input) std::rethrow_exception(bad_input);
  }

  void commit_all(bool finished) {
    commit_guarded(read_);
    if (sorter_) commit_sorted(read_);
    writer_->finish({.committed = read_, .finished = finished});
  }

  void take(Bytes key, RecordValue value, const Guard& guard) {
    if (guard.value) check_sizes(key, guard.value->value_or(""));
    check_sizes(key, value.value_or(""));
    is_taking_ = true;
    const RecordPrefix before = read_;
    read_.extend(key, value, guard);
    if (!writer_) begin();
    for (const RecordPrefix& known : {earlier_.committed, earlier_.sorted}) {
      if (read_.records == known.records && !read_.matches(known)) fail_changed_input();
    }
    if (read_.records > earlier_.committed.records) {
      guard ? take_guarded(key, value, guard, before) : take_plain(key, value, before);
      if (read_.matches(earlier_.input_end)) {
        commit_all(false);
        // Or the next resume would cut here again, and use up the IDs of the commits that follow.
        writer_->note_input_end({});
      }
    }
    if (!guard) last_key_ = key;
    if (file_.bytes_read() != reported_bytes_)
      progress_.update(reported_bytes_ = file_.bytes_read(), file_.fraction());
    is_taking_ = false;
  }

  void take_plain(Bytes key, RecordValue value, const RecordPrefix& before) {
    commit_guarded(before);
    const bool was_sorted = read_.records <= earlier_.sorted.records;
    if (!sorter_ && (was_sorted || (command_.sort && key < last_key_))) start_sorting(before);
    if (!sorter_) {
      if (writer_->put(key, value)) writer_->send({.committed = read_});
    } else if (!was_sorted || key > earlier_.last_sorted_key) {
      with_advice(kSortAdvice, [&] { sorter_->add(key, value); });
    }
  }

  // Its condition must see every record before it.
  void take_guarded(Bytes key, RecordValue value, const Guard& guard, const RecordPrefix& before) {
    if (sorter_) commit_sorted(before);
    if (guarded_->empty()) writer_->finish({.committed = before});
    // The input may have grown since the earlier import cut a commit at its end.
    if (guarded_->put(key, value, guard) || read_.matches(earlier_.guarded)) commit_guarded(read_);
  }

  void commit_guarded(const RecordPrefix& reached) {
    if (guarded_->empty()) return;
    writer_->commit_apart({.committed = reached}, [this](Bytes id, Version since, Version present) {
      return guarded_->commit(id, since, present);
    });
  }

  void start_sorting(const RecordPrefix& unsorted) {
    unsorted_ = unsorted;
    writer_->send({.committed = unsorted});
    sorter_.emplace(temp_directory_or_default(command_.temp_directory), command_.sort_bytes);
    progress_.rename("Sorting");
  }

  void commit_sorted(const RecordPrefix& sorted) {
    with_advice(kSortAdvice, [&] { sorter_->finish(); });
    progress_.restart("Importing in key order");
    uint64_t bytes = 0;
    sorter_->drain([&](Bytes key, RecordValue value) {
      bytes += key.size() + value.value_or("").size();
      if (!writer_->put(key, value)) return;
      writer_->send({.committed = unsorted_, .sorted = sorted, .last_sorted_key = std::string(key)});
      progress_.update(bytes, sorter_->fraction_drained());
    });
    sorter_.reset();
  }

  [[noreturn]] void fail_changed_input() const {
    fail(Code::kInvalid,
         "{} no longer begins with the records that were imported: run again without --resume", file_.name());
  }

  const ImportCommand& command_;
  InputFile file_;
  const Path state_directory_;
  std::optional<ImportAttempt> attempt_;
  std::optional<LastingClient> primary_;
  Progress progress_{"Importing"};
  uint64_t reported_bytes_ = 0;

  std::optional<ImportSlot> slot_;
  ImportNote earlier_;  // what is being resumed
  std::optional<BulkWriter> writer_;
  std::optional<GuardedWriter> guarded_;  // only one of the two has records at a time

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
  const Path state_directory = state_directory_or_default(command.state_directory);
  std::optional<ImportAttempt> attempt;
  if (!command.resume)
    with_advice(kNoteAdvice, [&] { attempt.emplace(state_directory, command.file, command.remote.address); });
  Importer(command, state_directory, std::move(attempt)).run();
}

}  // namespace tidemark::cli

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <deque>

#include "base/attempt.h"
#include "cli/data/pin_keeper.h"
#include "cli/data/resume_note.h"
#include "cli/records/record.h"
#include "cli/remote/connect.h"
#include "cli/remote/lasting_client.h"
#include "cli/remote/slices.h"
#include "cli/remote/status_text.h"
#include "cli/shell/progress.h"
#include "io/spare_threads.h"

namespace tidemark::cli {
namespace {

constexpr Bytes kKeysPerRequest = "10000";
constexpr Duration kExportNoteInterval = std::chrono::seconds(2);

class Exporter {
 public:
  Exporter(const ExportCommand& command, Attempt at)
      : command_(command),
        at_(std::move(at)),
        format_(choose_format(command.format, command.output)),
        options_(client_options(command.remote)),
        clients_{new_client(), new_client()},
        note_path_(std::filesystem::absolute(command.output).string() + ".resume") {}

  void run() {
    done_ = {.job = fmt::format("{} {} {} {}", clients_[0].info("database_id"), format_.name,
                                to_hex(bytes_of(sha256({command_.start}))), command_.end),
             .next_key = command_.start,
             .holder = system_environment().random.next()};
    slice_ = slice_to_export();
    if (!slice_.is_null()) done_.job += to_hex(bytes_of(sha256({serialize(slice_)})));
    const bool resumed = command_.resume && !at_.again && load_note();
    // Its lock comes first, since the pin may be that of an export that still runs.
    OutputFile file(command_.output, resumed ? std::optional(done_.bytes) : std::nullopt);
    PinKeeper keeper(new_client(), done_.holder, command_.pin);
    if (!resumed) {
      end_earlier_pin();
      done_.version = keeper.keep_current();
    } else if (!keeper.keep(done_.version)) {
      fail(Code::kExpired,
           "the node no longer holds version {} of the unfinished export: run again without --resume",
           done_.version);
    }
    version_ = fmt::to_string(done_.version);
    try {
      plan_ranges();
      write_file(file, resumed);
    } catch (const Error& error) {
      // Without a note, nothing can go on from here. A silent node would only keep us waiting again.
      if (!resumed && !has_note_ && error.code() != Code::kTimeout) keeper.release(done_.version);
      throw;
    }
    keeper.release(done_.version);
  }

 private:
  // Null for one with bounds, which must lie within any slice.
  Json slice_to_export() {
    if (!command_.start.empty() || !command_.end.empty()) return nullptr;
    return field_of(boost::json::parse(clients_[0].call({"STATUS"}).text), "slice");
  }

  // After the pin, whose ranges are those that the node had both before and after it.
  void plan_ranges() {
    if (slice_to_export() != slice_) fail(Code::kOutside, "the node's slice has just changed: run it again");
    if (slice_.is_null()) return ranges_.push_back({done_.next_key, command_.end});
    for (const KeyRange& range : ranges_of(slice_)) {
      if (!range.ends_by(done_.next_key))
        ranges_.push_back({std::max(range.low, done_.next_key), range.high});
    }
  }

  void write_file(OutputFile& file, bool resumed) {
    if (!resumed) {
      if (file.is_regular()) std::filesystem::remove(note_path_);
      file.write(format_.header);
    }
    const bool is_whole = !resumed && command_.start.empty() && command_.end.empty();
    if (!ranges_.empty())
      copy_records(file, is_whole ? figure("store_tree_bytes") + figure("store_unsaved_bytes") : 0);
    file.finish();
    if (file.is_regular()) std::filesystem::remove(note_path_);
    const std::string part = slice_.is_null() ? "" : ", only of the slice " + text_of(slice_.at("name"));
    progress_.finish(fmt::format("Exported {} records of version {}{}", done_.records, version_, part),
                     file.size());
  }

  [[nodiscard]] LastingClient new_client() const {
    LastingClient client(at_.address, options_);
    require_database(client.info(), at_.address, at_.database);
    return client;
  }

  // Zero if the node's release lacks it.
  [[nodiscard]] double figure(const std::string& field) const {
    return std::strtod(clients_[0].info(field).c_str(), nullptr);
  }

  bool load_note() {
    const auto note = ExportNote::load(note_path_);
    if (!note) return false;
    if (note->job != done_.job) {
      fail(Code::kInvalid,
           "the unfinished export is of another database, format or range: run again without --resume");
    }
    const uint64_t holder = note->holder != 0 ? note->holder : done_.holder;
    done_ = *note;
    done_.holder = holder;
    return true;
  }

  // That of an unfinished export which this one replaces. It may be why the node has no room for another.
  void end_earlier_pin() const {
    const auto note = attempt([&] { return ExportNote::load(note_path_); }).value_or(std::nullopt);
    if (note && note->holder != 0) PinKeeper(new_client(), note->holder, command_.pin).release(note->version);
  }

  void request_next(LastingClient& client) {
    done_.next_key = ranges_.front().low;
    client.ask({"AT", version_, "RANGE", done_.next_key, ranges_.front().high, "LIMIT", kKeysPerRequest});
  }

  // `expected_bytes` estimates the keys and values, or is zero.
  void copy_records(OutputFile& file, double expected_bytes) {
    std::string text;
    std::string written;
    std::optional<SpareTask> writing;
    double copied_bytes = 0;
    done_.bytes = file.size();
    request_next(clients_[0]);
    // The two connections take turns, so that the node reads one piece while the last is written out.
    for (size_t turn = 0, more = 1; more != 0; turn ^= 1) {
      const resp::Reply& reply = clients_[turn].answer();
      const auto& words = reply.elements.at(2).elements;
      if (reply.elements.at(3).integer != 0) {
        ranges_.front().low = std::string(words.at(words.size() - 2).text) + '\0';
      } else {
        ranges_.pop_front();
      }
      more = ranges_.size();
      if (more != 0) request_next(clients_[turn ^ 1]);
      text.clear();
      for (size_t index = 0; index + 1 < words.size(); index += 2) {
        format_.append(text, words[index].text, words[index + 1].text);
        copied_bytes += words[index].text.size() + words[index + 1].text.size();
      }
      done_.records += words.size() / 2;
      done_.bytes += text.size();
      if (writing) writing->finish();
      written.swap(text);
      writing.emplace(system_spare_threads().start([&, note = done_, more] {
        file.write(written);
        if (more != 0) save_note_if_due(file, note);
      }));
      progress_.update(done_.bytes,
                       expected_bytes > 0 ? std::optional(copied_bytes / expected_bytes) : std::nullopt);
    }
    writing->finish();
  }

  void save_note_if_due(OutputFile& file, const ExportNote& note) {
    if (!file.is_regular() || Instant::clock::now() < next_note_) return;
    file.keep();
    note.save(note_path_);
    has_note_ = true;
    next_note_ = Instant::clock::now() + kExportNoteInterval;
  }

  const ExportCommand& command_;
  const Attempt at_;
  const RecordFormat& format_;
  ClientOptions options_;
  std::array<LastingClient, 2> clients_;
  Path note_path_;
  ExportNote done_;
  Json slice_;
  std::deque<KeyRange> ranges_;  // that are left
  Instant next_note_;
  bool has_note_ = false;
  std::string version_;
  Progress progress_{"Exporting"};
};

}  // namespace

void run_export(const ExportCommand& command) {
  if (command.pin < std::chrono::seconds(1) || command.pin > kLongestPin)
    fail(Code::kInvalid, "--pin must be from 1s to 168h");
  if (command.resume && command.output == "-") fail(Code::kInvalid, "--resume needs --output");
  start_over_until_done(command.remote.address, client_options(command.remote), command.output,
                        [&](const Attempt& at) { Exporter(command, at).run(); });
}

}  // namespace tidemark::cli

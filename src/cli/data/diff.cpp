// Merges a backup's records with a running node's, both in key order, and writes what would turn the node's
// into the backup's. Each key stands alone, so the node's are read as they are, with no pin.
#include <thread>

#include "cli/remote/connect.h"
#include "cli/remote/lasting_client.h"
#include "cli/shell/files.h"
#include "cli/shell/progress.h"
#include "replica/offline/backup_file.h"

namespace tidemark::cli {
namespace {

constexpr Bytes kKeysPerRequest = "10000";

class LiveRecords {
 public:
  LiveRecords(LastingClient& client, const KeyRange& range) : client_(client), rest_(range) {}

  // Null after the last.
  const std::pair<std::string, std::string>* front() {
    if (next_ == fetched_.size() && more_) fetch();
    return next_ < fetched_.size() ? &fetched_[next_] : nullptr;
  }
  void pop() { ++next_; }

 private:
  void fetch() {
    const resp::Reply& reply = client_.call({"RANGE", rest_.low, rest_.high, "LIMIT", kKeysPerRequest});
    const auto& words = reply.elements.at(2).elements;
    fetched_.clear();
    next_ = 0;
    for (size_t i = 0; i + 1 < words.size(); i += 2) fetched_.emplace_back(words[i].text, words[i + 1].text);
    more_ = reply.elements.at(3).integer != 0;
    if (more_) rest_.low = fetched_.at(fetched_.size() - 1).first + '\0';
  }

  LastingClient& client_;
  KeyRange rest_;
  std::vector<std::pair<std::string, std::string>> fetched_;
  size_t next_ = 0;
  bool more_ = true;
};

class Differences {
 public:
  Differences(LastingClient& client, const KeyRange& range, const Path& output)
      : live_(client, range), output_(output) {}

  // For each of the backup's records in the range, in order.
  void take(Bytes key, Bytes value) {
    delete_before(key);
    const auto* now = live_.front();
    const bool present = now != nullptr && now->first == key;
    if (!present || now->second != value) {
      append_json_record(line_, key, value);
      end_line();
      ++(present ? changed_ : missing_);
    }
    if (present) live_.pop();
  }

  // Returns the outcome, in words.
  std::string finish() {
    delete_before(std::nullopt);
    output_.finish();
    return fmt::format("{} records to change back, {} to put back and {} to delete", changed_, missing_,
                       added_);
  }
  [[nodiscard]] uint64_t bytes() const { return output_.size(); }

 private:
  void delete_before(std::optional<Bytes> key) {
    for (const auto* now = live_.front(); now != nullptr && (!key || now->first < *key);
         now = live_.front()) {
      append_json_deletion(line_, now->first);
      end_line();
      ++added_;
      live_.pop();
    }
  }

  void end_line() {
    output_.write(line_ += '\n');
    line_.clear();
  }

  LiveRecords live_;
  OutputFile output_;
  std::string line_;
  uint64_t changed_ = 0;
  uint64_t missing_ = 0;
  uint64_t added_ = 0;
};

// The file is for the primary, so it must not leave out commits that a follower has yet to get.
void await_earlier_commits(LastingClient& client, const std::string& address) {
  using namespace std::chrono_literals;
  const auto began = std::chrono::steady_clock::now();
  for (auto waited = 0ms; waited < 3s; std::this_thread::sleep_for(100ms)) {
    waited = std::chrono::floor<std::chrono::milliseconds>(std::chrono::steady_clock::now() - began);
    auto info = Client::parse_info(client.call({"INFO"}).text);
    if (info["role"] != "follower") return;
    if (info["state"] == "in_step" && std::stoll(info["lag_ms"]) <= waited.count()) return;
  }
  fail(Code::kReadOnly, "{} is a follower that lags, so it may lack the commits to undo; give the primary",
       address);
}

}  // namespace

void run_diff(const DiffCommand& command) {
  const KeyRange range{command.start, command.end};
  if (!range.high.empty() && range.high <= range.low) fail(Code::kInvalid, "--end must come after --start");
  LastingClient client(command.remote.address, client_options(command.remote),
                       LastingClient::Connect(connect_to_primary));
  client.follow_the_primary();
  // By a call, so that the client knows from here on that a switchover is worth waiting for.
  const std::string database = Client::parse_info(client.call({"INFO"}).text)["database_id"];
  const Environment environment = system_environment();
  Progress progress("Comparing");
  BackupFile backup(
      environment.disk, command.backup, system_spare_threads(),
      [&](uint64_t done, uint64_t total) { progress.update(done, static_cast<double>(done) / total); });
  if (const std::string own = to_hex(bytes_of(database_id_of(backup.key()))); own != database) {
    fail(Code::kInvalid, "{} is of database {}, and the node of database {}", command.backup.string(), own,
         database);
  }

  await_earlier_commits(client, command.remote.address);
  Differences differences(client, range, command.output);
  backup.verify(environment, temp_directory_or_default({}), [&](Bytes key, Bytes value) {
    if (range.contains(key)) differences.take(key, value);
    return true;
  });
  const std::string outcome = differences.finish();
  progress.finish(fmt::format("Against version {}: {}", backup.position().version(), outcome),
                  differences.bytes());
}

}  // namespace tidemark::cli

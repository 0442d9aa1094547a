#include "cli/data/guarded_writer.h"

#include <map>

#include "cli/shell/text.h"
#include "store/commit.h"

namespace tidemark::cli {
namespace {

constexpr size_t kGuardedCommitBytes = size_t{1} << 20;
// Each may lie in a page of its own.
constexpr size_t kCommitRecords = 4096;

}  // namespace

bool GuardedWriter::put(Bytes key, RecordValue value, const Guard& guard) {
  Record& record = records_.emplace_back(std::string(key), std::optional<std::string>(value));
  std::vector<std::string>& words = record.conditions;
  if (guard.value) words.insert(words.end(), {*guard.value ? "IF" : "IFABSENT", record.key});
  if (guard.value && *guard.value) words.emplace_back(**guard.value);
  // Last, since another value shows a change even where this cannot be decided.
  if (guard.unwritten_since)
    words.insert(words.end(), {"IFUNWRITTEN", record.key, std::to_string(*guard.unwritten_since)});
  bytes_ += key.size() + value.value_or("").size();
  record.may_be_undecided = guard.unwritten_since.has_value();
  for (const std::string& word : words) bytes_ += word.size();
  return bytes_ >= kGuardedCommitBytes || records_.size() >= kCommitRecords;
}

Version GuardedWriter::commit(Bytes id, Version since, Version present) {
  const std::vector<Record> records = std::exchange(records_, {});
  bytes_ = 0;
  // A full disk can refuse one commit and take the next, so a key's later records wait for later rounds.
  std::vector<std::vector<const Record*>> rounds;
  std::map<Bytes, size_t> counts;
  for (const Record& record : records) {
    const size_t round = counts[record.key]++;
    if (round == rounds.size()) rounds.emplace_back();
    rounds[round].push_back(&record);
  }
  // Once the IDs are forgotten, the conditions alone make a repeat safe, unless a key comes twice.
  if (rounds.size() == 1) since = present;
  auto next_id = [&, number = 0]() mutable { return fmt::format("{}{}", id, number++); };
  Version version = 0;
  send(records, next_id(), since);
  if (receive(version) == Outcome::kMade) return version;
  Refused refused;
  for (const std::vector<const Record*>& round : rounds) {
    for (const Record* record : round) send({record, 1}, next_id(), since);
    for (const Record* record : round) {
      if (const Outcome outcome = receive(version); outcome != Outcome::kMade)
        refused.emplace_back(record, outcome);
    }
  }
  find_reasons(refused);
  report(refused);
  return version;
}

// The primary keeps no reason with an ID, so the conditions are tried again, with nothing to write.
void GuardedWriter::find_reasons(Refused& refused) {
  for (auto& [record, outcome] : refused) {
    if (outcome != Outcome::kRefusedEarlier) continue;
    if (!record->may_be_undecided) {
      outcome = Outcome::kChanged;
      continue;
    }
    std::vector<Bytes> words{"COMMIT", "DELRANGE", "a", "a"};
    words.insert(words.end(), record->conditions.begin(), record->conditions.end());
    primary_.connection().send(words);
  }
  for (auto& [record, outcome] : refused) {
    if (Version unused = 0; outcome == Outcome::kRefusedEarlier)
      outcome = receive(unused) == Outcome::kChanged ? Outcome::kChanged : Outcome::kUndecided;
  }
}

void GuardedWriter::send(std::span<const Record> records, Bytes id, Version since) {
  const std::string since_text = std::to_string(since);
  std::vector<Bytes> words{"COMMIT"};
  if (!id.empty()) words.insert(words.end(), {"ID", id, "SINCE", since_text});
  for (const auto& [key, value, conditions, may_be_undecided] : records) {
    words.insert(words.end(), conditions.begin(), conditions.end());
    words.insert(words.end(), {value ? "PUT" : "DEL", Bytes(key)});
    if (value) words.emplace_back(*value);
  }
  primary_.connection().send(words);
}

GuardedWriter::Outcome GuardedWriter::receive(Version& version) {
  const Reply reply = primary_.connection().receive();
  if (reply.is_error() && reply.text.starts_with(code_name(Code::kConflict))) {
    // The key comes before, in quotes. The answer to a repeat has neither.
    const size_t key_end = reply.text.rfind('"');
    if (key_end == Bytes::npos) return Outcome::kRefusedEarlier;
    return reply.text.find(kUndecided, key_end) != Bytes::npos ? Outcome::kUndecided : Outcome::kChanged;
  }
  if (reply.is_error() && reply.text.starts_with(code_name(Code::kIdReused))) {
    fail(Code::kInvalid,
         "the earlier import committed records that the input no longer has: put them back, or run again "
         "without --resume");
  }
  reply.throw_if_error();
  version = reply.integer;
  return Outcome::kMade;
}

// One that is already as wanted, as after an earlier import, needs nobody's attention.
void GuardedWriter::report(const Refused& refused) {
  Client& client = primary_.connection();
  for (const auto& [record, outcome] : refused) client.send({"READ", record->key});
  for (const auto& [record, outcome] : refused) {
    const Reply reply = client.receive();
    reply.throw_if_error();
    const Reply& now = reply.at(2).at(0);
    if (now.is_nil() ? !record->value : record->value == now.text) continue;
    const std::string key = without_controls(repaired_utf8(record->key));
    if (outcome == Outcome::kUndecided) {
      ++undecided_;
      say(fmt::format("Left out {}: the primary cannot tell whether it has been written since.\n", key));
    } else {
      ++skipped_;
      say(fmt::format("Skipped {}, which has been written since the diff.\n", key));
    }
  }
}

}  // namespace tidemark::cli

#include "bench/ledger.h"

#include <algorithm>

namespace tidemark::bench {
namespace {

constexpr uint64_t kAbsent = 0;
constexpr size_t kRecentWrites = 256;

// A write's place in history: its version, then its place in the ledger.
using Moment = std::pair<uint64_t, size_t>;

}  // namespace

uint64_t Ledger::fingerprint(std::optional<Bytes> value) {
  return value ? std::hash<Bytes>{}(*value) | 1U : kAbsent;
}

uint32_t Ledger::id_of(Bytes key) {
  if (const auto known = ids_.find(key); known != ids_.end()) return known->second;
  const auto id = static_cast<uint32_t>(keys_.size());
  ids_.emplace(keys_.emplace_back(key), id);
  return id;
}

void Ledger::add(Write write) {
  writes_.push_back(write);
  if (prefix_bytes_ > 0 && write.key != kRange)
    written_under_[Bytes(keys_[write.key]).substr(0, prefix_bytes_)].push_back(write.key);
}

Ledger::Ticket Ledger::note(const workload::Batch& batch) {
  std::unique_lock lock(mutex_, std::defer_lock);
  Ticket ticket;
  for (size_t index = 0; index < batch.size(); ++index) {
    const auto [action, key, value] = batch[index];
    const bool is_range = action == workload::Action::kDeleteRange;
    if (!is_range && std::hash<Bytes>{}(key) % one_key_in_ != 0) continue;
    if (!lock) {
      lock.lock();
      ticket.begin = writes_.size();
    }
    if (is_range) {
      add({kRange, ranges_.size()});
      ranges_.emplace_back(key, value);
    } else {
      add({id_of(key), action == workload::Action::kPut ? fingerprint(value) : kAbsent});
    }
    ticket.end = writes_.size();
  }
  return ticket;
}

void Ledger::acknowledge(Ticket ticket, uint64_t version) {
  if (ticket.begin == ticket.end) return;
  const std::lock_guard lock(mutex_);
  for (size_t index = ticket.begin; index < ticket.end; ++index) writes_[index].version = version;
}

void Ledger::begin_at(uint64_t version) {
  const std::lock_guard lock(mutex_);
  first_version_ = version;
}

void Ledger::save(std::string& out) const {
  const std::lock_guard lock(mutex_);
  for (const Write& write : writes_) {
    if (write.version == 0) continue;
    put_varint(out, write.version);
    put_fixed(out, uint8_t{write.key == kRange});
    if (write.key == kRange) {
      put_sized(out, ranges_[write.value].first);
      put_sized(out, ranges_[write.value].second);
    } else {
      put_sized(out, keys_[write.key]);
      put_fixed(out, write.value);
    }
  }
}

void Ledger::restore(ByteReader& saved) {
  const std::lock_guard lock(mutex_);
  while (!saved.done()) {
    const uint64_t version = saved.varint();
    const bool is_range = saved.fixed<uint8_t>() != 0;
    const Bytes key = saved.sized();
    if (is_range) {
      add({kRange, ranges_.size(), version});
      ranges_.emplace_back(key, saved.sized());
    } else {
      add({id_of(key), saved.fixed<uint64_t>(), version});
    }
  }
}

void Ledger::abandon_after(uint64_t version) {
  const std::lock_guard lock(mutex_);
  for (Write& write : writes_) {
    if (write.version > version) write.version = 0;
  }
}

std::optional<Ledger::Key> Ledger::pick(workload::SplitMix& random) const {
  const std::lock_guard lock(mutex_);
  if (keys_.empty()) return std::nullopt;
  uint32_t id = writes_[writes_.size() - 1 - random.below(std::min(writes_.size(), kRecentWrites))].key;
  if (id == kRange || random.below(2) == 0) id = static_cast<uint32_t>(random.below(keys_.size()));
  return Key{id, keys_[id]};
}

std::optional<Ledger::Key> Ledger::pick_under(Bytes prefix, workload::SplitMix& random) const {
  const std::lock_guard lock(mutex_);
  const auto found = written_under_.find(prefix);
  if (found == written_under_.end()) return std::nullopt;
  const std::vector<uint32_t>& written = found->second;
  const size_t reach = random.below(2) == 0 ? written.size() : std::min(written.size(), kRecentWrites);
  const uint32_t id = written[written.size() - 1 - random.below(reach)];
  return Key{id, keys_[id]};
}

std::vector<Ledger::Key> Ledger::keys() const {
  const std::lock_guard lock(mutex_);
  std::vector<Key> all;
  all.reserve(keys_.size());
  for (const std::string& key : keys_) all.push_back({static_cast<uint32_t>(all.size()), key});
  return all;
}

void Ledger::submit(const std::string& node, std::vector<Answer> answers) {
  const std::lock_guard lock(mutex_);
  answers_.emplace_back(node, std::move(answers));
}

void Ledger::submit_violation(const std::string& what) {
  const std::lock_guard lock(mutex_);
  violations_.push_back(what);
}

Ledger::Verdict Ledger::judge() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::vector<Moment>> histories(keys_.size());
  std::vector<Moment> range_deletes;
  for (size_t index = 0; index < writes_.size(); ++index) {
    const Write& write = writes_[index];
    if (write.version == 0) continue;
    (write.key == kRange ? range_deletes : histories[write.key]).emplace_back(write.version, index);
  }
  for (auto& history : histories) std::ranges::sort(history);

  const auto held_at = [&](uint32_t key, uint64_t version) {
    const auto after = std::ranges::upper_bound(histories[key], Moment{version, SIZE_MAX});
    if (after == histories[key].begin()) return kAbsent;
    const Moment written = *std::prev(after);
    const bool swept = std::ranges::any_of(range_deletes, [&](const Moment& moment) {
      const auto& [start, end] = ranges_[writes_[moment.second].value];
      return written < moment && moment.first <= version && start <= keys_[key] &&
             (end.empty() || keys_[key] < end);
    });
    return swept ? kAbsent : writes_[written.second].value;
  };

  Verdict verdict{.wrong = violations_.size(), .first_wrong = violations_.empty() ? "" : violations_.front()};
  for (const auto& [node, answers] : answers_) {
    for (const Answer& answer : answers) {
      if (answer.version < first_version_) {
        ++verdict.too_old;
        continue;
      }
      ++verdict.checked;
      if (held_at(answer.key, answer.version) == answer.value || verdict.wrong++ > 0) continue;
      verdict.first_wrong = fmt::format("{} answered {} for the key {} (hex) at version {}", node,
                                        answer.value == kAbsent ? "nil" : "a wrong value",
                                        to_hex(keys_[answer.key]), answer.version);
    }
  }
  return verdict;
}

}  // namespace tidemark::bench

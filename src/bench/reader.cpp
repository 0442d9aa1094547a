#include "bench/reader.h"

#include "bench/clock.h"

namespace tidemark::bench {

void AnswerLog::add_version(int64_t version) {
  if (version < version_) {
    ledger_.submit_violation(fmt::format("{} went back from version {} to {}", node_, version_, version));
  }
  version_ = version;
}

void AnswerLog::add_value(uint32_t key, std::optional<Bytes> value) {
  answers_.push_back({key, static_cast<uint64_t>(version_), Ledger::fingerprint(value)});
}

void AnswerLog::read(Client& client, std::span<const Ledger::Key> keys) {
  if (keys.empty()) return;
  std::vector<Bytes> words{"READ"};
  for (const Ledger::Key& key : keys) words.push_back(key.bytes);
  try {
    const Reply reply = client.call(words);
    add_version(reply.at(0).integer);
    for (size_t index = 0; index < keys.size(); ++index) {
      const Reply& value = reply.at(2).at(index);
      add_value(keys[index].id, value.is_nil() ? std::nullopt : std::optional<Bytes>(value.text));
    }
  } catch (const Error& error) {
    // A reply that lacks values is corrupt too.
    if (error.code() == Code::kOutside || error.code() == Code::kCorrupt)
      ledger_.submit_violation(fmt::format("{} failed a read of its own keys: {}", node_, error.what()));
    throw;
  }
}

void AnswerLog::read_all(Client& client, std::span<const Ledger::Key> keys, size_t per_request) {
  for (size_t first = 0; first < keys.size(); first += per_request) {
    read(client, keys.subspan(first, std::min(per_request, keys.size() - first)));
  }
}

void AnswerLog::read_some(Client& client, size_t count, workload::SplitMix& random,
                          std::span<const std::string> slice) {
  std::vector<Ledger::Key> keys;
  for (size_t index = 0; index < count; ++index) {
    const auto key = slice.empty() ? ledger_.pick(random) : ledger_.pick_under(random.pick(slice), random);
    if (key) keys.push_back(*key);
  }
  read(client, keys);
}

ReadTimer::ReadTimer(Endpoint node, Ledger& ledger, double interval)
    : node_(std::move(node)),
      interval_(interval),
      answers_(node_.name, ledger),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void ReadTimer::run(const std::stop_token& stop) {
  workload::SplitMix random{1};
  while (!stop.stop_requested()) {
    try {
      for (Client client = node_.connect(); !stop.stop_requested(); sleep_for(interval_)) {
        latencies_.add(timed([&] { answers_.read_some(client, 1, random); }));
      }
    } catch (const Error&) {
      sleep_for(0.05);  // the node is stopped or still loading
    }
  }
}

}  // namespace tidemark::bench

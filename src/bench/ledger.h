// What a sample of the keys held at every version, and what nodes answered for them. Commits may be
// acknowledged in any order and after a follower has shown them, so answers are judged at the end.
// Thread-safe.
#pragma once

#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "workload/batch.h"
#include "workload/random.h"

namespace tidemark::bench {

class Ledger {
 public:
  // The sampled writes of one commit.
  struct Ticket {
    size_t begin = 0;
    size_t end = 0;
  };
  struct Key {
    uint32_t id = 0;
    Bytes bytes;  // lives as long as the ledger
  };
  struct Answer {
    uint32_t key;
    uint64_t version;
    uint64_t value;  // a fingerprint
  };
  struct Verdict {
    uint64_t checked = 0;
    uint64_t wrong = 0;
    uint64_t too_old = 0;  // to be judged
    std::string first_wrong;
  };

  explicit Ledger(uint64_t one_key_in, size_t prefix_bytes = 0)
      : one_key_in_(one_key_in), prefix_bytes_(prefix_bytes) {}

  static uint64_t fingerprint(std::optional<Bytes> value);

  // Before the commit is sent. One that is never acknowledged counts as never sent.
  Ticket note(const workload::Batch& batch);
  void acknowledge(Ticket ticket, uint64_t version);
  // The primary was restored to that version. No answers at later ones may have been submitted.
  void abandon_after(uint64_t version);
  // An earlier run made the commits up to this version, so what older ones held is not known.
  void begin_at(uint64_t version);

  // The acknowledged writes, for an empty ledger of a later run. restore() throws kCorrupt.
  void save(std::string& out) const;
  void restore(ByteReader& saved);

  // Half of the picks are keys written lately, where a stale or mixed answer would show.
  [[nodiscard]] std::optional<Key> pick(workload::SplitMix& random) const;
  // The same for one prefix of `prefix_bytes`.
  [[nodiscard]] std::optional<Key> pick_under(Bytes prefix, workload::SplitMix& random) const;
  [[nodiscard]] std::vector<Key> keys() const;

  void submit(const std::string& node, std::vector<Answer> answers);
  void submit_violation(const std::string& what);
  // Call once every commit that was sent has been acknowledged.
  [[nodiscard]] Verdict judge() const;

 private:
  struct Write {
    uint32_t key;    // or kRange
    uint64_t value;  // a fingerprint, or an index into ranges_
    uint64_t version = 0;
  };
  static constexpr uint32_t kRange = UINT32_MAX;

  uint32_t id_of(Bytes key);
  void add(Write write);

  const uint64_t one_key_in_;
  const size_t prefix_bytes_;
  mutable std::mutex mutex_;
  uint64_t first_version_ = 0;
  std::deque<std::string> keys_;
  std::unordered_map<Bytes, uint32_t> ids_;
  std::deque<Write> writes_;                                        // within one commit, in its order
  std::unordered_map<Bytes, std::vector<uint32_t>> written_under_;  // each write's key, by prefix
  std::vector<std::pair<std::string, std::string>> ranges_;
  std::vector<std::pair<std::string, std::vector<Answer>>> answers_;
  std::vector<std::string> violations_;
};

}  // namespace tidemark::bench

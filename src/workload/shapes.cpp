// Workloads that are unlike freight in one respect each, so that nothing is tuned to it.
#include "workload/shapes.h"

#include <fmt/compile.h>

#include <algorithm>
#include <numbers>

#include "workload/random.h"

namespace tidemark::workload {
namespace {

constexpr size_t kLoadCommitBytes = 100'000;
constexpr std::array kWords{"cargo", "berth",  "manifest", "tariff", "hold",  "crane",   "pilot",  "draft",
                            "tally", "bunker", "reefer",   "quay",   "hatch", "lashing", "survey", "tide"};

std::string noise_bytes(SplitMix& random, size_t size) {
  std::string bytes;
  bytes.reserve(size + sizeof(uint64_t));
  while (bytes.size() < size) put_fixed(bytes, random.next());
  bytes.resize(size);
  return bytes;
}

// Words and numbers, which compress to about a third.
std::string prose(SplitMix& random, size_t size) {
  std::string text;
  while (text.size() < size) {
    const uint64_t bits = random.next();
    fmt::format_to(std::back_inserter(text), FMT_COMPILE("{} {} {} "), kWords[bits % 16],
                   kWords[bits / 16 % 16], bits / 256 % 1000);
  }
  text.resize(size);
  return text;
}

std::string numbered_key(uint64_t id) { return fmt::format(FMT_COMPILE("record/{:012}"), id); }

// A table of records with the ids 0, 1, 2..., loaded in that order.
class Table : public Workload {
 public:
  Table(Parameters parameters, uint64_t record_bytes)
      : parameters_(parameters),
        random_{parameters.seed},
        load_noise_{~parameters.seed},
        records_(std::max<uint64_t>(parameters.size_mb * 1'000'000 / record_bytes, 16)) {}

  bool load(Batch& batch) final {
    batch.clear();
    while (loaded_ < records_ && batch.payload().size() < kLoadCommitBytes)
      put(batch, loaded_++, load_noise_);
    return batch.size() > 0;
  }
  void step(Batch& batch) final {
    batch.clear();
    change(batch);
  }
  [[nodiscard]] uint64_t shift_commits() const override { return parameters_.size_mb * kShiftCommitsPerMb; }
  [[nodiscard]] double full_rate() const override { return kFullRate; }

 protected:
  virtual void put(Batch& batch, uint64_t id, SplitMix& noise) = 0;
  virtual void change(Batch& batch) = 0;

  [[nodiscard]] SplitMix facts(uint64_t id, uint64_t topic) const {
    return facts_of(parameters_.seed, id, topic);
  }
  [[nodiscard]] uint64_t records() const { return records_; }
  SplitMix& random() { return random_; }

 private:
  Parameters parameters_;
  SplitMix random_;
  SplitMix load_noise_;
  uint64_t records_;
  uint64_t loaded_ = 0;
};

// Random keys and incompressible values, overwritten at random: the worst case for pages.
class Uniform final : public Table {
 public:
  explicit Uniform(Parameters parameters) : Table(parameters, kKeyBytes + kValueBytes) {}

 private:
  static constexpr size_t kKeyBytes = 16;
  static constexpr size_t kValueBytes = 112;

  void put(Batch& batch, uint64_t id, SplitMix& noise) override {
    SplitMix key = facts(id, 0);
    batch.put(noise_bytes(key, kKeyBytes), noise_bytes(noise, kValueBytes));
  }
  void change(Batch& batch) override { put(batch, random().below(records()), random()); }
};

// Sessions under scattered keys: every commit ends two and starts two.
class Churn final : public Table {
 public:
  explicit Churn(Parameters parameters) : Table(parameters, 24 + kValueBytes) {}

 private:
  static constexpr size_t kValueBytes = 100;

  [[nodiscard]] std::string key(uint64_t id) const {
    return fmt::format(FMT_COMPILE("session/{:016x}"), facts(id, 0).next());
  }
  void put(Batch& batch, uint64_t id, SplitMix& noise) override {
    batch.put(key(id), prose(noise, kValueBytes));
  }
  void change(Batch& batch) override {
    for (const uint64_t end = oldest_ + 2; oldest_ < end; ++oldest_) {
      batch.erase(key(oldest_));
      put(batch, oldest_ + records(), random());
    }
  }

  uint64_t oldest_ = 0;
};

// A sorted archive that takes appends. Four times a shift, one commit purges the oldest fifth of it.
class Purge final : public Table {
 public:
  explicit Purge(Parameters parameters) : Table(parameters, 19 + kValueBytes), next_(records()) {}

 private:
  static constexpr size_t kValueBytes = 120;

  void put(Batch& batch, uint64_t id, SplitMix& noise) override {
    batch.put(numbered_key(id), prose(noise, kValueBytes));
  }
  void change(Batch& batch) override {
    put(batch, next_++, random());
    if ((next_ - records()) % std::max<uint64_t>(shift_commits() / 4, 1) != 0) return;
    const uint64_t end = oldest_ + (next_ - oldest_) / 5;
    batch.erase_range(numbered_key(oldest_), numbered_key(end));
    oldest_ = end;
  }

  uint64_t next_;
  uint64_t oldest_ = 0;
};

// Paths of 200 to 1,000 bytes, which share their folders, with short values.
class LongKeys final : public Table {
 public:
  explicit LongKeys(Parameters parameters) : Table(parameters, 630) {}

 private:
  [[nodiscard]] std::string key(uint64_t id) const {
    SplitMix own = facts(id, 0);
    SplitMix folder = facts(own.below(records() / 50 + 1), 1);
    const size_t folder_bytes = 150 + folder.below(450);
    const size_t name_bytes = 30 + own.below(370);
    return fmt::format(FMT_COMPILE("{}/{}/{}"), prose(folder, folder_bytes), prose(own, name_bytes), id);
  }
  void put(Batch& batch, uint64_t id, SplitMix& noise) override { batch.put(key(id), prose(noise, 32)); }
  void change(Batch& batch) override {
    const uint64_t id = random().skewed(records());
    if (random().below(10) == 0) {
      batch.erase(key(id));
    } else {
      put(batch, id, random());
    }
  }
};

// Documents of 8 to 120 kB. A commit rewrites one, with a few dozen bytes replaced or inserted.
class LargeValues final : public Table {
 public:
  explicit LargeValues(Parameters parameters) : Table(parameters, 64'000), edits_(records()) {}

  [[nodiscard]] uint64_t shift_commits() const override { return records() / 4; }
  [[nodiscard]] double full_rate() const override { return 50; }

 private:
  void put(Batch& batch, uint64_t id, SplitMix& /*noise*/) override {
    SplitMix own = facts(id, 0);
    const size_t size = 8'000 + own.below(112'000);
    std::string document = prose(own, size);
    for (unsigned edit = 0; edit < edits_[id]; ++edit) {
      const size_t offset = own.below(size - 40);
      document.replace(offset, edit % 4 == 3 ? 0 : 40, prose(own, 40));
    }
    batch.put(numbered_key(id), document);
  }
  void change(Batch& batch) override {
    const uint64_t id = random().below(records());
    ++edits_[id];
    put(batch, id, random());
  }

  std::vector<unsigned> edits_;
};

// Files of 2 kB to 1 MB, half of them incompressible. A commit saves one whole, as an editor does.
class Documents final : public Table {
 public:
  explicit Documents(Parameters parameters) : Table(parameters, kMeanBytes), files_(records()) {}

  [[nodiscard]] uint64_t shift_commits() const override {
    return static_cast<uint64_t>(static_cast<double>(Table::shift_commits()) * full_rate() / kFullRate);
  }
  [[nodiscard]] double full_rate() const override { return 50; }

 private:
  static constexpr size_t kMeanBytes = 160'000;
  static constexpr size_t kLeastBytes = 2'000;
  static constexpr size_t kLongestEdit = 1'000;

  struct File {
    unsigned renames = 0;
    unsigned replacements = 0;
    unsigned edits = 0;  // since the last of those
  };

  static void edit(std::string& content, SplitMix& own, const auto& fresh) {
    const size_t length = 1 + own.below(kLongestEdit);
    const size_t offset = own.below(content.size() - length);
    const uint64_t kind = own.below(8);
    if (kind == 0 && content.size() >= kLeastBytes + length) {
      content.erase(offset, length);
    } else if (kind <= 2) {
      content.insert(kind == 1 ? content.size() : offset, fresh(own, length));
    } else {
      content.replace(offset, length, fresh(own, length));
    }
  }

  [[nodiscard]] std::string key(uint64_t id) const {
    SplitMix folder{facts(id, 1).next() + files_[id].renames};
    return fmt::format(FMT_COMPILE("files/{:02}/{:08}.{}"), folder.below(40), id, files_[id].renames);
  }
  void put(Batch& batch, uint64_t id, SplitMix& /*noise*/) override {
    // Multiples of the golden ratio spread evenly, so even a few files have the mean size.
    const double rank = std::fmod(static_cast<double>(id + 1) * std::numbers::phi, 1);
    const auto fresh = id % 2 == 0 ? noise_bytes : prose;
    SplitMix own{facts(id, 0).next() + files_[id].replacements};
    std::string content = fresh(own, static_cast<size_t>(kLeastBytes * std::pow(500, rank)));
    for (unsigned done = 0; done < files_[id].edits; ++done) edit(content, own, fresh);
    batch.put(key(id), content);
  }
  void change(Batch& batch) override {
    const auto id = static_cast<uint64_t>(std::pow(random().unit(), 2) * static_cast<double>(records()));
    File& file = files_[id];
    const uint64_t percent = random().below(100);
    if (percent < 80) {
      ++file.edits;
    } else if (percent < 90) {
      batch.erase(key(id));
      ++file.renames;
    } else if (percent < 95) {
      file = {file.renames, file.replacements + 1};
    }
    put(batch, id, random());
  }

  std::vector<File> files_;
};

// Short records under random keys. A commit adds a little to the counts of any one.
class Counters final : public Table, private Shortcuts {
 public:
  explicit Counters(Parameters parameters) : Table(parameters, 120), visits_(records()) {}

  Shortcuts* shortcuts() override { return this; }

 private:
  void load_sorted(const BulkSender& send) const override {
    send_ranked(
        send, records(), [&](uint64_t id) { return facts(id, 0).next(); },
        [&](Batch& batch, uint64_t id) { put_meter(batch, id); });
  }
  void fold(uint64_t steps, const BulkSender& send) override {
    std::vector<bool> visited(records());
    for (; steps > 0; --steps) visited[visit()] = true;
    if (!send) return;
    send_ranked(
        send, records(),
        [&](uint64_t id) { return visited[id] ? std::optional(facts(id, 0).next()) : std::nullopt; },
        [&](Batch& batch, uint64_t id) { put_meter(batch, id); });
  }

  void put(Batch& batch, uint64_t id, SplitMix& /*noise*/) override { put_meter(batch, id); }
  void change(Batch& batch) override { put_meter(batch, visit()); }
  uint64_t visit() {
    const uint64_t id = random().below(records());
    ++visits_[id];
    return id;
  }
  void put_meter(Batch& batch, uint64_t id) const {
    SplitMix own = facts(id, 0);
    const std::array<uint64_t, 5> fact{own.next(), own.next(), own.below(100'000'000), own.below(500),
                                       1 + own.below(900)};
    const uint64_t visits = fact[3] + visits_[id];
    batch.put(fmt::format(FMT_COMPILE("meter/{:016x}"), fact[0]),
              fmt::format(
                  FMT_COMPILE(R"({{"account":"{:016x}","tariff":"{}","opened":{},"visits":{},"cents":{}}})"),
                  fact[1], own.pick(kWords), 1'600'000'000 + fact[2], visits, visits * fact[4]));
  }

  std::vector<uint16_t> visits_;
};

// A migration: each shift replaces every value, in key order.
class Rewrite final : public Table {
 public:
  explicit Rewrite(Parameters parameters) : Table(parameters, 19 + kValueBytes) {}

  [[nodiscard]] uint64_t shift_commits() const override { return records() / kRecordsPerCommit; }
  [[nodiscard]] double full_rate() const override { return 1'500; }

 private:
  static constexpr size_t kValueBytes = 200;
  static constexpr uint64_t kRecordsPerCommit = 10;

  void put(Batch& batch, uint64_t id, SplitMix& noise) override {
    batch.put(numbered_key(id), prose(noise, kValueBytes));
  }
  void change(Batch& batch) override {
    while (batch.size() < kRecordsPerCommit) put(batch, next_++ % records(), random());
  }

  uint64_t next_ = 0;
};

}  // namespace

std::unique_ptr<Workload> make_uniform(Parameters parameters) {
  return std::make_unique<Uniform>(parameters);
}
std::unique_ptr<Workload> make_churn(Parameters parameters) { return std::make_unique<Churn>(parameters); }
std::unique_ptr<Workload> make_purge(Parameters parameters) { return std::make_unique<Purge>(parameters); }
std::unique_ptr<Workload> make_long_keys(Parameters parameters) {
  return std::make_unique<LongKeys>(parameters);
}
std::unique_ptr<Workload> make_large_values(Parameters parameters) {
  return std::make_unique<LargeValues>(parameters);
}
std::unique_ptr<Workload> make_documents(Parameters parameters) {
  return std::make_unique<Documents>(parameters);
}
std::unique_ptr<Workload> make_counters(Parameters parameters) {
  return std::make_unique<Counters>(parameters);
}
std::unique_ptr<Workload> make_rewrite(Parameters parameters) {
  return std::make_unique<Rewrite>(parameters);
}

}  // namespace tidemark::workload

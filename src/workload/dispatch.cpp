// Orders with three secondary indexes. Each edit of an order moves its index entries, and now and then a
// voyage is rescheduled, which edits a few hundred orders at once. Its steps are about five times as large as
// freight's.
#include <fmt/compile.h>

#include <algorithm>

#include "workload/random.h"
#include "workload/shapes.h"

namespace tidemark::workload {
namespace {

constexpr std::array kStages{"quoted", "confirmed", "picked", "stuffed",
                             "gated",  "afloat",    "landed", "released"};
constexpr std::array kServices{"door-to-door", "port-to-port", "reefer", "out-of-gauge", "hazardous"};
constexpr uint64_t kBytesPerOrder = 490;
constexpr uint64_t kOrdersPerLoadCommit = 200;
constexpr uint64_t kOrdersPerVoyage = 300;
constexpr uint64_t kCommitsPerVoyageEdit = 1500;
constexpr uint64_t kTelemetryPercent = 30;

class Dispatch final : public Workload {
 public:
  explicit Dispatch(Parameters parameters)
      : parameters_(parameters),
        random_{parameters.seed},
        revisions_(
            std::max<uint64_t>(parameters.size_mb * 1'000'000 / kBytesPerOrder, 10 * kOrdersPerVoyage)),
        open_(revisions_.size() / 10) {}

  bool load(Batch& batch) override {
    batch.clear();
    const uint64_t end = std::min<uint64_t>(loaded_ + kOrdersPerLoadCommit, revisions_.size());
    for (; loaded_ < end; ++loaded_) {
      put_order(batch, loaded_);
      for (const std::string& key : index_keys(loaded_)) batch.put(key, "");
    }
    return batch.size() > 0;
  }

  void step(Batch& batch) override {
    batch.clear();
    ++commits_;
    if (random_.below(kCommitsPerVoyageEdit) == 0) {
      // A voyage's orders were booked over time, so they lie far apart.
      const uint64_t voyages = open_ / kOrdersPerVoyage;
      for (uint64_t order = random_.below(voyages); order < voyages * kOrdersPerVoyage; order += voyages)
        revise(batch, revisions_.size() - 1 - order);
    } else if (random_.below(100) < kTelemetryPercent) {
      const uint64_t truck = random_.skewed(open_ / 10);
      const uint64_t bits = random_.next();
      batch.put(fmt::format(FMT_COMPILE("truck/{:08}"), truck),
                fmt::format(FMT_COMPILE(R"({{"at":{},"km":{},"fuel":{}}})"), now_ms(), bits % 900,
                            (bits >> 32) % 100));
    } else {
      revise(batch, revisions_.size() - 1 - random_.skewed(open_));
    }
  }

  [[nodiscard]] uint64_t shift_commits() const override { return parameters_.size_mb * kShiftCommitsPerMb; }
  [[nodiscard]] double full_rate() const override { return kFullRate; }

 private:
  // What an order's indexes are sorted by. It follows from the revision, so the old entries can be found.
  struct SortFields {
    std::string_view stage;
    uint64_t due;
    uint64_t yard;
    uint64_t slot;
  };

  [[nodiscard]] uint64_t now_ms() const { return 1'790'000'000'000 + commits_ / 15; }
  [[nodiscard]] uint64_t customer(uint64_t id) const {
    return facts_of(parameters_.seed, id, 0).below(50'000);
  }

  [[nodiscard]] SortFields sort_fields(uint64_t id) const {
    SplitMix facts{facts_of(parameters_.seed, id, 1).next() ^ revisions_[id]};
    return {kStages[(id + revisions_[id]) % kStages.size()], 29'800'000 + facts.below(43'200),
            facts.below(200), facts.below(10'000)};
  }

  [[nodiscard]] std::array<std::string, 3> index_keys(uint64_t id) const {
    const SortFields now = sort_fields(id);
    return {fmt::format(FMT_COMPILE("by-stage/{}/{:010}"), now.stage, id),
            fmt::format(FMT_COMPILE("by-customer/{:05}/{}/{:010}"), customer(id), now.due, id),
            fmt::format(FMT_COMPILE("by-yard/{:03}/{:04}/{:010}"), now.yard, now.slot, id)};
  }

  void revise(Batch& batch, uint64_t id) {
    for (const std::string& key : index_keys(id)) batch.erase(key);
    ++revisions_[id];
    put_order(batch, id);
    for (const std::string& key : index_keys(id)) batch.put(key, "");
  }

  void put_order(Batch& batch, uint64_t id) const {
    SplitMix facts = facts_of(parameters_.seed, id, 2);
    const uint64_t reference = facts.next();
    const uint64_t sizes = facts.next();
    const SortFields now = sort_fields(id);
    SplitMix document{facts_of(parameters_.seed, id, 3).next() ^ revisions_[id]};
    const std::array digest{document.next(), document.next(), document.next(), document.next()};
    batch.put(
        fmt::format(FMT_COMPILE("order/{:010}"), id),
        fmt::format(FMT_COMPILE(R"({{"order":{},"customer":{},"reference":"PO-{:016X}","service":"{}",)"
                                R"("packages":{},"weight_kg":{},"volume_l":{},"price_cents":{},)"
                                R"("currency":"EUR","insured":true,"stage":"{}","due_minute":{},)"
                                R"("yard":{},"slot":{},"revision":{},"changed":{},)"
                                R"("document":"{:016x}{:016x}{:016x}{:016x}"}})"),
                    id, customer(id), reference, facts.pick(kServices), sizes % 400, (sizes >> 12) % 26'000,
                    (sizes >> 28) % 67'000, (sizes >> 44) % 900'000, now.stage, now.due, now.yard, now.slot,
                    revisions_[id], now_ms(), digest[0], digest[1], digest[2], digest[3]));
  }

  Parameters parameters_;
  SplitMix random_;
  std::vector<uint16_t> revisions_;
  uint64_t open_;  // the newest orders, which still change
  uint64_t loaded_ = 0;
  uint64_t commits_ = 0;
};

}  // namespace

std::unique_ptr<Workload> make_dispatch(Parameters parameters) {
  return std::make_unique<Dispatch>(parameters);
}

}  // namespace tidemark::workload

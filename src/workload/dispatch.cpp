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
constexpr uint64_t kFoldedPerCommit = 2'000;

enum class Index : uint8_t { kByStage, kByCustomer, kByYard };
constexpr std::array kIndexes{Index::kByStage, Index::kByCustomer, Index::kByYard};

class Dispatch final : public Workload, private Shortcuts {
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
      put_order(batch, loaded_, 0);
      for (const Index index : kIndexes) batch.put(index_key(index, loaded_, 0), "");
    }
    return batch.size() > 0;
  }

  void step(Batch& batch) override {
    batch.clear();
    choose([&](uint64_t id) { revise(batch, id); },
           [&](uint64_t truck) { put_truck(batch, truck, commits_, random_.next()); });
  }

  [[nodiscard]] uint64_t shift_commits() const override { return parameters_.size_mb * kShiftCommitsPerMb; }
  [[nodiscard]] double full_rate() const override { return kFullRate; }
  Shortcuts* shortcuts() override { return this; }

 private:
  // What an order's indexes are sorted by. It follows from the revision, so the old entries can be found.
  struct SortFields {
    std::string_view stage;
    uint64_t due;
    uint64_t yard;
    uint64_t slot;
  };

  // Moves on by one step, and calls one of these for each record that it changes.
  void choose(const auto& on_order, const auto& on_truck) {
    ++commits_;
    if (random_.below(kCommitsPerVoyageEdit) == 0) {
      // A voyage's orders were booked over time, so they lie far apart.
      const uint64_t voyages = open_ / kOrdersPerVoyage;
      for (uint64_t order = random_.below(voyages); order < voyages * kOrdersPerVoyage; order += voyages)
        on_order(revisions_.size() - 1 - order);
    } else if (random_.below(100) < kTelemetryPercent) {
      on_truck(random_.skewed(open_ / 10));
    } else {
      on_order(revisions_.size() - 1 - random_.skewed(open_));
    }
  }

  void load_sorted(const BulkSender& send) const override {
    for (const Index index : {Index::kByCustomer, Index::kByStage, Index::kByYard}) {
      send_ranked(
          send, revisions_.size(), [&](uint64_t id) { return index_rank(index, id, 0); },
          [&](Batch& batch, uint64_t id) { batch.put(index_key(index, id, 0), ""); });
    }
    send_each(send, revisions_.size(), kOrdersPerLoadCommit,
              [&](Batch& batch, uint64_t id) { put_order(batch, id, 0); });
  }

  void fold(uint64_t steps, const BulkSender& send) override {
    const uint64_t first_step = commits_;
    const uint64_t first_open = revisions_.size() - open_;
    const std::vector<uint16_t> before(revisions_.end() - static_cast<ptrdiff_t>(open_), revisions_.end());
    // Each record's last step of these, or 0.
    std::vector<uint32_t> orders(open_);
    std::vector<uint32_t> trucks(open_ / 10);
    for (uint32_t step = 1; step <= steps; ++step) {
      choose(
          [&](uint64_t id) {
            ++revisions_[id];
            orders[id - first_open] = step;
          },
          [&](uint64_t truck) { trucks[truck] = step; });
    }
    if (!send) return;

    // Two items for each open order: its old entry, and then its new one.
    const auto revision_of = [&](uint64_t item) {
      return item % 2 == 0 ? before[item / 2] : revisions_[first_open + item / 2];
    };
    for (const Index index : kIndexes) {
      send_ranked(
          send, 2 * open_,
          [&](uint64_t item) -> std::optional<uint64_t> {
            if (orders[item / 2] == 0) return std::nullopt;
            return index_rank(index, first_open + item / 2, revision_of(item));
          },
          [&](Batch& batch, uint64_t item) {
            const std::string key = index_key(index, first_open + item / 2, revision_of(item));
            item % 2 == 0 ? batch.erase(key) : batch.put(key, "");
          });
    }
    send_each(send, open_, kOrdersPerLoadCommit, [&](Batch& batch, uint64_t order) {
      if (orders[order] != 0) put_order(batch, first_open + order, first_step + orders[order]);
    });
    send_each(send, trucks.size(), kFoldedPerCommit, [&](Batch& batch, uint64_t truck) {
      const uint64_t step = first_step + trucks[truck];
      if (step > first_step) put_truck(batch, truck, step, noise_of(parameters_.seed, step, truck).next());
    });
  }

  [[nodiscard]] uint64_t customer(uint64_t id) const {
    return facts_of(parameters_.seed, id, 0).below(50'000);
  }

  [[nodiscard]] SortFields sort_fields(uint64_t id, uint16_t revision) const {
    SplitMix facts{facts_of(parameters_.seed, id, 1).next() ^ revision};
    return {kStages[(id + revision) % kStages.size()], 29'800'000 + facts.below(43'200), facts.below(200),
            facts.below(10'000)};
  }

  [[nodiscard]] std::string index_key(Index index, uint64_t id, uint16_t revision) const {
    const SortFields fields = sort_fields(id, revision);
    if (index == Index::kByStage) return fmt::format(FMT_COMPILE("by-stage/{}/{:010}"), fields.stage, id);
    if (index == Index::kByCustomer)
      return fmt::format(FMT_COMPILE("by-customer/{:05}/{}/{:010}"), customer(id), fields.due, id);
    return fmt::format(FMT_COMPILE("by-yard/{:03}/{:04}/{:010}"), fields.yard, fields.slot, id);
  }

  // With the id, it sorts as the key does. No two stages share their first letter.
  [[nodiscard]] uint64_t index_rank(Index index, uint64_t id, uint16_t revision) const {
    const SortFields fields = sort_fields(id, revision);
    if (index == Index::kByStage) return static_cast<uint8_t>(fields.stage.front());
    return index == Index::kByCustomer ? customer(id) << 32 | fields.due : fields.yard << 32 | fields.slot;
  }

  void revise(Batch& batch, uint64_t id) {
    for (const Index index : kIndexes) batch.erase(index_key(index, id, revisions_[id]));
    ++revisions_[id];
    put_order(batch, id, commits_);
    for (const Index index : kIndexes) batch.put(index_key(index, id, revisions_[id]), "");
  }

  static void put_truck(Batch& batch, uint64_t truck, uint64_t step, uint64_t bits) {
    batch.put(fmt::format(FMT_COMPILE("truck/{:08}"), truck),
              fmt::format(FMT_COMPILE(R"({{"at":{},"km":{},"fuel":{}}})"), time_of_step(step), bits % 900,
                          (bits >> 32) % 100));
  }

  void put_order(Batch& batch, uint64_t id, uint64_t step) const {
    SplitMix facts = facts_of(parameters_.seed, id, 2);
    const uint64_t reference = facts.next();
    const uint64_t sizes = facts.next();
    const SortFields now = sort_fields(id, revisions_[id]);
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
                    revisions_[id], time_of_step(step), digest[0], digest[1], digest[2], digest[3]));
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

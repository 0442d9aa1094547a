// `freight`, with every key under one of 200 voyages. A voyage's share of the data is its share of the
// commits, and the busiest has three times the mean. Once a second at full load, a port's record changes.
// `one-voyage` is the busiest alone, so that it can have its real size. Its urgent 1% lies under a second
// prefix.
#include "workload/voyages.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "workload/random.h"
#include "workload/shapes.h"

namespace tidemark::workload {
namespace {

constexpr uint64_t kPortCount = 100;

class Voyages final : public Workload {
 public:
  // Each step stands for `stride` commits of the whole fleet.
  Voyages(Parameters parameters, const std::vector<double>& weights, uint64_t stride)
      : size_mb_(parameters.size_mb), stride_(stride), random_{parameters.seed} {
    double total = 0;
    for (const double weight : weights) weights_up_to_.push_back(total += weight);
    for (unsigned voyage = 0; voyage < weights.size(); ++voyage) {
      const double bytes = static_cast<double>(size_mb_) * 1e6 * weights[voyage] / total;
      prefixes_.push_back(voyage_prefix(voyage));
      cargoes_.push_back(make_freight_part({.seed = random_.next(),
                                            .bytes = static_cast<uint64_t>(bytes),
                                            .number = voyage,
                                            .parts = kVoyages,
                                            .commits = &commits_}));
    }
  }

  bool load(Batch& batch) override {
    batch.clear();
    if (!std::exchange(ports_loaded_, true)) {
      for (uint64_t port = 0; port < kPortCount; ++port) put_port(batch, port, port % 30);
      return true;
    }
    while (loading_ < cargoes_.size() && !cargoes_[loading_]->load(cargo_)) ++loading_;
    if (loading_ == cargoes_.size()) return false;
    add_cargo(batch, loading_);
    return true;
  }

  void step(Batch& batch) override {
    batch.clear();
    commits_ += stride_;
    if (commits_ % static_cast<uint64_t>(kFullRate) < stride_) {
      const uint64_t port = random_.below(kPortCount);
      return put_port(batch, port, random_.below(30));
    }
    const auto voyage =
        static_cast<size_t>(std::ranges::lower_bound(weights_up_to_, random_.unit() * weights_up_to_.back()) -
                            weights_up_to_.begin());
    cargoes_[voyage]->step(cargo_);
    add_cargo(batch, voyage);
  }

  [[nodiscard]] uint64_t shift_commits() const override { return size_mb_ * kShiftCommitsPerMb; }
  [[nodiscard]] double full_rate() const override { return kFullRate / static_cast<double>(stride_); }

 private:
  void add_cargo(Batch& batch, size_t voyage) {
    for (size_t index = 0; index < cargo_.size(); ++index) {
      const auto [action, key, value] = cargo_[index];
      key_.assign(prefixes_[voyage]).append(key);
      action == Action::kPut ? batch.put(key_, value) : batch.erase(key_);
    }
  }

  void put_port(Batch& batch, uint64_t port, uint64_t waiting) const {
    batch.put(fmt::format("{}{:03}", kPortsPrefix, port),
              fmt::format(R"({{"berths":{},"waiting":{},"revision":{}}})", 4 + port % 17, waiting, commits_));
  }

  const uint64_t size_mb_;
  const uint64_t stride_;
  SplitMix random_;
  uint64_t commits_ = 0;
  std::vector<double> weights_up_to_;
  std::vector<std::string> prefixes_;
  std::vector<std::unique_ptr<Workload>> cargoes_;
  bool ports_loaded_ = false;
  size_t loading_ = 0;
  Batch cargo_;
  std::string key_;
};

}  // namespace

std::string voyage_prefix(unsigned voyage) { return fmt::format("v/{:03}/", voyage); }

std::unique_ptr<Workload> make_voyages(Parameters parameters) {
  std::vector<double> weights;
  for (unsigned voyage = 0; voyage < kVoyages; ++voyage) weights.push_back(std::pow(voyage + 1, -0.263));
  return std::make_unique<Voyages>(parameters, weights, 1);
}

std::unique_ptr<Workload> make_one_voyage(Parameters parameters) {
  return std::make_unique<Voyages>(parameters, std::vector{0.99, 0.01}, kVoyages / 3);
}

}  // namespace tidemark::workload

#pragma once

#include "workload/workload.h"

namespace tidemark::workload {

// Six hours of 15,000 commits a second on 200 GB, scaled by size.
constexpr uint64_t kShiftCommitsPerMb = 1620;
constexpr double kFullRate = 15'000;
constexpr uint64_t kStartMs = 1'790'000'000'000;

// In Unix milliseconds, at the full rate.
constexpr uint64_t time_of_step(uint64_t step) { return kStartMs + step / 15; }

// A share of the shipments and containers, whose numbers lie between those of the other parts.
struct FreightPart {
  uint64_t seed = 0;
  uint64_t bytes = 0;
  uint64_t number = 0;
  uint64_t parts = 1;
  const uint64_t* commits = nullptr;  // of all parts, which gives the time
};

std::unique_ptr<Workload> make_freight(Parameters parameters);
std::unique_ptr<Workload> make_freight_part(FreightPart part);
std::unique_ptr<Workload> make_manifests(Parameters parameters);
std::unique_ptr<Workload> make_voyages(Parameters parameters);
std::unique_ptr<Workload> make_one_voyage(Parameters parameters);
std::unique_ptr<Workload> make_dispatch(Parameters parameters);
std::unique_ptr<Workload> make_uniform(Parameters parameters);
std::unique_ptr<Workload> make_churn(Parameters parameters);
std::unique_ptr<Workload> make_purge(Parameters parameters);
std::unique_ptr<Workload> make_long_keys(Parameters parameters);
std::unique_ptr<Workload> make_large_values(Parameters parameters);
std::unique_ptr<Workload> make_documents(Parameters parameters);
std::unique_ptr<Workload> make_counters(Parameters parameters);
std::unique_ptr<Workload> make_rewrite(Parameters parameters);

}  // namespace tidemark::workload

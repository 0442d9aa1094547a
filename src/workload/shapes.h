#pragma once

#include "workload/workload.h"

namespace tidemark::workload {

// Six hours of 15,000 commits a second on 200 GB, scaled by size.
constexpr uint64_t kShiftCommitsPerMb = 1620;
constexpr double kFullRate = 15'000;

std::unique_ptr<Workload> make_freight(Parameters parameters);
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

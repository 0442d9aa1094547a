#include "replica/version_gaps.h"

#include "replica/stored_history.h"

namespace tidemark {

uint64_t commits_between(const Lineage& lineage, Version from, Version to) {
  if (to <= from) return 0;
  uint64_t commits = to - from;
  const auto leave_out = [&](Version after, Version last) {
    const Version low = std::max(from, after);
    const Version high = std::min(to, last);
    if (high > low) commits -= std::min(commits, high - low);
  };
  const std::vector<Epoch>& epochs = lineage.epochs();
  for (auto epoch = std::ranges::upper_bound(epochs, from, {}, &Epoch::first); epoch != epochs.end();
       ++epoch) {
    const bool skipped = epoch != epochs.begin() && std::prev(epoch)->id == Epoch::kSkipped;
    leave_out(skipped ? std::prev(epoch)->first - 1 : epoch->after, epoch->first - 1);
    if (epoch->first > to) break;
  }
  return commits;
}

std::vector<VersionGap> gaps_in(const Label& label) {
  std::vector<VersionGap> gaps;
  const LineagePtr lineage = lineage_in(label);
  for (size_t i = 1; lineage && i < lineage->epochs().size(); ++i) {
    const Version from = lineage->epochs()[i - 1].first;
    const Version to = lineage->epochs()[i].first;
    const uint64_t commits = commits_between(*lineage, from, to);
    if (commits < to - from) gaps.push_back({from + commits - 1, to - 1});
  }
  return gaps;
}

}  // namespace tidemark

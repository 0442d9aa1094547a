#include "archive/plan.h"

#include <numeric>
#include <ranges>
#include <set>

namespace tidemark::archive {
namespace {

constexpr PointId kHour = 3'600'000;
constexpr PointId kDay = 24 * kHour;

// The work of a restore is counted in pages of a backup.
constexpr double kWorkPerDeltaPage = 0.8;
constexpr double kWorkPerFile = 1000;
// Of a plain backup's work, what the deltas may add. The rest is slack, since the next one's is not known.
constexpr double kDeltasShare = 0.7;
// However small the database, or its deltas.
constexpr double kShortestChain = 8;
constexpr double kLongestChain = 360;
// Merged deltas, and bases, may each take this many times the room of what is new. Where few bytes change
// many pages, a restore gets slower instead.
constexpr double kMostRepeats = 2;

// The bytes of the deltas since a base.
struct Spending {
  double fresh = 0;     // had each been built on the point before it
  double repeated = 0;  // the rest
};

Spending spending_since(const Points& points, PointId base) {
  Spending spent;
  std::map<PointId, double> chain_bytes{{base, 0}};
  double before = 0;
  double last_step = 0;
  for (const auto& [id, point] : std::ranges::subrange(points.upper_bound(base), points.end())) {
    const auto parent = chain_bytes.find(point.parent.id);
    if (parent == chain_bytes.end()) continue;
    const auto bytes = static_cast<double>(point.bytes);
    const double replaced = std::max(before - parent->second, 0.0);
    if (replaced == 0) last_step = bytes;
    const double fresh = std::max(bytes - replaced, std::min(bytes, last_step));
    spent.fresh += fresh;
    spent.repeated += bytes - fresh;
    before = chain_bytes[id] = parent->second + bytes;
  }
  return spent;
}

// How many of a chain's deltas to keep, so that one in place of the rest may free a fifth of the budget. That
// one is no smaller than the largest that it replaces.
std::optional<size_t> deltas_to_keep(const std::vector<double>& work, double budget) {
  double kept_work = std::reduce(work.begin(), work.end());
  double largest = 0;
  for (size_t kept = work.size(); kept-- > 0;) {
    kept_work -= work[kept];
    largest = std::max(largest, work[kept]);
    const bool splits_equals = kept > 0 && work[kept - 1] < 2 * largest;
    if (kept + 1 < work.size() && !splits_equals && kept_work + largest <= budget * 4 / 5) return kept;
  }
  return std::nullopt;
}

}  // namespace

PointId choose_parent(const Points& points, PointId head) {
  if (!obstacle_to(points, head).empty()) {
    const ArchivePoint* whole = last_whole(points);
    head = whole != nullptr ? whole->id : 0;
  }
  const Chain chain = chain_of(points, head);
  if (chain.size() <= 1) return head;

  const ArchivePoint& base = *chain.front();
  const double base_work = std::max<double>(base.pages, 1);
  // After a purge, a plain backup is quicker to restore than the base alone.
  const double plain_work = std::min<double>(base_work, chain.back()->position.header.most_pages);
  const double budget = (1 + kDeltasShare) * plain_work - base_work + kShortestChain * kWorkPerFile;
  std::vector<double> work;
  for (const ArchivePoint* delta : chain | std::views::drop(1))
    work.push_back(std::max(kWorkPerFile + kWorkPerDeltaPage * delta->pages, budget / kLongestChain));
  const double total = std::reduce(work.begin(), work.end());
  if (total + std::ranges::min(work) / 2 <= budget) return head;

  const Spending spent = spending_since(points, base.id);
  const double base_bytes = base.bytes * plain_work / base_work;
  auto kept = deltas_to_keep(work, budget);
  const bool base_is_due = !kept || (*kept == 0 && chain[1]->bytes > base_bytes / 4);
  if (base_is_due && base_bytes <= kMostRepeats * spent.fresh) return 0;
  if (!kept) kept = deltas_to_keep(work, total);
  const bool may_merge = spent.repeated <= kMostRepeats * spent.fresh || work.size() >= kLongestChain;
  return kept && may_merge ? chain[*kept]->id : head;
}

PointId kept_whole_from(PointId newest, std::chrono::milliseconds keep) {
  return newest - std::min({newest, kDay, static_cast<PointId>(keep.count())});
}

std::vector<PointId> choose_drops(const Points& points, PointId head, std::chrono::milliseconds keep,
                                  PointId present) {
  const ArchivePoint* newest = last_whole(points);
  if (newest == nullptr) return {};
  present = std::max(present, newest->id);
  const PointId whole_from = std::min(kept_whole_from(present, keep), newest->id);
  const PointId from = present - std::min<PointId>(present, keep.count());

  std::set<PointId> kept{head};
  std::map<uint64_t, std::tuple<bool, size_t, PointId>> best_of_hour;
  for (auto each = points.begin(); each != points.end(); ++each) {
    const PointId id = each->first;
    if (id >= whole_from) {
      kept.insert(id);
      continue;
    }
    // A point stands for all the time until the next.
    const ArchivePoint& next = std::next(each)->second;
    if (next.id <= from) continue;
    const bool stood_long = next.previous.id == id && next.id - id >= kHour;
    if (id <= from || next.id > whole_from || stood_long || next.leaves_history ||
        each->second.leaves_history)
      kept.insert(id);
    if (id <= from) continue;
    const std::tuple rank{!obstacle_to(points, id).empty(), chain_of(points, id).size(), id};
    auto& best = best_of_hour.try_emplace(id / kHour, rank).first->second;
    best = std::min(best, rank);
  }
  for (const auto& [hour, rank] : best_of_hour) kept.insert(std::get<2>(rank));

  std::vector<PointId> drops;
  // A file that cannot be read may yet be put back, and nobody knows its parent. That is no older than the
  // base before last, since deltas go on from one base while the next is fetched.
  unsigned bases_to_spare = 0;
  for (const auto& [id, point] : points | std::views::reverse) {
    if (bases_to_spare == 0 && !kept.contains(id)) {
      drops.push_back(id);
      continue;
    }
    kept.insert(point.parent.id);
    if (point.is_base && bases_to_spare > 0) --bases_to_spare;
    if (!point.is_base && !point.readable() && kept.contains(id)) bases_to_spare = 2;
  }
  return drops;
}

}  // namespace tidemark::archive

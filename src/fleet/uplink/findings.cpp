#include "fleet/uplink/findings.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/printable.h"

namespace tidemark {
namespace {

using Words = std::vector<std::string>;

std::string some_of(const Words& items, size_t most) {
  std::string text = fmt::to_string(fmt::join(items | std::views::take(most), ", "));
  if (items.size() > most) text += fmt::format(" and {} more", items.size() - most);
  return text;
}

void add_own_losses(Words& words, const JumpPlan& plan) {
  Version had = 0;
  Version lost = 0;
  for (const Point& point : plan.had) {
    had = std::max(had, point.version);
    if (plan.loses(point)) lost = std::max(lost, point.version);
  }
  if (lost != 0) words.push_back(fmt::format("this node has had version {}", lost));
  if (plan.loses(plan.heard_of)) {
    words.push_back(fmt::format("this node has heard of version {}, after another promotion or restore",
                                plan.heard_of.version));
  }
  if (!plan.doubt.empty()) words.push_back(plan.doubt);
  // Only its number is known, which a version that this node made itself may share.
  const bool fence_fetched = plan.fenced_by > had && plan.fenced_by <= plan.kept.version &&
                             !plan.kept.lineage->point_at(plan.fenced_by).none();
  if (plan.fenced_by != 0 && !fence_fetched)
    words.push_back(fmt::format("another node has shown it version {}", plan.fenced_by));
}

void add_running_primary(Words& words, const Findings& findings) {
  std::string running;
  for (const SurveyedNode& node : findings.nodes) {
    if (running.empty() || node.identity.is_primary) running = node.primary;
  }
  if (!running.empty()) words.push_back(std::move(running));
}

void add_holders(Words& words, const JumpPlan& plan, const Findings& findings) {
  std::map<std::string, Version> lost;  // by name
  const auto weigh = [&](const std::string& name, const Point& point) {
    if (plan.loses(point)) lost[name] = std::max(lost[name], point.version);
  };
  for (const SurveyedNode& node : findings.nodes) {
    if (node.position && !node.identity.is_primary) weigh(node.name, node.position->point());
    for (const auto& [name, point] : node.other_shown) weigh(name, point);
  }
  std::vector<std::pair<std::string, Version>> furthest_first(lost.begin(), lost.end());
  std::ranges::stable_sort(furthest_first, std::greater(), [](const auto& each) { return each.second; });
  Words holders;
  for (const auto& [name, version] : furthest_first)
    holders.push_back(fmt::format("follower {} has version {}", printable(name), version));
  if (!holders.empty()) words.push_back(some_of(holders, 8));
}

}  // namespace

void Findings::add(Findings later) {
  revoked = std::move(later.revoked);
  slices.merge(later.slices);
  for (SurveyedNode& node : later.nodes) {
    std::erase_if(nodes, [&](const SurveyedNode& each) {
      return each == node && each.highest_signed <= node.highest_signed;
    });
    nodes.push_back(std::move(node));
  }
}

std::vector<SurveyedNode> Findings::sources(const JumpPlan& plan) const {
  std::vector<SurveyedNode> ahead;
  std::ranges::copy_if(nodes, std::back_inserter(ahead), [&](const SurveyedNode& node) {
    return node.position && !node.position->slice && node.identity.slice == kWholeDatabase &&
           plan.fetches(*node.position);
  });
  std::ranges::stable_sort(ahead, {}, [](const SurveyedNode& node) {
    return std::tuple(node.position->lineage->latest_jump(), node.position->version(), !node.address.empty());
  });
  // The highest jump is not the best if it gave way to another's commits.
  const auto abandons_best = [&](const SurveyedNode& node) {
    const auto& best = ahead.back().position;
    return node.position && best && node.position->lineage->abandons(best->point());
  };
  while (std::ranges::any_of(ahead, abandons_best)) ahead.pop_back();
  return ahead;
}

Version Findings::highest_signed() const {
  Version highest = 0;
  for (const SurveyedNode& node : nodes) highest = std::max(highest, node.highest_signed);
  return highest;
}

KnownJumps Findings::jumps_besides(const Point& own_try) const {
  // These need not be signed, and each can lengthen the lineage.
  constexpr size_t kMostEpochs = 64;
  std::set<uint64_t> epochs;
  KnownJumps jumps;
  for (const SurveyedNode& node : nodes) {
    if (node.position && node.position->point() != own_try) jumps.add(*node.position->lineage);
    for (const auto& [name, point] : node.other_shown) {
      if (point != own_try && epochs.size() < kMostEpochs && epochs.insert(point.epoch).second)
        jumps.add(point);
    }
  }
  return jumps;
}

std::string Findings::names_of_unheard() const {
  Words names;
  for (const Sought& each : awaited) {
    // A follower that only shows its header gives no id.
    const bool heard = std::ranges::any_of(nodes, [&](const SurveyedNode& node) {
      return (!each.address.empty() && node.address == each.address) ||
             (!each.name.empty() && node.name == each.name && (node.id == each.id || node.id == 0));
    });
    if (!heard) names.push_back(printable(each.name.empty() ? each.address : each.name));
  }
  std::ranges::sort(names);
  return some_of(names, 100);
}

Version brings_back_after(const JumpPlan& plan, const Findings& findings) {
  const Position kept{{.point = plan.last_kept()}, plan.kept.lineage};
  Version common = kept.version();
  // A history that is merely behind has left nothing out.
  const auto compare = [&](const LineagePtr& lineage) {
    if (!lineage ||
        std::ranges::mismatch(lineage->epochs(), kept.lineage->epochs()).in1 == lineage->epochs().end())
      return;
    common = std::min(common, last_common_version(kept, {{.point = {.version = kVersionLimit}}, lineage}));
  };
  compare(plan.last_history);
  for (const SurveyedNode& node : findings.nodes) {
    if (node.position && !kept.lineage->abandons(node.position->point())) compare(node.position->lineage);
  }
  return common < kept.version() ? common : 0;
}

std::string objection(JumpPlan plan, const Findings& findings) {
  for (const SurveyedNode& node : findings.nodes) {
    if (node.position) plan.kept.note_reached(node.position->point());
  }
  Words words;
  add_own_losses(words, plan);
  add_running_primary(words, findings);
  add_holders(words, plan, findings);
  return fmt::to_string(fmt::join(words, "; "));
}

}  // namespace tidemark

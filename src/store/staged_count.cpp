#include "store/staged_count.h"

namespace tidemark {
namespace {

constexpr size_t kChainsCountedAtOnce = 4096;

}  // namespace

void StagedCount::add(const Ref& page) {
  (FileLayout::stack_height(page.where) != 0 ? stacks_ : untraced_).push_back({page.where, page.birth});
  if (stacks_.size() >= kChainsCountedAtOnce) find_what_stacks_lie_on();
  if (untraced_.size() >= kChainsCountedAtOnce) count_chains();
}

void StagedCount::find_what_stacks_lie_on() {
  std::vector<uint64_t> places;
  for (const Page& stack : stacks_) places.push_back(stack.where);
  const auto below = file_.records().earlier_of_all(places);
  for (const Page& stack : stacks_) {
    // Of the two halves of a split, only one can take over.
    const auto found = below.find(stack.where);
    if (found == below.end() || !heirs_.emplace(found->second, stack).second) untraced_.push_back(stack);
  }
  stacked_ += stacks_.size();
  stacks_.clear();
}

void StagedCount::count_chains() {
  std::vector<uint64_t> places;
  for (const Page& page : untraced_) places.push_back(page.where);
  std::vector<ChainPlaces> chains = file_.records().trace_all(places);
  for (size_t i = 0; ChainPlaces & chain : chains) {
    const Page& page = untraced_[i++];
    if (chain.empty()) chain = file_.records().trace(page.where);
    file_.count(chain, page.birth, kept_);
    built_on_.insert(chain.begin() + 1, chain.end());
  }
  untraced_.clear();
}

void StagedCount::finish(const DroppedPages& pages, DroppedRecords& dropped) {
  find_what_stacks_lie_on();
  count_chains();
  const auto bequeaths = [&](uint64_t where) {
    const auto heir = heirs_.find(where);
    if (heir == heirs_.end()) return false;
    file_.count({heir->second.where}, heir->second.birth, kept_);
    file_.cache().erase(Ref{.where = where}.place());
    heirs_.erase(heir);
    return true;
  };
  dropped.add_all(file_, pages, [&](uint64_t record) { return built_on_.contains(record); }, bequeaths);
  // These lie on leaves that another part drops.
  for (const auto& [below, heir] : heirs_) untraced_.push_back(heir);
  count_chains();
}

}  // namespace tidemark

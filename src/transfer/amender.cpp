#include "transfer/amender.h"

namespace tidemark {

void Amender::begin(const Subtree& held) {
  range_ = held.range;
  if (path_.size() < held.level) path_.resize(held.level);
  enter({held.ref, {range_.low}, {range_.high}});
}

void Amender::enter(const Child& held) {
  Visit& visit = path_[depth_];
  visit.page = load_(held.ref, held.low);
  visit.held = held;
  visit.next = 0;
  visit.newest = 0;
  visit.amendments.clear();
  ++depth_;
}

bool Amender::open(const Instruction& opening) {
  const std::optional<Child> child = active() && level() > 1 ? child_for(opening) : std::nullopt;
  if (child) enter(*child);
  return child.has_value();
}

std::optional<Amender::Child> Amender::leaf_for(const Instruction& opening) {
  return active() && level() == 1 ? child_for(opening) : std::nullopt;
}

std::optional<Amender::Child> Amender::child_for(const Instruction& opening) {
  const Visit& parent = top();
  if (parent.next == parent.page->count() || !ends_as_held(parent, opening)) return std::nullopt;
  return Child{parent.page->ref(parent.next), parent.low_of(parent.next), parent.low_of(parent.next + 1)};
}

bool Amender::ends_as_held(const Visit& parent, const Instruction& opening) {
  const Page& page = *parent.page;
  const size_t after = parent.next + 1;
  if (opening.op == Op::kOpenAsHeld) return true;
  if (opening.op == Op::kOpenLast || after == page.count())
    return opening.op == Op::kOpenLast && after == page.count();
  if (opening.op == Op::kOpenBefore) return hash_tag(page.ref(after)) == opening.number;
  assign(low_, parent.low_of(parent.next));
  if (opening.bound.shared > low_.size()) return false;
  return page.key(after).compare(low_.erase(opening.bound.shared).append(opening.bound.rest)) == 0;
}

void Amender::replace_child(const Ref& child) {
  Visit& visit = top();
  visit.newest = std::max(visit.newest, child.birth);
  visit.amendments.push_back({visit.next++, child});
}

bool Amender::copy(std::optional<uint64_t> count) {
  Visit& visit = top();
  const size_t left = visit.page->count() - visit.next;
  if (count.value_or(left) == 0 || count > left) return false;
  visit.next += count.value_or(left);
  return true;
}

bool Amender::close(std::optional<Version> birth) {
  Visit& visit = top();
  // No child that was copied is newer than the held page.
  if ((!birth && visit.newest < visit.held.ref.birth) || visit.next < visit.page->count()) return false;
  result_ = draft_.amend_page(visit.held.ref, *visit.page, visit.amendments, birth.value_or(visit.newest));
  visit.page = {};
  if (--depth_ > 0) replace_child(result_);
  return true;
}

void Amender::spill() {
  if (!active()) return;
  assign(state_.cursor, top().low_of(top().next));
  for (const Visit& visit : std::span(path_).first(std::exchange(depth_, 0))) {
    if (&visit != path_.data())
      state_.open.push_back({visit.page->level(), {visit.held.low.str(), visit.held.high.str()}});
    OpenPage& page = state_.open.back();
    page.keep(visit.page);
    page.cells.reserve(visit.page->count() + 1);
    for (size_t i = 0; i < visit.next; ++i) page.cells.push_back(visit.page->cell(i));
    for (const auto& [index, child] : visit.amendments) page.cells[index].ref = child;
    if (!page.cells.empty()) page.cells.front().key = {page.keep(page.range.low)};
  }
}

}  // namespace tidemark

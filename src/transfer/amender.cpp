#include "transfer/amender.h"

#include "page/page_writer.h"

namespace tidemark {
namespace {

Key low_of(const Page& parent, size_t index, const Key& own) { return index == 0 ? own : parent.key(index); }

}  // namespace

void Amender::begin(const Subtree& held) {
  range_ = held.range;
  if (path_.size() <= held.level) path_.resize(held.level + 1);
  enter(held.ref, held.level, {range_.low}, {range_.high});
}

bool Amender::enter(const Ref& held, unsigned level, const Key& low, const Key& high) {
  const Access waiting = level != 0 ? Access::kKeep : live_ ? Access::kToAmend : Access::kOnce;
  const Access prompt = level == 0 ? Access::kToAmendIfPrompt : Access::kKeepIfPrompt;
  Visit& visit = path_[depth_];
  try {
    visit.page = load_on_path(pages_, held, prompt_ ? prompt : waiting, low);
  } catch (const NotCached&) {
    met_the_disk_ = true;
    return false;
  }
  if (level == 0 && visit.page->ref_count() > 0) return false;
  visit.held = held;
  visit.low = low;
  visit.high = high;
  visit.next = 0;
  visit.newest = 0;
  visit.amendments.clear();
  ++depth_;
  return true;
}

bool Amender::open(const Instruction& opening) {
  const Visit& parent = top();
  const Page& page = *parent.page;
  const size_t index = parent.next;
  if (page.is_leaf() || index == page.count() || !ends_as_held(parent, opening)) return false;
  return enter(page.ref(index), page.level() - 1, low_of(page, index, parent.low),
               index + 1 == page.count() ? parent.high : page.key(index + 1));
}

std::optional<Ref> Amender::leaf_for(const Instruction& opening) {
  if (!active() || level() != 1) return std::nullopt;
  const Visit& parent = top();
  if (parent.next == parent.page->count() || !ends_as_held(parent, opening)) return std::nullopt;
  return parent.page->ref(parent.next);
}

bool Amender::ends_as_held(const Visit& parent, const Instruction& opening) {
  const Page& page = *parent.page;
  const size_t after = parent.next + 1;
  if (opening.op == Op::kOpenAsHeld) return true;
  if (opening.op == Op::kOpenLast || after == page.count())
    return opening.op == Op::kOpenLast && after == page.count();
  if (opening.op == Op::kOpenBefore) return hash_tag(page.ref(after)) == opening.number;
  assign(low_, low_of(page, parent.next, parent.low));
  if (opening.bound.shared > low_.size()) return false;
  return page.key(after).compare(low_.erase(opening.bound.shared).append(opening.bound.rest)) == 0;
}

bool Amender::copy(std::optional<uint64_t> count) {
  Visit& visit = top();
  const size_t left = visit.page->count() - visit.next;
  if (count.value_or(left) == 0 || count > left) return false;
  visit.next += count.value_or(left);
  return true;
}

std::optional<Cell> Amender::next_cell(Bytes key) {
  const Visit& leaf = top();
  found_ = key.empty() ? leaf.next : std::max(leaf.next, leaf.page->lower_bound(key));
  if (found_ == leaf.page->count()) return std::nullopt;
  return leaf.page->cell(found_);
}

void Amender::replace(const Cell& cell) { amend(found_ + 1, cell); }

bool Amender::add(const Cell& cell) {
  const Visit& leaf = top();
  const Bytes key = cell.key.tail;
  const std::optional<Key> last = last_key();
  if (last ? last->compare(key) >= 0 : leaf.low.compare(key) > 0) return false;
  if (key.empty() || (leaf.high.size() != 0 && leaf.high.compare(key) <= 0)) return false;
  size_t end = leaf.next;
  while (end < leaf.page->count() && leaf.page->key(end).compare(key) <= 0) ++end;
  amend(end, cell);
  return true;
}

void Amender::amend(size_t end, std::optional<Cell> cell) {
  Visit& visit = top();
  if (cell) visit.newest = std::max(visit.newest, visit.page->is_leaf() ? cell->stamp : cell->ref.birth);
  visit.amendments.push_back({std::exchange(visit.next, end), end, cell});
}

bool Amender::close(std::optional<Version> birth) {
  Visit& visit = top();
  // No entry that was copied is newer than the held page.
  if (!birth && visit.newest < visit.held.birth) return false;
  if (visit.next < visit.page->count()) {
    if (!visit.page->is_leaf()) return false;
    amend(visit.page->count(), std::nullopt);
  }
  const Version born = birth.value_or(visit.newest);
  result_ = visit.page->is_leaf() && patching_ != nullptr && patching_->makes()
                ? patching_->amend_leaf(visit.held, *visit.page, visit.amendments, born)
                : draft_.amend_page(visit.held, *visit.page, visit.amendments, born);
  visit.page = {};
  kept_.clear();
  if (--depth_ > 0) amend(top().next + 1, Cell{.ref = result_});
  return true;
}

std::optional<Key> Amender::last_key() const {
  const Visit& leaf = path_[depth_ - 1];
  if (!leaf.amendments.empty() && leaf.amendments.back().end == leaf.next)
    return leaf.amendments.back().cell->key;
  if (leaf.next == 0) return std::nullopt;
  return leaf.page->key(leaf.next - 1);
}

std::string Amender::cursor() const {
  const std::optional<Key> last = last_key();
  return last ? last->str() + '\0' : path_[depth_ - 1].low.str();
}

void Amender::spill() {
  if (!active()) return;
  const Visit& last = top();
  state_.cursor = last.page->is_leaf()              ? cursor()
                  : last.next == last.page->count() ? last.high.str()
                                                    : low_of(*last.page, last.next, last.low).str();
  for (const Visit& visit : std::span(path_).first(std::exchange(depth_, 0))) {
    if (&visit != path_.data())
      state_.open.push_back({visit.page->level(), {visit.low.str(), visit.high.str()}});
    OpenPage& page = state_.open.back();
    page.keep(visit.page);
    page.cells.reserve(visit.page->count() + 1);
    append_amended(*visit.page, visit.amendments, visit.next, page.cells);
    if (page.level > 0 && !page.cells.empty()) page.cells.front().key = {page.keep(page.range.low)};
  }
  state_.open.back().viewed_bytes.splice_after(state_.open.back().viewed_bytes.before_begin(), kept_);
}

}  // namespace tidemark

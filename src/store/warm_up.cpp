#include "store/warm_up.h"

#include <ranges>

#include "store/disk/record.h"

namespace tidemark {
namespace {

constexpr size_t kParentsPerStep = 128;
constexpr size_t kRecordsPerStep = 1024;

}  // namespace

WarmUp::WarmUp(PageFile& file, SnapshotPtr saved)
    : file_(file),
      saved_(std::move(saved)),
      room_(file.records().cache().capacity() / 4 * 3),
      usual_bytes_(file.usual_record_bytes()),
      parents_{saved_->root()} {}

bool WarmUp::step() {
  if (parents_.empty()) {
    read_records();
  } else {
    look_at_parents();
  }
  return !parents_.empty() || !unread_.empty() || !found_.empty();
}

uint64_t WarmUp::bytes_of_leaf(uint64_t where) const {
  return file_.layout().extent(where).size + (Ref{.where = where}.patch() ? usual_bytes_ : 0);
}

double WarmUp::cost(const Wanted& leaf) const {
  return static_cast<double>(leaf.age) * static_cast<double>(bytes_of_leaf(leaf.where));
}

void WarmUp::consider(const Wanted& leaf) {
  const auto by_cost = std::bind_front(&WarmUp::cost, this);
  found_.push_back(leaf);
  std::ranges::push_heap(found_, {}, by_cost);
  for (found_bytes_ += bytes_of_leaf(leaf.where); found_bytes_ > room_; found_.pop_back()) {
    std::ranges::pop_heap(found_, {}, by_cost);
    found_bytes_ -= bytes_of_leaf(found_.back().where);
  }
}

void WarmUp::look_at_parents() {
  std::vector<Ref> batch;
  for (; !parents_.empty() && batch.size() < kParentsPerStep; parents_.pop_back()) {
    // No leaf is younger than its parent.
    const auto least_cost = static_cast<double>((saved_->version() - parents_.back().birth) * usual_bytes_);
    if (found_bytes_ > room_ / 8 * 7 && least_cost > cost(found_.front())) continue;
    file_.prefetch(batch.emplace_back(parents_.back()));
  }
  for (const Ref& ref : batch | std::views::reverse) {
    PageHandle page;
    try {
      page = file_.load(ref, Access::kOnce);
    } catch (const Error&) {
      continue;
    }
    for (size_t i = page->is_leaf() ? 0 : page->count(); i-- > 0;) {
      const Ref child = page->ref(i);
      if (page->level() > 1) parents_.push_back(child);
      if (page->level() == 1 && file_.records().is_worth_caching(child.where))
        consider({child.where, saved_->version() - child.birth});
    }
  }
}

void WarmUp::read_records() {
  RecordFile& records = file_.records();
  if (unread_.empty()) {
    unread_ = std::exchange(found_, {});
    std::ranges::sort(unread_, std::greater(),
                      [&](const Wanted& each) { return file_.layout().extent(each.where).offset; });
  }
  const size_t count = std::min(unread_.size(), kRecordsPerStep);
  const auto batch = std::span(unread_).last(count) | std::views::reverse;
  for (const Wanted& each : batch) {
    if (!records.cache().contains(Ref{.where = each.where}.place())) records.prefetch(each.where);
  }
  for (const auto& [where, age] : batch) {
    StoredRecord record{.where = where};
    if (!records.read(record, {Access::kOnce})) continue;
    // A birth shows one change, and the cache's ages span several.
    if (!record.cached) records.keep(where, record.bytes, RecordFile::kChangesInAge * age);
    if (!Ref{.where = where}.patch()) continue;
    const Ref earlier{.where = earlier_record(record.bytes)};
    if (!earlier.patch() && records.is_worth_caching(earlier.where)) found_.push_back({earlier.where, age});
  }
  unread_.resize(unread_.size() - count);
}

}  // namespace tidemark

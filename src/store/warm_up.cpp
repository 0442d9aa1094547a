#include "store/warm_up.h"

#include <ranges>

#include "io/read_pace.h"

namespace tidemark {
namespace {

constexpr size_t kParentsPerStep = 128;

}  // namespace

WarmUp::WarmUp(PageFile& file, SnapshotPtr saved)
    : file_(file),
      saved_(std::move(saved)),
      room_(file.records().cache().capacity() / 4 * 3),
      usual_bytes_(file.usual_record_bytes()),
      parents_{saved_->root()} {}

Version WarmUp::age_of(const Ref& ref) const {
  return file_.records().clock().between(ref.birth, saved_->version());
}

void WarmUp::read_all(std::span<const Ref> refs) {
  std::vector<Wanted> wanted;
  for (const Ref& ref : refs) wanted.push_back({ref.where, age_of(ref)});
  for (OrderedReads reads(file_.records(), std::move(wanted)); reads.step();) {
  }
}

PageHandle WarmUp::load(const Ref& ref) const try {
  return file_.load(ref, Access::kOnce);
} catch (const Error&) {
  return {};
}

bool WarmUp::step() {
  // Steps and readers go first.
  const PatientReads patient;
  if (!parents_.empty()) {
    look_at_parents();
    return true;
  }
  // They lie close together, and are all that a checkpoint needs of the leaves that blind steps change.
  if (!patches_) {
    std::vector<Wanted> patched = found_;
    std::erase_if(patched, [](const Wanted& leaf) { return !Ref{.where = leaf.where}.patch(); });
    patches_.emplace(file_.records(), std::move(patched), Links::kPatches);
  }
  if (patches_->step()) return true;
  if (!leaves_) leaves_.emplace(file_.records(), std::move(found_));
  return leaves_->step();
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
    const auto least_cost = static_cast<double>(age_of(parents_.back()) * usual_bytes_);
    if (found_bytes_ > room_ / 8 * 7 && least_cost > cost(found_.front())) continue;
    batch.push_back(parents_.back());
  }
  read_all(batch);
  for (const Ref& ref : batch | std::views::reverse) {
    const PageHandle page = load(ref);
    for (size_t i = !page || page->is_leaf() ? 0 : page->count(); i-- > 0;) {
      const Ref child = page->ref(i);
      if (page->level() > 1) parents_.push_back(child);
      if (page->level() == 1 && file_.records().is_worth_caching(child.where))
        consider({child.where, age_of(child)});
    }
  }
}

}  // namespace tidemark

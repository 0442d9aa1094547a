#include "store/room.h"

namespace tidemark {
namespace {

// Changes wait at four allowances, so the log never takes more than a quarter.
constexpr uint64_t kLogAllowances = 16;

// What a commit must leave, in shares. The cleaner needs three to empty a segment, and room for its pages'
// parents. A range delete that drops much needs only its checkpoint, so it may take what the cleaner leaves.
// A share is a segment, or down to half of one in a small tree.
constexpr uint64_t kTreeBytesPerShare = 128;
constexpr uint64_t kLeftByPut = 4;
constexpr uint64_t kLeftByDelete = 3;
constexpr uint64_t kCleanerFloorsPerShare = 2;
constexpr uint64_t kRangeDeleteFloorsPerShare = 4;
constexpr uint64_t kPageBytesPerChild = 80;
constexpr uint64_t kTreeBytesPerParentByte = 32;
constexpr uint64_t kHeaderBytesPerSegment = 32;  // in both copies
constexpr uint64_t kMuchSegments = 2;
// Scattered deletes turn room into waste, of which there must be this part before the cleaner gains by it. So
// a put leaves that much more, in room and waste together.
constexpr uint64_t kTreeBytesPerSlack = 25;

// The margin that overwrites need, which the ids give way to: a tenth of the pages, and these segments.
constexpr uint64_t kMarginSegments = 16;
constexpr uint64_t kLeastIdSegments = 2;

uint64_t less(uint64_t bytes, uint64_t taken) { return bytes - std::min(bytes, taken); }

}  // namespace

uint64_t Room::share() const {
  const uint64_t segment = file_.layout().segment_bytes();
  return std::clamp(file_.saved_bytes() / kTreeBytesPerShare, segment / 2, segment);
}

uint64_t Room::parent_bytes(uint64_t pages) const {
  const uint64_t page_size = file_.geometry().page_size;
  const uint64_t children = page_size / kPageBytesPerChild;
  uint64_t level = file_.saved_pages() / children;
  uint64_t parents = std::min(pages, level);
  // Those above are written twice.
  while ((level /= children) != 0) parents += 2 * std::min(pages, level);
  return parents * page_size;
}

uint64_t Room::for_parents() const {
  const uint64_t tree = file_.saved_bytes();
  const uint64_t pages = file_.saved_pages() * file_.layout().segment_bytes() / (tree + 1);
  return std::min(parent_bytes(pages), tree / kTreeBytesPerParentByte);
}

uint64_t Room::for_headers() const {
  return file_.space().file_bytes() / file_.layout().segment_bytes() * kHeaderBytesPerSegment;
}

uint64_t Room::pages_for_cleaner(uint64_t unsaved_pages) const {
  const uint64_t usable = less(bytes(), share() / kCleanerFloorsPerShare + for_headers());
  return less(usable / file_.geometry().page_size, unsaved_pages);
}

uint64_t Room::left_by(Use use) const {
  if (use == Use::kFreesMuch) return share() / kRangeDeleteFloorsPerShare + for_headers();
  return (use == Use::kAdds ? kLeftByPut : kLeftByDelete) * share() + for_parents() + for_headers();
}

uint64_t Room::reserve() const {
  return left_by(Use::kAdds) + less(file_.saved_bytes() / kTreeBytesPerSlack, waste_);
}

uint64_t Room::measure() {
  const LogOffset end = log_.end();
  try {
    const uint64_t spare = file_.space().spare_bytes();
    const uint64_t room = disk_.free_bytes_plus(directory_, spare);
    full_at_ = end + room;
    little_outside_ = room - spare < kMarginSegments * file_.layout().segment_bytes();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the next write will tell what is wrong
  }
  return bytes();
}

uint64_t Room::bytes() const { return less(full_at_, log_.end()); }

uint64_t Room::log_allowance(uint64_t log_bytes) const {
  return std::max((bytes() + log_bytes) / kLogAllowances, file_.layout().segment_bytes() / 4);
}

uint64_t Room::id_allowance(uint64_t id_bytes, const SegmentUse& used) const {
  const uint64_t segment = file_.layout().segment_bytes();
  const uint64_t waste = less(used.segments().size() * segment, used.bytes());
  const uint64_t margin = used.bytes() / 10 + kMarginSegments * segment;
  return std::max(less(bytes() + waste + id_bytes, margin), kLeastIdSegments * segment);
}

Room::Use Room::use_of(const Commit& commit, uint64_t dropped_pages) const {
  using enum Operation::Kind;
  if (commit.count(kPut) != 0) return Use::kAdds;
  return commit.count(kEraseRange) != 0 && is_much(dropped_pages) ? Use::kFreesMuch : Use::kDeletes;
}

bool Room::is_much(uint64_t dropped_pages) const {
  return dropped_pages >=
         std::min(kMuchSegments * file_.layout().segment_bytes() / file_.geometry().page_size,
                  file_.saved_pages() / 2);
}

uint64_t Room::left_by_tree(uint64_t added, uint64_t dropped) const {
  if (added > dropped) return left_by(Use::kAdds);
  return is_much(dropped - added) ? 0 : left_by(Use::kDeletes);
}

bool Room::admits(Use use, uint64_t record_bytes, uint64_t pages) const {
  if (use == Use::kAdds) return admits_any(record_bytes, pages);
  return leaves(left_by(use), record_bytes, pages);
}

uint64_t Room::least_for(Use use, uint64_t record_bytes, uint64_t pages) const {
  // All of the slack: waste may stand in for it, but then cannot also become room.
  const uint64_t slack = use == Use::kAdds ? file_.saved_bytes() / kTreeBytesPerSlack : 0;
  return left_by(use) + slack + record_bytes + pages * file_.geometry().page_size;
}

bool Room::admits_any(uint64_t record_bytes, uint64_t pages) const {
  return leaves(reserve(), record_bytes, pages);
}

bool Room::has_working_room(uint64_t record_bytes, uint64_t pages) const {
  return leaves(left_by(Use::kAdds), record_bytes, pages);
}

// The pages count at their full size, since nobody knows yet how well they compress.
bool Room::leaves(uint64_t left, uint64_t record_bytes, uint64_t pages) const {
  return bytes() >= left + record_bytes + pages * file_.geometry().page_size;
}

}  // namespace tidemark

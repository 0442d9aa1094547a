#include "store/space_audit.h"

#include "store/dropped_records.h"

namespace tidemark {
namespace {

void require_none(TreeCensus& census, SegmentSet segments, const SegmentSet& except,
                  std::string_view problem) {
  segments.erase(except);
  if (segments.size() == 0) return;
  census.report.problems.push_back(fmt::format("{} segments of the data file, from number {}, {}",
                                               segments.size(), segments.first(), problem));
}

}  // namespace

void audit_space(TreeCensus& census, PageFile& file, const Tip& tip, const Checkpointer& checkpointer) {
  // What the header uses is in the tree, or has been dropped from it since.
  DroppedRecords dropped(file.geometry());
  for (const DroppedPages& pages : {tip.dropped(), checkpointer.pages_dropped()})
    dropped.add_all(file, pages, [](uint64_t) { return true; });
  SegmentUse accounted = census.stored;
  accounted.add(dropped.use);
  accounted.add(census.saved_and_in_memory);

  const bool exact = census.complete && !dropped.leaked && !tip.leaked() && !checkpointer.may_have_leaked();
  const SegmentUse used = checkpointer.use_with_copies();
  require_none(census, used.lacking(accounted), {}, "hold more than the header says");
  if (exact) require_none(census, accounted.lacking(used), {}, "hold less than the header says");
  if (used.pages() < accounted.pages() || (exact && used.pages() != accounted.pages()))
    census.report.problems.emplace_back("the header's count of pages is wrong");

  require_none(census, used.segments(), file.space().taken(), "are in use, but free");
  require_none(census, file.space().settled(), used.segments(), "are neither used nor free");
  if (file.space().retired().size() != tip.lifetimes().held_segments())
    census.report.problems.emplace_back("the count of segments that old versions keep is wrong");
  if (census.complete && census.unsaved_pages != tip.unsaved_pages())
    census.report.problems.emplace_back("the count of unsaved pages is wrong");
}

}  // namespace tidemark

#include "store/space_audit.h"

namespace tidemark {
namespace {

void require_none(TreeCensus& census, PlaceSet places, const PlaceSet& except, std::string_view problem) {
  places.erase(except);
  if (places.size() == 0) return;
  census.report.problems.push_back(
      fmt::format("{} places of the data file, up to page {}, {}", places.size(), places.end() - 1, problem));
}

}  // namespace

void audit_space(TreeCensus& census, const PageFile& file, const Tip& tip, const Checkpointer& checkpointer,
                 const PlaceSet& staged) {
  PlaceSet accounted = census.places;
  PlaceSet twice;
  const auto account = [&](Place first, uint64_t count) {
    for (Place place = first; place < first + count; ++place)
      (accounted.contains(place) ? twice : accounted).insert(place);
  };
  const auto account_all = [&](const std::vector<DroppedPage>& pages) {
    for (const DroppedPage& page : pages) account(page.ref().place(), page.ref().copies());
  };
  account_all(tip.dropped());
  account_all(checkpointer.places_dropped());
  // A running checkpoint also writes pages that the tip has dropped since.
  accounted.insert(checkpointer.places_written());

  const bool exact = census.complete && !tip.leaked() && !checkpointer.may_have_leaked();
  PlaceSet used = checkpointer.manifest().used;
  used.insert(checkpointer.places_written());
  require_none(census, accounted, used, "are in use, but free in the header");
  if (exact) require_none(census, used, accounted, "are used in the header, but by no page");

  account(0, PageFile::kFirstPlace);
  account_all(tip.lifetimes().all_held_places());
  staged.for_each_run(account);
  require_none(census, twice, {}, "are in use twice");
  require_none(census, accounted, file.taken(), "are in use, but free");
  if (exact) require_none(census, file.taken(), accounted, "are neither used nor free");
  if (census.complete && census.unsaved_pages != tip.unsaved_pages()) {
    census.report.problems.emplace_back("the count of unsaved pages is wrong");
  }
}

}  // namespace tidemark

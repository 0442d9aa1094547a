// Slices' definitions, as nodes tell each other of them and as backups list them.
#include "fleet/slice_exchange.h"
#include "fuzz/targets/target.h"
#include "replica/added_ranges.h"
#include "replica/file_lists.h"
#include "sim/cluster/cluster.h"

namespace tidemark::fuzz {
namespace {

const PrimaryKey& key() { return sim::Founding::of(sim::Settings().geometry).key; }

SlicePtr a_slice(SliceId id) {
  return std::make_shared<const Slice>(id, 7, "voyage",
                                       SliceRanges({{"", "b"}, {"x", ""}}, {fmt::format("m{}", id)}));
}

Samples news_samples() {
  SliceCatalog catalog;
  catalog.add(SignedSlice::sign(a_slice(2), key()));
  SignedHeader header{.slice_hash = a_slice(3)->hash()};
  header.sign(key());
  const SignedSlice shown{a_slice(3), header};
  std::string sample;
  SliceNews{catalog.digest(), 1, catalog.ranks(), {catalog.all().at(2).encode(), shown.encode()}}.encode(
      sample);
  return {sample};
}

void answer_news(Bytes input) {
  static const SignedSlice own = SignedSlice::sign(a_slice(1), key());
  ByteReader reader(input);
  SliceNews news = SliceNews::decode(reader);
  SliceCatalog catalog;
  catalog.add(own);
  for (const std::string& definition : news.definitions)
    catalog.take(definition, KeyRing(key().public_key()));
  for (const auto& [id, each] : catalog.all()) TIDEMARK_CHECK(each.slice->hash() == a_slice(id)->hash());
  SliceExchange exchange(catalog, /*pushes=*/true);
  exchange.take(std::move(news));
  exchange.next({}, /*saved=*/true);
}

Samples added_samples() {
  AddedRanges added;
  added.note_change(*a_slice(1), *a_slice(2), 9);
  std::string sample;
  added.encode(sample);
  return {sample};
}

void add_to_ranges(Bytes input) {
  ByteReader reader(input);
  AddedRanges added = AddedRanges::decode(reader);
  const Version before = added.latest_in(prefix_range("m3"));
  added.note_change(*a_slice(2), *a_slice(3), 10);
  TIDEMARK_CHECK(added.latest_in(prefix_range("m3")) == std::max<Version>(before, 10));
}

Samples slice_samples() {
  std::string sample;
  a_slice(1)->encode(sample);
  return {sample};
}

void take_slice(Bytes input) {
  ByteReader reader(input);
  const SliceRanges ranges = Slice::decode(reader)->ranges();
  TIDEMARK_CHECK(SliceRanges(ranges.ranges()) == ranges);
  const SliceRanges other = a_slice(2)->ranges();
  for (const KeyRange& added : ranges.without(other))
    TIDEMARK_CHECK(ranges.covers(added) && !other.covers(added));
}

}  // namespace

Targets slice_targets() {
  return {{"slice_ranges", {slice_samples, take_slice}},
          {"slice_news", {news_samples, answer_news}},
          {"added_ranges", {added_samples, add_to_ranges}},
          {"file_lists",
           {[] { return Samples{FileLists{Revocations().encode(), 2, 3}.encode()}; }, FileLists::decode}}};
}

}  // namespace tidemark::fuzz

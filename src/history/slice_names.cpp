#include "history/slice_names.h"

#include <charconv>

namespace tidemark {

SliceNames::SliceNames(const SliceCatalog& catalog, const Revocations& revoked, const PrimaryKey& key)
    : catalog_(catalog), revoked_(revoked), secret_(key.sign("names of slices", {})) {}

const SliceNames::Overruled& SliceNames::overruled() {
  const std::pair state(catalog_.changes(), revoked_.names().size());
  if (std::exchange(reviewed_, state) == state) return overruled_;
  std::map<std::string_view, SlicePtr> latest;
  for (const auto& [id, each] : catalog_.all()) {
    if (SlicePtr& known = latest[each.slice->name()]; !known || known->rank() < each.rank())
      known = each.slice;
  }
  overruled_.clear();
  for (const auto& [id, each] : catalog_.all()) {
    const Slice& slice = *each.slice;
    if (slice.number() < removed_at(slice.name())) {
      overruled_[id] = nullptr;
    } else if (const SlicePtr& last = latest[slice.name()];
               last->id() != id && last->ranges() != slice.ranges()) {
      overruled_[id] = last;
    }
  }
  return overruled_;
}

std::vector<SliceId> SliceNames::ids_of(std::string_view name) const {
  std::vector<SliceId> ids;
  for (const SlicePtr& each : catalog_.named(name)) {
    if (each->number() >= removed_at(name)) ids.push_back(each->id());
  }
  return ids;
}

uint64_t SliceNames::last_number(std::string_view name) const {
  uint64_t last = removed_at(name);
  for (const SlicePtr& each : catalog_.named(name)) last = std::max(last, each->number());
  return last;
}

std::string SliceNames::removal(std::string_view name, uint64_t number) const {
  return removal_prefix(name) + std::to_string(number);
}

std::string SliceNames::removal_prefix(std::string_view name) const {
  return fmt::format(".removed.{}.", to_hex(bytes_of(sha256({bytes_of(secret_), name})).substr(0, 8)));
}

uint64_t SliceNames::removed_at(std::string_view name) const {
  const auto& names = revoked_.names();
  const std::string prefix = removal_prefix(name);
  uint64_t last = 0;
  for (auto each = names.lower_bound(prefix); each != names.end() && each->starts_with(prefix); ++each) {
    uint64_t number = 0;
    std::from_chars(each->data() + prefix.size(), each->data() + each->size(), number);
    last = std::max(last, number);
  }
  return last;
}

}  // namespace tidemark

#include "history/slice_names.h"

#include <charconv>

namespace tidemark {

SliceNames::SliceNames(const SliceCatalog& catalog, const Revocations& revoked, const PrimaryKey& key)
    : catalog_(catalog), revoked_(revoked), secret_(secret_of_slice_names(key)) {}

void SliceNames::take_new_key(const PrimaryKey& key) {
  secret_ = secret_of_slice_names(key);
  reviewed_ = {};
}

const SliceNames::Overruled& SliceNames::overruled() {
  const std::pair state(catalog_.changes(), revoked_.names().size());
  if (std::exchange(reviewed_, state) == state) return overruled_;
  struct Name {
    SlicePtr last;
    size_t ids = 0;
  };
  std::map<std::string_view, Name> names;
  for (const auto& [id, each] : catalog_.all()) {
    Name& name = names[each.slice->name()];
    ++name.ids;
    // One that only a ship has shown may have come without the removal of the name's earlier slice.
    if (std::holds_alternative<Signature>(each.proof) && (!name.last || name.last->rank() < each.rank()))
      name.last = each.slice;
  }
  overruled_.clear();
  for (const auto& [id, each] : catalog_.all()) {
    const Slice& slice = *each.slice;
    const auto& [last, ids] = names[slice.name()];
    if (is_removed(slice)) {
      overruled_[id] = nullptr;
    } else if (last && last->rank() > slice.rank() &&
               (last->ranges() != slice.ranges() || last->number() - slice.number() >= ids)) {
      overruled_[id] = last;
    }
  }
  return overruled_;
}

std::vector<SliceId> SliceNames::ids_of(std::string_view name) const {
  std::vector<SliceId> ids;
  for (const SlicePtr& each : catalog_.named(name)) {
    if (!is_removed(*each)) ids.push_back(each->id());
  }
  return ids;
}

uint64_t SliceNames::last_number(std::string_view name) const {
  uint64_t last = removed_at(name).timed;
  for (const SlicePtr& each : catalog_.named(name)) last = std::max(last, each->number());
  return last;
}

bool SliceNames::changes(const Slice& slice) const {
  const uint64_t last = last_number(slice.name());
  return std::ranges::none_of(catalog_.named(slice.name()), [&](const SlicePtr& each) {
    return each->number() == last && slice.ranges() == each->ranges();
  });
}

std::string SliceNames::removal(std::string_view name, Removal removal) const {
  return fmt::format("{}{}.{}", removal_prefix(name), removal.timed, removal.untimed);
}

std::string SliceNames::removal_prefix(std::string_view name) const {
  return fmt::format(".removed.{}.", to_hex(bytes_of(sha256({bytes_of(secret_), name})).substr(0, 8)));
}

SliceNames::Removal SliceNames::removed_at(std::string_view name) const {
  const auto& names = revoked_.names();
  const std::string prefix = removal_prefix(name);
  Removal last;
  for (auto each = names.lower_bound(prefix); each != names.end() && each->starts_with(prefix); ++each) {
    Removal read;
    const char* const end = each->data() + each->size();
    std::from_chars(each->data() + prefix.size(), end, read.timed);
    std::from_chars(each->data() + each->rfind('.') + 1, end, read.untimed);
    last = {std::max(last.timed, read.timed), std::max(last.untimed, read.untimed)};
  }
  return last;
}

bool SliceNames::is_removed(const Slice& slice) const {
  const Removal last = removed_at(slice.name());
  return slice.number() < (slice.number() >= kFirstTimedNumber ? last.timed : last.untimed);
}

}  // namespace tidemark

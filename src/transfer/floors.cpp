#include "transfer/floors.h"

#include <algorithm>
#include <utility>

#include "page/geometry.h"
#include "transfer/unchanged_ranges.h"

namespace tidemark {

size_t Floors::span_at(Bytes key) const {
  const auto after = std::upper_bound(spans_.begin() + 1, spans_.end(), key,
                                      [](Bytes wanted, const Span& span) { return wanted < span.from; });
  return static_cast<size_t>(after - spans_.begin()) - 1;
}

void Floors::set(const KeyRange& range, Version floor) { set_all({&range, 1}, floor); }

void Floors::set_all(std::span<const KeyRange> ranges, Version floor) {
  std::vector<Span> old = std::exchange(spans_, {});
  spans_.reserve(old.size() + 2 * ranges.size());
  const auto add = [&](Span span) {
    if (!spans_.empty() && spans_.back().from == span.from) spans_.pop_back();
    if (spans_.empty() || spans_.back().floor != span.floor) spans_.push_back(std::move(span));
  };
  auto next = old.begin();
  for (const KeyRange& range : ranges) {
    const bool bounded = !range.high.empty();
    if (bounded && range.high <= range.low) continue;
    for (; next != old.end() && next->from < range.low; ++next) add({std::move(next->from), next->floor});
    while (next != old.end() && (!bounded || next->from <= range.high)) ++next;
    add({range.low, floor});
    if (bounded) add({range.high, std::prev(next)->floor});
  }
  for (; next != old.end(); ++next) add(std::move(*next));
}

void Floors::raise_over(std::shared_ptr<const UnchangedRanges> unchanged) {
  if (spans_.back().floor == 0) unchanged_ = std::move(unchanged);
}

// Not the key at which an unfinished body ends, since that hides the base's leaf around it.
bool Floors::may_be_raised(Bytes key) const {
  return unchanged_ && (spans_.size() == 1 || key > spans_.back().from);
}

Version Floors::at(Bytes key) const {
  return may_be_raised(key) ? lowest(key, std::string(key) + '\0') : spans_[span_at(key)].floor;
}

Version Floors::lowest(Bytes low, Bytes high) const {
  if (!may_be_raised(low)) return lowest_span(low, high);
  return unchanged_->cover(low, high) ? unchanged_->since() : 0;
}

// Pages above the leaves can be merged with no sign in any leaf. A leaf that has taken in the next one may
// show it only at the key where it used to end.
Version Floors::of_page(unsigned level, const KeyRange& range) const {
  if (level > 0 || !may_be_raised(range.low)) return lowest_span(range.low, range.high);
  return lowest(range.low, range.high.empty() ? "" : range.high + '\0');
}

Version Floors::lowest_span(Bytes low, Bytes high) const {
  size_t index = span_at(low);
  Version floor = spans_[index].floor;
  while (++index < spans_.size() && (high.empty() || spans_[index].from < high)) {
    floor = std::min(floor, spans_[index].floor);
  }
  return floor;
}

std::vector<KeyRange> Floors::ranges_at(Version floor) const {
  std::vector<KeyRange> ranges;
  for (size_t i = 0; i < spans_.size(); ++i) {
    if (spans_[i].floor != floor) continue;
    ranges.push_back({spans_[i].from, i + 1 < spans_.size() ? spans_[i + 1].from : ""});
  }
  return ranges;
}

bool Floors::serve(const Floors& held) const {
  const auto is_low_enough = [&](const Span& span) { return at(span.from) <= held.at(span.from); };
  return std::ranges::all_of(spans_, is_low_enough) && std::ranges::all_of(held.spans_, is_low_enough);
}

void Floors::encode(std::string& out) const {
  put_varint(out, spans_.size());
  for (const Span& span : spans_) {
    put_sized(out, span.from);
    put_varint(out, span.floor);
  }
}

Floors Floors::decode(ByteReader& reader) {
  Floors floors;
  auto& steps = floors.spans_;
  steps.clear();
  uint64_t left = reader.varint();
  if (left > kMostSpans) fail(Code::kCorrupt, "a list has more than {} floors", kMostSpans);
  for (; left > 0; --left) {
    Span span{std::string(reader.sized()), reader.varint()};
    // A page's bound can be a byte longer than a key, and a slice's floor begins just past one.
    if (span.from.size() > kMaxKeyBytes + 2) fail(Code::kCorrupt, "a floor's key is too long");
    const bool in_order =
        steps.empty() ? span.from.empty() : span.from > steps.back().from && span.floor != steps.back().floor;
    if (!in_order) fail(Code::kCorrupt, "a list of floors is out of order");
    if (span.floor >= kVersionLimit) fail(Code::kCorrupt, "a floor is not a version");
    steps.push_back(std::move(span));
  }
  if (steps.empty()) fail(Code::kCorrupt, "a list of floors is empty");
  return floors;
}

}  // namespace tidemark

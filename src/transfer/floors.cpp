#include "transfer/floors.h"

#include <algorithm>

namespace tidemark {

size_t Floors::span_at(Bytes key) const {
  const auto after = std::upper_bound(spans_.begin() + 1, spans_.end(), key,
                                      [](Bytes wanted, const Span& span) { return wanted < span.from; });
  return static_cast<size_t>(after - spans_.begin()) - 1;
}

void Floors::set(const KeyRange& range, Version floor) {
  const bool bounded = !range.high.empty();
  if (bounded && range.high <= range.low) return;
  const Version beyond = at(range.high);
  const auto first = std::ranges::lower_bound(spans_, range.low, {}, &Span::from);
  const auto end = bounded ? std::ranges::upper_bound(spans_, range.high, {}, &Span::from) : spans_.end();
  const auto added = spans_.insert(spans_.erase(first, end), {range.low, floor});
  if (bounded) spans_.insert(added + 1, {range.high, beyond});
  spans_.erase(std::ranges::unique(spans_, {}, &Span::floor).begin(), spans_.end());
}

Version Floors::at(Bytes key) const { return spans_[span_at(key)].floor; }

Version Floors::lowest(Bytes low, Bytes high) const {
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
  for (uint64_t left = reader.varint(); left > 0; --left) {
    Span span{std::string(reader.sized()), reader.varint()};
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

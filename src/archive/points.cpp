#include "archive/points.h"

#include <charconv>
#include <ranges>

namespace tidemark::archive {
namespace {

// In format 1, previous_seen_ms could be too late.
constexpr Envelope kNoteEnvelope{"TIDEARCH", 2, 1};

void put_name(std::string& out, const FileName& name) {
  put_fixed(out, name.id - name.shift);
  put_fixed(out, name.version);
  put_fixed(out, name.is_base);
}

FileName take_name(ByteReader& reader) {
  return {reader.fixed<PointId>(), reader.fixed<Version>(), reader.fixed<uint8_t>() != 0};
}

}  // namespace

std::string FileName::text() const {
  return fmt::format("{:013}-v{}.{}", id - shift, version, is_base ? "backup" : "delta");
}

std::optional<FileName> FileName::parse(std::string_view text) {
  constexpr size_t kVersionPlace = 15;
  if (text.size() <= kVersionPlace) return std::nullopt;
  FileName name{.is_base = text.ends_with("backup")};
  std::from_chars(text.begin(), text.end(), name.id);
  std::from_chars(text.begin() + kVersionPlace, text.end(), name.version);
  return name.id != 0 && name.text() == text ? std::optional(name) : std::nullopt;
}

std::string Note::encode() const {
  std::string out;
  put_name(out, parent);
  put_name(out, previous);
  for (const uint64_t number : {previous_seen_ms, complete_from, pages}) put_fixed(out, number);
  put_fixed(out, leaves_history);
  put_fixed(out, lists);
  return kNoteEnvelope.wrap(out);
}

Note Note::decode(Bytes bytes) {
  const auto note = kNoteEnvelope.open(bytes, "its note");
  if (!note) fail(Code::kCorrupt, "it is cut short, or its end is damaged");
  ByteReader reader(note->content);
  return {.parent = take_name(reader),
          .previous = take_name(reader),
          .previous_seen_ms = reader.fixed<uint64_t>() * (note->format > 1 ? 1 : 0),
          .complete_from = reader.fixed<PointId>(),
          .pages = reader.fixed<uint64_t>(),
          .leaves_history = reader.fixed<uint8_t>() != 0,
          .lists = reader.fixed<Digest>()};
}

Chain chain_of(const Points& points, PointId id) {
  Chain chain;
  for (; id != 0; id = chain.back()->parent.id) chain.push_back(&points.at(id));
  std::ranges::reverse(chain);
  return chain;
}

std::string obstacle_to(const Points& points, PointId id) {
  for (const ArchivePoint* needed : chain_of(points, id)) {
    if (!needed->problem.empty()) return needed->problem;
  }
  return {};
}

const ArchivePoint* last_whole(const Points& points, const Position* descendant) {
  for (const auto& [id, point] : points | std::views::reverse) {
    if (descendant != nullptr && !descendant->includes(point.position.point())) continue;
    if (obstacle_to(points, id).empty()) return &point;
  }
  return nullptr;
}

const ArchivePoint* last_readable(const Points& points) {
  for (const auto& [id, point] : points | std::views::reverse) {
    if (point.readable()) return &point;
  }
  return nullptr;
}

}  // namespace tidemark::archive

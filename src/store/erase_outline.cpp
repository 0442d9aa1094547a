#include "store/erase_outline.h"

#include <algorithm>

namespace tidemark {
namespace {

constexpr size_t kMostBytes = 3072;
constexpr size_t kBytesPerPiece = 16;
constexpr size_t kLongestBound = 128;

// The least short bound that is no lower.
std::string shortened_end(Bytes high) {
  std::string end(high.substr(0, kLongestBound));
  if (end.size() == high.size()) return end;
  while (end.ends_with('\xff')) end.pop_back();
  if (!end.empty()) end.back() = static_cast<char>(static_cast<uint8_t>(end.back()) + 1);
  return end;
}

}  // namespace

size_t EraseOutline::piece_of(Bytes key) const {
  const auto low = [](const Piece& piece) { return Bytes(piece.low); };
  return std::ranges::upper_bound(pieces_, key, {}, low) - pieces_.begin() - 1;
}

size_t EraseOutline::split_at(Bytes bound) {
  const size_t index = piece_of(bound);
  const Piece& whole = pieces_[index];
  if (whole.low == bound) return index;
  pieces_.insert(pieces_.begin() + static_cast<ptrdiff_t>(index + 1),
                 {std::string(bound), whole.last, whole.blurred});
  return index + 1;
}

void EraseOutline::raise(Bytes key, Version version) {
  if (pieces_.empty()) pieces_.emplace_back();
  Piece& around = pieces_[piece_of(key)];
  if (around.blurred) around.last = std::max(around.last, version);
  if (around.last < version) raise(key, std::string(key) + '\0', version);
}

void EraseOutline::raise(Bytes low, Bytes high, Version version) {
  if (version == 0 || (!high.empty() && low >= high)) return;
  if (pieces_.empty()) pieces_.emplace_back();
  const std::string end = shortened_end(high);
  const size_t first = split_at(low.substr(0, kLongestBound));
  const size_t after = end.empty() ? pieces_.size() : split_at(end);
  for (size_t i = first; i < after; ++i) {
    if (pieces_[i].last >= version) continue;
    pieces_[i].last = version;
    pieces_[i].blurred = false;
  }
  pieces_.erase(std::ranges::unique(pieces_, {}, &Piece::last).begin(), pieces_.end());
  while (too_large()) blur();
}

bool EraseOutline::too_large() const {
  size_t bytes = 0;
  for (const Piece& piece : pieces_) bytes += kBytesPerPiece + piece.low.size();
  return bytes > kMostBytes;
}

// Joining two pieces raises the earlier version. That costs least where the bounds of its piece share the
// longest prefix.
void EraseOutline::blur() {
  std::vector<size_t> closeness(pieces_.size() - 1);  // of each piece and the next
  for (size_t i = 0; i < closeness.size(); ++i) {
    const size_t raised = pieces_[i].last < pieces_[i + 1].last ? i : i + 1;
    if (raised == closeness.size()) continue;
    const std::string& low = pieces_[raised].low;
    closeness[i] = std::ranges::mismatch(low, pieces_[raised + 1].low).in1 - low.begin();
  }
  std::vector<size_t> ranked = closeness;
  const auto least = ranked.begin() + std::ssize(ranked) / 4;
  std::ranges::nth_element(ranked, least, std::greater());
  std::vector<Piece> kept;
  kept.reserve(pieces_.size());
  for (size_t i = 0; i < pieces_.size(); ++i) {
    Piece& piece = kept.emplace_back(std::move(pieces_[i]));
    if (i == closeness.size() || closeness[i] < *least) continue;
    piece.last = std::max(piece.last, pieces_[++i].last);
    piece.blurred = true;
  }
  pieces_ = std::move(kept);
}

void EraseOutline::merge(const EraseOutline& other) {
  const std::vector<Piece>& theirs = other.pieces_;
  for (size_t i = 0; i < theirs.size(); ++i)
    raise(theirs[i].low, i + 1 < theirs.size() ? Bytes(theirs[i + 1].low) : Bytes(), theirs[i].last);
}

Version EraseOutline::last_erase(Bytes key) const {
  return pieces_.empty() ? 0 : pieces_[piece_of(key)].last;
}

Version EraseOutline::last_erase() const {
  return pieces_.empty() ? 0 : std::ranges::max_element(pieces_, {}, &Piece::last)->last;
}

std::string EraseOutline::encode() const {
  std::string out;
  put_varint(out, pieces_.size());
  for (const Piece& piece : pieces_) {
    put_sized(out, piece.low);
    put_varint(out, piece.last);
  }
  return out;
}

EraseOutline EraseOutline::decode(Bytes encoded, Version version) {
  if (encoded.empty()) return EraseOutline(version);
  EraseOutline outline;
  ByteReader reader(encoded);
  for (uint64_t left = reader.varint(); left > 0; --left) {
    const Bytes low = reader.sized();
    if (low.size() > kLongestBound ||
        (outline.pieces_.empty() ? !low.empty() : low <= outline.pieces_.back().low))
      fail(Code::kCorrupt, "the header holds an impossible outline of deletes");
    outline.pieces_.push_back({std::string(low), reader.varint()});
  }
  return outline;
}

}  // namespace tidemark

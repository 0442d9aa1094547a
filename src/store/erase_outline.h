// For every key, a version after which it was surely not erased. It stays small enough for the store's
// header, by giving close neighbours the later of their versions. So erases under one prefix say little of
// each other, but cast no doubt on another prefix.
#pragma once

#include <string>
#include <vector>

#include "page/cell.h"

namespace tidemark {

class EraseOutline {
 public:
  EraseOutline() = default;
  // Any key may have been erased, up to that version.
  explicit EraseOutline(Version last) : pieces_{{.last = last}} {}

  void raise(Bytes key, Version version);
  // An empty `high` is no end.
  void raise(Bytes low, Bytes high, Version version);
  void merge(const EraseOutline& other);
  [[nodiscard]] Version last_erase(Bytes key) const;
  [[nodiscard]] Version last_erase() const;

  [[nodiscard]] std::string encode() const;
  // No bytes mean that nothing is known of the erases up to `version`.
  static EraseOutline decode(Bytes encoded, Version version);

 private:
  // It ends where the next begins.
  struct Piece {
    std::string low;
    Version last = 0;
    bool blurred = false;  // it was joined for want of room, so one key does not split it again
  };

  [[nodiscard]] size_t piece_of(Bytes key) const;
  // Returns the piece that begins there.
  size_t split_at(Bytes bound);
  [[nodiscard]] bool too_large() const;
  void blur();

  std::vector<Piece> pieces_;  // none, or the first begins at the empty key
};

}  // namespace tidemark

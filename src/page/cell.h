#pragma once

#include <optional>
#include <string>
#include <vector>

#include "page/ref.h"

namespace tidemark {

// A key in two parts, as a page holds it: the page's common prefix, and the rest.
struct Key {
  Bytes head;
  Bytes tail;

  [[nodiscard]] size_t size() const { return head.size() + tail.size(); }
  [[nodiscard]] char operator[](size_t i) const { return i < head.size() ? head[i] : tail[i - head.size()]; }
  [[nodiscard]] std::string str() const { return std::string(head).append(tail); }
  [[nodiscard]] int compare(Bytes other) const {
    const int order = head.compare(other.substr(0, head.size()));
    return order != 0 ? order : tail.compare(other.substr(head.size()));
  }
};

// One entry of a page. It views bytes that its maker keeps alive.
// In a leaf: a key, a stamp, and either `value`, or `large_size` and the `ref` of the value's own pages.
// In an interior page: a child's low bound and its `ref`. The first entry's key is not stored, and reads
// empty.
struct Cell {
  Key key;
  Bytes value;
  Version stamp = 0;
  uint32_t large_size = 0;
  Ref ref;
  // When a small value was put, if the cell has been stamped again since; otherwise 0.
  Version written = 0;

  [[nodiscard]] bool large() const { return large_size != 0; }
  // The version that put the value.
  [[nodiscard]] Version value_version() const {
    if (large()) return ref.birth;
    return written != 0 ? written : stamp;
  }
  // For a cell whose value stays the same, so that a transfer need not send the value again.
  void restamp(Version version) {
    if (!large() && written == 0 && stamp != version) written = stamp;
    stamp = version;
  }
};

using Cells = std::vector<Cell>;

// One child of an interior page gives way to another.
struct Amendment {
  size_t index = 0;
  Ref child;
};

// The keys from `low` up to but not including `high`. An empty bound is open.
struct KeyRange {
  std::string low;
  std::string high;

  [[nodiscard]] bool contains(Bytes key) const { return key >= low && (high.empty() || key < high); }
  // Whether all of it lies before `key`.
  [[nodiscard]] bool ends_by(Bytes key) const { return !high.empty() && high <= key; }
  bool operator==(const KeyRange&) const = default;
};

}  // namespace tidemark

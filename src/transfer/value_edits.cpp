#include "transfer/value_edits.h"

#include <algorithm>

#include "base/byte_patch.h"
#include "transfer/changed_pages.h"

namespace tidemark {

ValueEdits::ValueEdits(const TargetTree& earlier, const TargetTree& later, size_t most_bytes,
                       const std::function<bool()>& goes_on)
    : from_(earlier.version) {
  HeldTree old_tree(*earlier.pages, {whole_tree(*earlier.pages, earlier.root)});
  std::string old_value;
  std::string value;
  std::string patch;
  const auto compare = [&](const Cell& cell) {
    const std::string key = cell.key.str();
    const std::optional<Cell> old = old_tree.cell(key);
    if (!old) return;
    const Bytes now = value_on_path(*later.pages, cell, value);
    const size_t most = std::min(now.size() / 2, most_bytes - bytes());
    if (make_byte_patch(value_on_path(*earlier.pages, *old, old_value), now, most, patch))
      add({key, old->value_version(), cell.value_version(), patch});
  };
  ChangedPages walk(*later.pages, Floors(from_));
  walk.open_root(whole_tree(*later.pages, later.root));
  while (!walk.path().empty() && bytes() < most_bytes) {
    auto& [subtree, page, next] = walk.top();
    if (next == page->count()) {
      walk.close();
    } else if (!page->is_leaf()) {
      if (walk.pass_held() == 0) walk.open_child({});
    } else if (const Cell cell = page->cell(next++); cell.value_version() > from_) {
      if (!goes_on()) break;
      compare(cell);
    }
  }
  records_.shrink_to_fit();
  starts_.shrink_to_fit();
}

void ValueEdits::add(const Edit& edit) {
  starts_.push_back(static_cast<uint32_t>(records_.size()));
  put_sized(records_, edit.key);
  put_varint(records_, from_ - edit.before);
  put_varint(records_, edit.after - from_);
  put_sized(records_, edit.patch);
}

ValueEdits::Edit ValueEdits::at(uint32_t start) const {
  ByteReader reader(Bytes(records_).substr(start));
  return {reader.sized(), from_ - reader.varint(), from_ + reader.varint(), reader.sized()};
}

std::optional<ValueEdits::Edit> ValueEdits::find(Bytes key) const {
  const auto found =
      std::ranges::lower_bound(starts_, key, {}, [this](uint32_t start) { return at(start).key; });
  return found != starts_.end() && at(*found).key == key ? std::optional(at(*found)) : std::nullopt;
}

// A value that was written by `held`, and was still there at a later version, was there at `held` too.
std::optional<std::string> patch_from(const EditSeries& series, Bytes key, Version held, Version written) {
  std::optional<std::string> patch;
  Version reached = 0;
  for (const auto& edits : series) {
    const auto edit = edits->from() >= held ? edits->find(key) : std::nullopt;
    if (!edit || edit->after > written || (patch ? edit->before != reached : edit->before > held)) continue;
    patch = patch ? join_byte_patches(*patch, edit->patch) : std::string(edit->patch);
    reached = edit->after;
    if (reached == written) return patch;
  }
  return std::nullopt;
}

}  // namespace tidemark

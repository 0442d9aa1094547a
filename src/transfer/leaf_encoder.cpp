#include "transfer/leaf_encoder.h"

#include "base/byte_patch.h"

namespace tidemark {

uint64_t LeafEncoder::encode(const Page& leaf, const KeyRange& range, size_t& next, bool whole) {
  const auto floor_at = [&](size_t index) -> Version {
    if (whole) return 0;
    if (floors_.uniform()) return floors_.at({});
    const Version floor = floors_.at(leaf.key(index).str());
    // A clipped tree's first leaf begins before its slice, where the receiver may hold cells of another.
    return index == 0 && range.low.empty() ? std::min(floor, floors_.at({})) : floor;
  };
  // A receiver seeks a copy from its cursor on, and may be unable to read a range with floor 0 on the way.
  // Such a cell goes by its key.
  const auto can_be_copied = [&](size_t index) {
    if (!is_held(leaf.stamp(index), floor_at(index))) return false;
    if (floors_.uniform()) return true;
    const std::string from = index == 0 ? range.low : leaf.key(index - 1).str() + '\0';
    return floors_.lowest(from, leaf.key(index).str()) != 0;
  };
  uint64_t value_pages = 0;
  while (next < leaf.count() && value_pages == 0) {
    const size_t first = next;
    if (first == 0)
      cursor_ = range.low;
    else
      move_past(cursor_, leaf.key(first - 1));
    while (next < leaf.count() && can_be_copied(next)) ++next;
    if (next > first) {
      add_copies(next - first, next == leaf.count());
    } else {
      value_pages = add_changed(leaf.cell(first), floor_at(first));
      ++next;
    }
  }
  return value_pages;
}

std::pair<const Page&, size_t> LeafEncoder::base_position() {
  base_->find(0, cursor_);
  const Page& leaf = *base_->page(0);
  return {leaf, leaf.lower_bound(cursor_)};
}

void LeafEncoder::add_copies(size_t count, bool ends_leaf) {
  if (ends_leaf && base_ != nullptr) {
    const auto [held, index] = base_position();
    if (index + count == held.count()) return out_.add({Op::kCopyRest});
  }
  out_.add({.op = Op::kCopyCells, .number = count});
}

uint64_t LeafEncoder::add_changed(const Cell& cell, Version floor) {
  assign(key_, cell.key);
  std::optional<Cell> old;
  bool comes_next = false;
  if (base_ != nullptr) {
    const auto [held, index] = base_position();
    comes_next = index < held.count() && held.key(index).compare(key_) == 0;
    old = comes_next ? held.cell(index) : base_->cell(key_);
  }
  const bool known_equal = lender_.rows && !cell.large() && floor == lender_.rows->base() &&
                           lender_.rows->comes_next(cursor_, key_, cell.stamp);
  comes_next |= known_equal;
  Record record{cell.stamp, comes_next ? Bytes() : without_known_prefix()};

  const Version written = cell.value_version();
  if (is_held(written, floor)) {
    out_.add({.op = Op::kRestamp, .record = record});
    return 0;
  }
  if (written != cell.stamp) out_.add({.op = Op::kWritten, .number = cell.stamp - written});
  if (known_equal) {
    out_.add({.op = Op::kPatchBytes, .record = record});
    return 0;
  }
  record.value = value_on_path(*pages_, cell, value_);
  const size_t whole_bytes = record.value.size();
  Op op = old ? patch_against(*old, record.value) : patch_by_edits(floor, written, record.value);
  if ((op == Op::kReplace || op == Op::kLiteral) && cell.large() && borrow(record.value)) {
    op = Op::kBorrow;
    if (comes_next) record.key = key_;  // a borrow takes the place of no held cell
  }
  spared_bytes_ += whole_bytes - std::min(whole_bytes, record.value.size());
  out_.add({.op = op, .record = record});
  return cell.large() ? pages_of_value(cell.large_size, pages_->geometry()) : 0;
}

// Packing finds what a key shares with the last one sent, but not what it shares with a held neighbour.
Bytes LeafEncoder::without_known_prefix() {
  constexpr size_t kLeastSaving = 24;
  const Bound bound = Bound::of(key_, cursor_);
  const bool worthwhile =
      bound.shared >= kLeastSaving && bound.shared >= common_prefix(key_, last_sent_key_) + kLeastSaving;
  last_sent_key_ = key_;
  if (!worthwhile) return key_;
  out_.add({.op = Op::kKeyPrefix, .number = bound.shared});
  return bound.rest;
}

Op LeafEncoder::patch_against(const Cell& old, Bytes& value) {
  const Bytes old_value = value_on_path(base_->pages(), old, old_value_);
  Op op = Op::kReplace;
  if (old_value == value) {
    // Not the empty patch, since steps go to followers of 0.5.0 too.
    patch_ = byte_patch_with(std::array{ByteCopy{.size = value.size()}}, value);
    if (patch_.size() < value.size()) op = Op::kPatchBytes;
  } else if (field_patcher_.make(old_value, value, patch_)) {
    op = Op::kPatchFields;
  } else if (make_byte_patch(old_value, value, old.large() ? value.size() * 7 / 8 : value.size() / 2,
                             patch_)) {
    op = Op::kPatchBytes;
  }
  if (op != Op::kReplace) value = patch_;
  return op;
}

Op LeafEncoder::patch_by_edits(Version floor, Version written, Bytes& value) {
  // A floor for a single key is there to have a page opened, and may be below what the receiver has.
  if (edits_.empty() || floor < edits_.front()->from() || floors_.at(key_ + '\0') != floor)
    return Op::kLiteral;
  std::optional<std::string> patch = patch_from(edits_, key_, floor, written);
  if (!patch || patch->size() >= value.size()) return Op::kLiteral;
  value = patch_ = std::move(*patch);
  return Op::kPatchBytes;
}

bool LeafEncoder::borrow(Bytes& value) {
  std::string patch;
  const std::optional<Bytes> origin = lender_.patch ? lender_.patch(key_, value, patch) : std::nullopt;
  if (!origin) return false;
  patch_.clear();
  put_sized(patch_, origin == key_ ? Bytes() : *origin);
  value = patch_ += patch;
  return true;
}

}  // namespace tidemark

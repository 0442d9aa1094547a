#include "transfer/leaf_splicer.h"

#include "page/page_writer.h"

namespace tidemark {

bool LeafSplicer::follow(InstructionReader& reader, const Key& low, const Key& high, const Ref* same_range) {
  leaf_.clear();
  kept_.clear();
  // A leaf that is whole in memory may since have been changed in place.
  const bool keeps_last = !held_.empty() && held_.back().ref.childless();
  held_.erase(held_.begin(), held_.end() - (keeps_last ? 1 : 0));
  low_ = low;
  passed_ = {};
  sources_ = written_age_ = key_prefix_ = 0;
  if (same_range != nullptr && !enter(*same_range, {})) return false;
  for (InstructionReader rest = reader; !rest.done() && leaf_.count() <= geometry_.page_size / 4;) {
    const Instruction instruction = rest.next();
    if (instruction.op != Op::kClose && instruction.op != Op::kCloseAged) {
      if (!carry_out(instruction)) return false;
    } else if (close(instruction, high)) {
      reader = rest;
      return true;
    } else {
      return false;
    }
  }
  return false;
}

bool LeafSplicer::carry_out(const Instruction& instruction) {
  switch (instruction.op) {
    case Op::kCopyPages:
    case Op::kCopyCells:
      return copy(instruction.number);
    case Op::kCopyRest:
      return copy(std::nullopt);
    case Op::kWritten:
      written_age_ = instruction.number;
      return true;
    case Op::kKeyPrefix:
      key_prefix_ = instruction.number;
      return true;
    case Op::kLiteral:
      return add_literal(instruction.record);
    case Op::kRestamp:
    case Op::kReplace:
    case Op::kPatchFields:
    case Op::kPatchBytes:
      return change_held_cell(instruction.op, instruction.record);
    default:
      return false;
  }
}

bool LeafSplicer::close(const Instruction& closing, const Key& high) {
  if (written_age_ != 0 || key_prefix_ != 0 || closing.number > target_) return false;
  if (leaf_.count() > 0 && high.size() != 0 && !is_below(leaf_.last_key(), high)) return false;
  Version newest_held = 0;
  for (const HeldLeaf& source : sources()) newest_held = std::max(newest_held, source.ref.birth);
  birth_ = closing.op == Op::kClose ? leaf_.newest_stamp(newest_held) : target_ - closing.number;
  return birth_ <= target_ && leaf_.size() <= geometry_.page_size;
}

bool LeafSplicer::copy(std::optional<uint64_t> given) {
  if (!has_next() && !find(cursor())) return false;
  uint64_t count = given.value_or(held().count() - next_);
  if (count == 0 || count > geometry_.page_size) return false;
  while (count > 0) {
    if (next_ == held().count() && !reach_a_cell(cursor())) return false;
    const size_t run = std::min<uint64_t>(count, held().count() - next_);
    leaf_.add_run(held(), next_, next_ + run);
    next_ += run;
    count -= run;
  }
  return true;
}

bool LeafSplicer::change_held_cell(Op op, const Record& record) {
  const Bytes key = whole_key(record.key);
  if (has_next() && !key.empty() && held().key(next_).compare(key) < 0) next_ = held().lower_bound(key);
  // It goes straight to the key, since the leaves on the way may be those that a repair replaces.
  if (!has_next() && !reach_a_cell(std::max<Bytes>(key, cursor()))) return false;
  Cell cell = held().cell(next_++);
  if (op == Op::kRestamp) {
    cell.restamp(record.stamp);
    leaf_.add_cell(cell.key, cell.value, cell.stamp, cell.written);
    return record.stamp <= target_;
  }
  if (op == Op::kReplace) return add_cell(cell.key, record.value, record.stamp);
  kept_.push_back(op == Op::kPatchFields ? field_patcher_.apply(cell.value, record.value)
                                         : patched_value(cell.value, record.value));
  return add_cell(cell.key, kept_.back(), record.stamp);
}

bool LeafSplicer::add_literal(const Record& record) {
  const Bytes key = whole_key(record.key);
  const bool in_order = leaf_.count() == 0 ? low_.compare(key) <= 0 : leaf_.last_key().compare(key) < 0;
  passed_ = key;
  return in_order && !key.empty() && key.size() <= geometry_.max_key() &&
         add_cell({{}, key}, record.value, record.stamp);
}

bool LeafSplicer::add_cell(const Key& key, Bytes value, Version stamp) {
  const uint64_t age = std::exchange(written_age_, 0);
  if (stamp > target_ || age >= stamp || geometry_.is_large(key.size(), value.size())) return false;
  leaf_.add_cell(key, value, stamp, age == 0 ? 0 : stamp - age);
  return true;
}

Bytes LeafSplicer::whole_key(Bytes rest) {
  if (key_prefix_ == 0) return rest;
  return kept_.emplace_back(Bound{std::exchange(key_prefix_, 0), rest}.from(cursor()));
}

const std::string& LeafSplicer::cursor() {
  leaf_.count() == 0 ? assign(cursor_, low_) : move_past(cursor_, leaf_.last_key());
  return cursor_;
}

bool LeafSplicer::enter(const Ref& ref, Bytes key) {
  if (!held_.empty() && held_.back().ref.where == ref.where) {
    sources_ = std::max<size_t>(sources_, 1);
  } else {
    held_.push_back({ref, load_(ref, key.empty() ? low_ : Key{{}, key})});
    ++sources_;
  }
  next_ = key.empty() ? 0 : held().lower_bound(key);
  return held().ref_count() == 0;
}

bool LeafSplicer::find(Bytes key) {
  const Subtree* leaf = held_pages_.only_leaf_at(key);
  return leaf != nullptr && enter(leaf->ref, key);
}

bool LeafSplicer::has_next() {
  const Bytes passed = std::exchange(passed_, {});
  if (sources_ == 0) return false;
  // A new cell most often takes the place of the next held one, or comes just before it.
  for (int order = -1; !passed.empty() && order < 0 && next_ < held().count();) {
    order = held().key(next_).compare(passed);
    next_ += order <= 0 ? 1 : 0;
  }
  return next_ < held().count();
}

bool LeafSplicer::reach_a_cell(Bytes key) {
  for (std::string from(key); find(from);) {
    if (next_ < held().count()) return true;
    from = held_pages_.base().found(0).range.high;
    if (from.empty()) break;
  }
  return false;
}

}  // namespace tidemark

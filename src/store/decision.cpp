#include "store/decision.h"

#include <ranges>

#include "base/printable.h"
#include "store/tree/tree_reader.h"

namespace tidemark {
namespace {

using Kind = Operation::Kind;

auto interval_of(Bytes low, Bytes high) {
  return boost::icl::interval<std::string>::right_open(
      std::string(low), high.empty() ? std::string(kMaxKeyBytes + 1, '\xff') : std::string(high));
}

// The range must not be empty.
auto entries_in(auto& map, Bytes low, Bytes high) {
  return std::ranges::subrange(map.lower_bound(low), high.empty() ? map.end() : map.lower_bound(high));
}

}  // namespace

std::optional<Error> Decision::decide(const Commit& commit) {
  operations_ = commit.encoded();
  if (Procedure* procedure = commit.procedure()) return procedure->run(*this);
  return run(commit.encoded(), commit.is_computed()
                                   ? SIZE_MAX
                                   : commit.count(Kind::kRequire) + commit.count(Kind::kRequireAbsent));
}

std::optional<Error> Decision::run(Bytes operations) { return run(operations, SIZE_MAX); }

std::optional<Error> Decision::run(Bytes operations, size_t conditions) {
  take_version();
  size_t position = 1;
  for (ByteReader reader(operations); conditions > 0 && !reader.done(); ++position) {
    const Operation operation = read_operation(reader);
    const auto& [kind, key, value] = operation;
    if (kind == Kind::kPut) {
      put(key, value);
    } else if (kind == Kind::kErase) {
      erase(key);
    } else if (kind == Kind::kEraseRange) {
      erase_range(operation);
    } else if (kind == Kind::kAdd) {
      if (const auto sum = add(key, to_integer(value).value_or(0)); !sum) {
        return Error(Code::kConflict,
                     fmt::format("the addition to key {} (operation {}) {}", printable_start(key), position,
                                 sum.error() == NoSum::kOverflow ? "would overflow 64 bits"
                                                                 : "finds a value that is not an integer"));
      }
    } else {
      --conditions;
      if (const std::string objection = objection_to(operation); !objection.empty()) {
        return Error(Code::kConflict,
                     fmt::format("the condition on key {} (operation {}) {}; read it and try again",
                                 printable_start(key), position, objection));
      }
    }
  }
  return std::nullopt;
}

std::string Decision::objection_to(const Operation& condition) const {
  const auto unless = [](bool holds) { return holds ? "" : "does not hold"; };
  const auto& [kind, key, wanted] = condition;
  if (kind == Kind::kRequireAbsent) return unless(!value_size(key, Access::kKeep));
  if (kind != Kind::kRequireUnwritten) {
    std::string value;
    return unless(append_part(key, {0, wanted.size() + 1}, Access::kKeep, {}, value) && value == wanted);
  }
  const Written written = written_after(key, static_cast<Version>(to_integer(wanted).value_or(0)));
  if (written == Written::kNo || written == Written::kYes) return unless(written == Written::kNo);
  return fmt::format("{}, since version {} is {}", kUndecided, wanted,
                     written == Written::kForgotten ? "older than the deletes that the primary remembers"
                                                    : "not in this database's history");
}

void Decision::take_version() {
  if (std::exchange(takes_version_, true)) return;
  ++label_.version;
  label_.commit_time_ms = time_ms_;
}

void Decision::put(Bytes key, Bytes value) { add_edit({Kind::kPut, key, value}); }

void Decision::add_edit(const Operation& edit) {
  take_version();
  const auto [last, first] = edited_.try_emplace(edit.key);
  if (first) {
    last->second = edits_.size();
    edits_.emplace_back();
  }
  edits_[last->second] = edit;
}

// A put that is undone stays, for whoever watches its key. Its value does not, since computed_ may reuse it.
void Decision::erase(Bytes key) {
  take_version();
  if (const auto undone = edited_.extract(key)) edits_[undone.mapped()].value = {};
  erased_keys_.insert(key);
  edits_.push_back({Kind::kErase, key});
}

void Decision::erase_range(const Operation& operation) {
  const auto& [kind, low, high] = operation;
  if (!high.empty() && low >= high) return;
  const auto undone = entries_in(edited_, low, high);
  for (const auto& [key, last] : undone) edits_[last].value = {};
  edited_.erase(undone.begin(), undone.end());
  erased_.add(interval_of(low, high));
  gaps_.add(interval_of(low, high));
  edits_.push_back(operation);
}

std::optional<size_t> Decision::append(Bytes key, Bytes suffix) {
  const size_t size = value_size(key, Access::kKeep).value_or(0) + suffix.size();
  if (size > kMaxValueBytes) return std::nullopt;
  std::string& value = computed_[key];
  const Operation* last = last_edit(key);
  // A value of that size has pages of its own in any database.
  const bool extends =
      last != nullptr ? last->kind == Kind::kAppend : size - suffix.size() > Geometry::kLargestPage / 2;
  if (last == nullptr && extends) {
    extended_bytes_ += size - suffix.size();
  } else if (last == nullptr || last->value.data() != value.data()) {
    value.clear();
    value.reserve(size);
    append_value(key, Access::kKeep, {}, value);
    computed_bytes_ += value.size();
  }
  if (computed_bytes_ + extended_bytes_ > kMaxCommitBytes)
    fail(Code::kInvalid, "the commit is over the limit of 64 MiB; split it");
  add_edit({extends ? Kind::kAppend : Kind::kPut, key, value.append(suffix)});
  return size;
}

std::expected<int64_t, Decision::NoSum> Decision::add(Bytes key, int64_t amount) {
  constexpr size_t kLongerThanAnyInteger = 21;
  std::string text;
  const bool there = append_part(key, {0, kLongerThanAnyInteger}, Access::kKeep, {}, text);
  const std::optional<int64_t> number = there ? to_integer(text) : 0;
  if (!number) return std::unexpected(NoSum::kNotAnInteger);
  int64_t sum = 0;
  if (__builtin_add_overflow(*number, amount, &sum)) return std::unexpected(NoSum::kOverflow);
  put(key, computed_[key] = std::to_string(sum));
  return sum;
}

Written Decision::written_after(Bytes key, Version version) const {
  return last_edit(key) != nullptr ? Written::kYes : check_.after(key, version);
}

Commit Decision::edits() const {
  Commit commit;
  for (const Operation& edit : edits_) commit.add(edit);
  return commit;
}

const Operation* Decision::last_edit(Bytes key) const {
  static constexpr Operation kErased{Kind::kErase};
  if (const auto found = edited_.find(key); found != edited_.end()) return &edits_[found->second];
  if (erased_keys_.contains(key)) return &kErased;
  return !erased_.empty() && boost::icl::contains(erased_, std::string(key)) ? &kErased : nullptr;
}

bool Decision::append_part(Bytes key, ValuePart part, Access access, const BeforeValue& before,
                           std::string& out) const {
  const Operation* last = last_edit(key);
  if (last == nullptr) return tree_.append_value(key, before, out, part);
  const auto size = value_size(key, access);
  if (!size) return false;
  part = part.within(*size);
  if (before) before(part.size());
  const size_t in_tree = *size - last->value.size();
  if (part.first < in_tree) tree_.append_value(key, {}, out, part);
  const size_t first = std::max(part.first, in_tree);
  if (part.end > first) out.append(last->value, first - in_tree, part.end - first);
  return true;
}

std::optional<size_t> Decision::value_size(Bytes key, Access /*access*/) const {
  const Operation* last = last_edit(key);
  if (last == nullptr) return tree_.value_size(key);
  if (last->kind == Kind::kErase) return std::nullopt;
  return (last->kind == Kind::kAppend ? tree_.value_size(key).value_or(0) : 0) + last->value.size();
}

void Decision::scan(const KeyRange& range, Direction direction, const Visitor& visit, Access access,
                    const BeforeLarge& before_large) const {
  std::string value;
  walk(range, direction, [&](Bytes key) {
    value.clear();
    append_value(key, access, before_large, value);
    return visit(key, value);
  });
}

void Decision::scan_keys(const KeyRange& range, const KeyVisitor& visit, Access /*access*/) const {
  walk(range, Direction::kForward, visit);
}

void Decision::walk(const KeyRange& range, Direction direction, const KeyVisitor& visit) const {
  if (range.ends_by(range.low)) return;
  const bool forward = direction == Direction::kForward;
  auto [first, end] = entries_in(edited_, range.low, range.high);
  bool going = true;
  // All that are left, without a key.
  const auto visit_own_before = [&](std::optional<Bytes> key) {
    for (; going && first != end; forward ? ++first : --end) {
      const Bytes own = (forward ? first : std::prev(end))->first;
      if (key && (forward ? own > *key : own < *key)) return;
      going = visit(own);
    }
  };
  walk_tree(range, direction, [&](Bytes key) {
    visit_own_before(key);
    return going = going && (edited_.contains(key) || visit(key));
  });
  visit_own_before({});
}

void Decision::walk_tree(const KeyRange& range, Direction direction, const KeyVisitor& visit) const {
  namespace icl = boost::icl;
  using Interval = decltype(gaps_)::interval_type;
  Interval passed;  // since the last key that is still there
  const auto pass = [&](const Interval& erased) {
    passed = icl::hull(passed, erased);
    gaps_.add(passed);
  };
  bool going = true;
  const auto scan = [&](const Interval& part) {
    if (icl::is_empty(part)) return;
    tree_.scan_keys({part.lower(), part.upper()}, direction, [&](Bytes key) {
      if (erased_keys_.contains(key)) {
        pass(interval_of(key, std::string(key) + '\0'));
        return true;
      }
      passed = {};
      return going = visit(key);
    });
  };
  const bool forward = direction == Direction::kForward;
  for (Interval left = interval_of(range.low, range.high); !icl::is_empty(left);) {
    const auto [first, end] = gaps_.equal_range(left);
    if (first == end) return scan(left);
    const Interval gap = forward ? *first : *std::prev(end);
    const Interval below = icl::right_subtract(left, gap);
    const Interval above = icl::left_subtract(left, gap);
    scan(forward ? below : above);
    if (!going) return;
    pass(gap);
    left = forward ? above : below;
  }
}

}  // namespace tidemark

#include "store/conditions.h"

#include <boost/icl/interval_set.hpp>
#include <map>

#include "base/printable.h"

namespace tidemark {
namespace {

// What a commit's earlier operations have done.
class Overlay {
 public:
  void apply(const Operation& operation) {
    if (operation.kind == Operation::Kind::kEraseRange) {
      const std::string end =
          operation.value.empty() ? std::string(kMaxKeyBytes + 1, '\xff') : std::string(operation.value);
      if (operation.key >= end) return;
      written_.erase(written_.lower_bound(operation.key), written_.lower_bound(end));
      erased_.add(
          boost::icl::interval<std::string>::right_open(std::string(operation.key), std::string(end)));
    } else {
      written_[operation.key] =
          operation.kind == Operation::Kind::kPut ? std::optional(operation.value) : std::nullopt;
    }
  }

  [[nodiscard]] bool holds(const Operation& condition, const TreeReader& tree) const {
    const bool absent_wanted = condition.kind == Operation::Kind::kRequireAbsent;
    if (const auto found = written_.find(condition.key); found != written_.end()) {
      return absent_wanted ? !found->second : found->second == condition.value;
    }
    if (!erased_.empty() && boost::icl::contains(erased_, std::string(condition.key))) return absent_wanted;
    return absent_wanted ? !tree.contains(condition.key) : tree.get(condition.key) == condition.value;
  }

 private:
  std::map<Bytes, std::optional<Bytes>> written_;
  boost::icl::interval_set<std::string> erased_;
};

}  // namespace

std::optional<Error> check_conditions(const Commit& commit, const TreeReader& tree) {
  if (!commit.has_conditions()) return std::nullopt;
  Overlay overlay;
  size_t position = 0;
  for (ByteReader reader(commit.encoded()); !reader.done();) {
    const Operation operation = read_operation(reader);
    ++position;
    if (operation.kind != Operation::Kind::kRequire && operation.kind != Operation::Kind::kRequireAbsent) {
      overlay.apply(operation);
    } else if (!overlay.holds(operation, tree)) {
      return Error(Code::kConflict,
                   fmt::format("the condition on key {} (operation {}) does not hold; read it and try again",
                               printable(operation.key), position));
    }
  }
  return std::nullopt;
}

}  // namespace tidemark

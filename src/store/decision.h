// Works out what one commit does to the tree that the commits before it have left. Each step sees the steps
// before it, but nothing is applied, so a conflict needs no undoing. Only the edits that result are logged,
// so a replay and a standby decide nothing.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <expected>
#include <map>
#include <set>

#include "store/readable.h"
#include "store/write_check.h"

namespace tidemark {

class TreeReader;

// Its reads always wait for the disk, whatever their Access.
class Decision final : public Readable {
 public:
  // `label` is the tree's, and `time_ms` the commit's.
  Decision(const TreeReader& tree, Label label, uint64_t time_ms, const WriteCheck& check)
      : tree_(tree), label_(std::move(label)), time_ms_(time_ms), check_(check) {}

  // The bytes that these are given must last as long as the decision. An Error is a conflict.
  std::optional<Error> decide(const Commit& commit);
  // Of that commit, for its procedure.
  [[nodiscard]] Bytes operations() const { return operations_; }
  // Takes a part of Commit::encoded().
  std::optional<Error> run(Bytes operations);
  void put(Bytes key, Bytes value);
  void erase(Bytes key);
  // Both take an absent key for an empty value, or for 0. The first returns the new size, or nothing and
  // changes nothing if that is over the limit.
  std::optional<size_t> append(Bytes key, Bytes suffix);
  enum class NoSum : uint8_t { kNotAnInteger, kOverflow };
  std::expected<int64_t, NoSum> add(Bytes key, int64_t amount);

  // As WriteCheck::after(), and its own edits count too.
  [[nodiscard]] Written written_after(Bytes key, Version version) const;

  // Once it has run an operation, the commit takes a version, and label() has it.
  [[nodiscard]] bool takes_version() const { return takes_version_; }
  // The size of the large values that its edits append to, which may have to be copied.
  [[nodiscard]] size_t extended_bytes() const { return extended_bytes_; }
  // Throws Error(kInvalid) if they are more than one commit may have.
  [[nodiscard]] Commit edits() const;

  [[nodiscard]] const Label& label() const override { return label_; }
  bool append_part(Bytes key, ValuePart part, Access access, const BeforeValue& before,
                   std::string& out) const override;
  [[nodiscard]] std::optional<size_t> value_size(Bytes key, Access access) const override;
  using Readable::scan;
  void scan(const KeyRange& range, Direction direction, const Visitor& visit, Access access,
            const BeforeLarge& before_large) const override;
  void scan_keys(const KeyRange& range, const KeyVisitor& visit, Access access) const override;
  void prefetch(Bytes /*key*/) const override {}

 private:
  // Stops after that many conditions.
  std::optional<Error> run(Bytes operations, size_t conditions);
  // Why it fails, in words. Empty if it holds.
  [[nodiscard]] std::string objection_to(const Operation& condition) const;
  void take_version();
  void erase_range(const Operation& operation);
  void add_edit(const Operation& edit);
  // Null if it is as in the tree, and otherwise a put, an erase, or an append to the tree's value.
  [[nodiscard]] const Operation* last_edit(Bytes key) const;
  void walk(const KeyRange& range, Direction direction, const KeyVisitor& visit) const;
  // Only the keys of the tree that were not erased.
  void walk_tree(const KeyRange& range, Direction direction, const KeyVisitor& visit) const;

  const TreeReader& tree_;
  Label label_;
  uint64_t time_ms_;
  const WriteCheck& check_;
  Bytes operations_;
  bool takes_version_ = false;
  std::vector<Operation> edits_;
  std::map<Bytes, size_t> edited_;  // each key's last put or append, unless it was erased since
  // A key in either of these may have been put again.
  std::set<Bytes> erased_keys_;
  boost::icl::interval_set<std::string> erased_;
  // Where all the tree's keys are known to be erased. Walks join what they pass, or each read of a
  // transaction would go over all its erases again while other commits wait.
  mutable boost::icl::interval_set<std::string> gaps_;
  std::map<Bytes, std::string> computed_;  // the values of some puts, and the suffixes of appends
  size_t computed_bytes_ = 0;              // that were copied into those
  size_t extended_bytes_ = 0;
};

}  // namespace tidemark

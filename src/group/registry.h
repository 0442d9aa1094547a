// The group's record in the coordinator: which group has that name, its term, its primary, where its
// members are, and an entry that every later primary must have.
#pragma once

#include <mutex>

#include "group/context.h"
#include "group/coordinator.h"
#include "group/entry.h"

namespace tidemark::group {

struct GroupRecord {
  uint64_t group = 0;  // 0 if there is no record
  Term term = 0;
  std::string primary;
  std::vector<std::string> addresses;
  // The last restore or promotion before the group was founded. Of two groups, the later has the name.
  Version jump = 0;
  // The last term's or config's. A snapshot from a smaller group, or from before a takeover, lacks it.
  Place committed;

  [[nodiscard]] Place committed_by(uint64_t asker) const { return asker == group ? committed : Place(); }
  [[nodiscard]] bool bars(const GroupRecord& other) const {
    return group != 0 && group != other.group && jump >= other.jump;
  }

  bool operator==(const GroupRecord&) const = default;
};

// For a member whose group is barred by the record.
Error name_is_taken(const std::string& name);

class Registry {
 public:
  Registry(const GroupContext& context, Coordinator& coordinator);
  Registry(const Registry&) = delete;
  ~Registry();

  // Reads the record, and stores what `change` makes of it, if that differs. Ends with the stored record, or
  // with kConflict if another member came between.
  void update(std::function<void(GroupRecord&)> change, Done<GroupRecord> done);
  // Takes a term above both the record's and `wanted.term`, for `wanted.primary`, whose log ends at `end`.
  // Ends with kConflict if that is before the record's committed entry.
  void claim(GroupRecord wanted, Place end, Done<Term> done);
  // Finds out whether the coordinator takes writes, with one that changes nothing.
  void probe(Done<void> done);

  // As last read.
  [[nodiscard]] const GroupRecord& record() const { return record_; }
  // Why no term could be claimed, or nothing.
  [[nodiscard]] const std::string& trouble() const {
    return read_trouble_.empty() ? write_trouble_ : read_trouble_;
  }

 private:
  struct Inbox {
    std::mutex mutex;
    Executor* loop = nullptr;  // null once the registry is gone
  };

  template <class T>
  Done<T> on_loop(Done<T> done);
  // `found` is the term that a first try met.
  void try_claim(GroupRecord wanted, Place end, std::optional<Term> found, Done<Term> done);
  [[nodiscard]] GroupRecord parse(const Coordinator::Value& value) const;
  [[nodiscard]] std::string text_of(const GroupRecord& record) const;
  std::unexpected<Error> note(std::string& kind, const Error& error) const;
  void swap(uint64_t revision, const GroupRecord& record, Done<bool> done);

  const GroupContext& context_;
  Coordinator& coordinator_;
  const std::string database_;
  const std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();
  GroupRecord record_;
  std::string read_trouble_;
  std::string write_trouble_;
};

}  // namespace tidemark::group

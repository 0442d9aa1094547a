// How a single primary's directory begins a group's log. Every listed member must say that it is in no
// group yet, as must the coordinator, and gets a seat. With no list, those that call do, once the members
// of an existing group have had time to object.
#pragma once

#include "fleet/source/root.h"
#include "group/core.h"

namespace tidemark::group {

class Founder {
 public:
  Founder(Core& core, Root& root) : core_(core), root_(root) {}

  // These are for a member that has no log.
  void take_record(const GroupRecord& record);
  void take(const Process& from, const Join& join);
  void take(const Process& from, const Append& append);
  // The addresses that have yet to agree.
  [[nodiscard]] std::vector<std::string> awaited() const;
  // Why it has not founded the group, if it is the one to do so.
  [[nodiscard]] std::string trouble() const;

 private:
  struct Caller {
    Process process;
    std::string objection;
    Instant heard;
  };

  [[nodiscard]] bool gathers() const;
  [[nodiscard]] std::string objection_to(const Process& from, const Join& join) const;
  // Null unless it has called lately.
  [[nodiscard]] const Caller* caller_at(const std::string& address) const;
  // Those that get a seat, or nothing if it must wait.
  [[nodiscard]] std::vector<Member> partners() const;
  // The list, or else all that have called.
  [[nodiscard]] std::vector<std::string> expected() const;
  [[nodiscard]] std::vector<std::string> first_revocations(Version version) const;
  void found(std::vector<Member> others);

  Core& core_;
  Root& root_;
  std::map<std::string, Caller> callers_;  // by address
  std::optional<Instant> gathering_since_;
  bool founding_ = false;
  std::string failure_;
};

}  // namespace tidemark::group

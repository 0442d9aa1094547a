// What those that look for a primary have lately said that they hold, whether or not they have a seat.
// Their word can forbid an election, and never counts toward a quorum.
#pragma once

#include <map>

#include "group/group_log.h"
#include "group/messages.h"

namespace tidemark::group {

class Callers {
 public:
  Callers(const GroupContext& context, const GroupLog& log) : context_(context), log_(log) {}

  void note(const Process& from, uint64_t group, const Join& join);
  // One whose store is past this member's log, or null.
  [[nodiscard]] const Process* holder_of_more() const { return past_the_log(&Caller::stored); }
  // One that once was, and whose disk may only be mislaid, or null.
  [[nodiscard]] const Process* witness_of_more() const { return past_the_log(&Caller::shown); }
  // Whether a directory with no seat calls in the name of one that is present, which will then never answer.
  [[nodiscard]] bool has_stranger() const;
  // The listed addresses that the config has never known, unless they have said that they hold nothing after
  // `end`. The group may have grown to those, and its first members have gone back to before that.
  [[nodiscard]] std::vector<std::string> unaccounted(const Contact& self, Place end) const;

 private:
  struct Caller {
    Process process;
    Version stored = 0;
    Version shown = 0;
    Place end;
    Instant heard;
  };

  [[nodiscard]] const Process* past_the_log(Version Caller::* version) const;
  [[nodiscard]] bool is_recent(const Caller& caller) const;

  const GroupContext& context_;
  const GroupLog& log_;
  std::map<std::string, Caller> callers_;  // by address
};

}  // namespace tidemark::group

// Finds followers that share an id because they were cloned from one image, witness included. A follower
// has one run at a time, so if an earlier run is alive after a later one began, there are two. Reports can
// be late, so they only raise the question, and the earlier run is asked for a sign of life.
#pragma once

#include <map>

#include "fleet/context.h"
#include "fleet/frames.h"

namespace tidemark {

// A follower that finds this among a pulse's clones sends it back as the nonce of a challenge.
constexpr uint64_t sign_of_life(uint64_t run) { return ~run; }

class Clones {
 public:
  explicit Clones(const FleetContext& context) : context_(context) {}

  void see(const FollowerReport& follower);
  void see(const Challenge& challenge);
  // For a run that has this relay's id, and is not its own.
  void name(uint64_t run);
  // Adds the runs that must take a new id or give a sign of life to a pulse's, and forgets those that have
  // gone quiet.
  void name_in(Pulse& pulse);

 private:
  struct Run {
    Instant first;
    Instant last;
    Duration quiet{};              // as in FollowerReport
    std::optional<Instant> asked;  // for a sign of life
    bool clone = false;
    std::string name;
  };
  using Runs = std::map<std::pair<uint64_t, uint64_t>, Run>;  // by follower id and run id

  [[nodiscard]] bool has_room(uint64_t id, uint64_t run) const;
  // The other runs of its follower that began after it, and before `before`.
  std::vector<Run*> later_than(const Runs::value_type& run, Instant before);
  void take_as_alive(Runs::value_type& run);

  const FleetContext& context_;
  Runs runs_;
};

}  // namespace tidemark

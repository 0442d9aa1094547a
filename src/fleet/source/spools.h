// All of a source's bodies: which are encoded next, and when one goes.
#pragma once

#include <vector>

#include "fleet/source/body_encoder.h"
#include "fleet/source/chunk_memory.h"
#include "fleet/source/copier.h"
#include "fleet/source/ended_targets.h"
#include "fleet/source/floor_costs.h"
#include "fleet/source/kept_steps.h"
#include "fleet/source/patch_history.h"
#include "fleet/source/value_query.h"

namespace tidemark {

class Spools {
 public:
  // Removes what an earlier run left. `changed` is called when a waiting follower may be able to go on.
  Spools(const FleetContext& context, std::function<void()> changed);

  // All but what depends on the receiver, whose newest version and packing are given.
  [[nodiscard]] Catalog catalog(SealedPtr newest, Packing packing) const;
  // Does what a plan for a body asks, with the catalog unchanged since. Null if the receiver must wait.
  std::shared_ptr<Body> carry_out(const Plan& plan, CopyWait& wait);
  // A ValueQuery has shown that patches would not improve on that body.
  void note_unpatchable(const std::shared_ptr<Body>& body, Unpatchable what);
  // As EndedTargets::outrun.
  [[nodiscard]] bool edits_outrun(const Need& need) const { return ended_.outrun(need); }
  // Begins a body that leads over a gap in a chain of steps, if there is a turn for it.
  void make_bridge(Version base, const SealedPtr& end);
  // A stored delta from just that version toward the head, which leads over a gap in a chain of steps.
  [[nodiscard]] std::shared_ptr<Body> bridge_from(Version base, const Position& head) const;
  // Those that begin in that gap stay for the ring's reach, if there is ample room.
  void keep_bridges(Version start, Version end, const Position& head);
  // The step as a body, which goes in pieces and can be resumed.
  std::shared_ptr<Body> body_of(const LiveStep& step);
  // As in Catalog.
  [[nodiscard]] std::optional<size_t> resumable(const Offer& offer, uint64_t chunk,
                                                bool knows_stored_leaves = false) const;
  [[nodiscard]] const std::shared_ptr<Body>& body(size_t place) const { return entries_.at(place).body; }
  // The follower has moved on from whatever was kept for it.
  void forget_absent(uint64_t follower);
  // No follower may begin or resume any body that is here now.
  void retire_all();
  void tick();
  // As in StepChain. It tells how stale a snapshot has grown.
  void note_churn(uint64_t bytes) { churn_bytes_ = bytes; }
  // A relay needs its processor for live steps: each body gets one chunk a tick.
  void set_yielding(bool yielding);

  [[nodiscard]] const CacheBudget& budget() const { return budget_; }
  // On the primary, from the patches that the result is given.
  PatchHistory& make_blind_deltas(const PrimaryKey& key) {
    key_ = &key;
    return *patches_;
  }
  [[nodiscard]] StepRoom& step_files() { return step_files_; }
  [[nodiscard]] Surveyor& surveyor() { return surveyor_; }
  [[nodiscard]] QueryHome& queries() { return queries_; }
  [[nodiscard]] uint64_t bodies_begun() const { return bodies_begun_; }
  [[nodiscard]] uint64_t bodies_copied() const { return bodies_copied_; }
  [[nodiscard]] Copier& copier() { return copier_; }
  // The bodies that are being encoded, apart from those that wait for a link.
  [[nodiscard]] unsigned encoding() const;

 private:
  struct Entry {
    std::shared_ptr<Body> body;
    std::shared_ptr<BodyEncoder> encoder;  // while it is being encoded here
    bool shareable = false;
    bool recent = false;
    uint64_t churn_bytes = 0;    // when it began
    std::optional<Instant> due;  // as in EndedTargets
    Origin origin = Origin::kEncoded;
    bool retired = false;
    Unpatchable unpatchable = Unpatchable::kNothing;
    uint64_t turn = 0;                // when it was last walked
    Duration work{};                  // how long it took to make, without waits for a link
    bool overtaking = false;          // it is in the fast lane
    uint64_t front = 0;               // the chunk that its reader was at...
    Instant front_since;              // ...and since when the link has had it to carry
    std::optional<Instant> admitted;  // to the memory of its lane
    Instant bridges_until;

    // In the fast lane, its own reader would have to wait for a slower one.
    [[nodiscard]] bool takes_readers() const {
      return !overtaking && !retired && body->whole() && body->suits_any_link();
    }
    [[nodiscard]] bool hungry() const { return encoder && body->hungry(); }
    [[nodiscard]] bool running() const { return hungry() || (encoder && body->has_room()); }
    [[nodiscard]] bool making() const { return body->packing() > 0 || (encoder && encoder->walking()); }
    [[nodiscard]] ChunkMemory::Lane lane() const {
      return overtaking ? ChunkMemory::Lane::kFast : own_lane();
    }
    [[nodiscard]] ChunkMemory::Lane own_lane() const {
      using enum ChunkMemory::Lane;
      return body->narrow() ? kNarrow : !shareable ? kOwn : recent ? kRecent : kShared;
    }
    [[nodiscard]] bool urgent() const { return own_lane() == ChunkMemory::Lane::kRecent; }
    // What was dear to make is worth keeping for longer.
    [[nodiscard]] Duration extended(Duration time) const { return time + 4 * work; }
  };

  [[nodiscard]] StoredBody listing(const Entry& entry) const;
  [[nodiscard]] std::vector<StoredBody> listings() const;
  [[nodiscard]] bool has_a_turn(bool recent) const;
  // Null if its edits are not ready.
  std::shared_ptr<Body> begin(const Need& need, Transfer transfer);
  Entry& add(Transfer transfer);
  std::shared_ptr<Body> keep_copy(Transfer transfer, Origin origin);
  void encode(bool tick = false);
  // The bodies that links are waiting for, in the order in which they get memory and workers.
  std::vector<Entry*> hungry_in_turn(const ChunkMemory& memory);
  // Where a new body ends, and the tree that it is made from.
  [[nodiscard]] std::pair<Position, std::shared_ptr<BodyTarget>> target_for(const Need& need) const;
  [[nodiscard]] ChunkMemory chunk_memory() const;
  // Each once, oldest first.
  [[nodiscard]] std::vector<BodyTarget*> targets() const;
  // How much of --spool-mb bodies leave free when they run ahead, for spills to come.
  [[nodiscard]] uint64_t room_for_spills() const;
  void spill_targets();
  void relieve_hunger();
  void choose_overtakers();
  void clear_fast_lane();
  void review_budget();
  void drop_unused();
  void give_back(uint64_t bytes);
  void fit_the_disk();

  const FleetContext& context_;
  CacheBudget budget_{context_};
  StepRoom& step_files_ = budget_.open_files();
  const std::shared_ptr<PatchHistory> patches_ = std::make_shared<PatchHistory>(context_, budget_);
  const PrimaryKey* key_ = nullptr;
  Surveyor surveyor_{context_};
  QueryHome queries_{surveyor_, budget_};
  FloorCosts floor_costs_;
  Gathering gathering_;
  Instant favours_paid_at_;  // as in Catalog
  EndedTargets ended_;
  SpoolSpace space_;
  std::vector<Entry> entries_;  // oldest first
  Copier copier_;
  uint64_t bodies_begun_ = 0;
  uint64_t bodies_copied_ = 0;
  uint64_t churn_bytes_ = 0;
  CacheBudget::Demand demand_;
  uint64_t room_for_spills_ = 0;
  // SpoolSpace::outworn when the disk last took chunks back. Caution ends once it has cost a body its target.
  std::optional<Version> gave_back_at_;
  uint64_t turns_ = 0;
  bool yielding_ = false;
  bool reads_the_disk_ = false;
  bool sparing_the_disk_ = false;
};

}  // namespace tidemark

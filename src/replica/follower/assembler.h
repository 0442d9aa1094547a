// Turns offers and their chunks into the store's tip, or refuses them and leaves no trace.
// A small body becomes a step in the log, which the caller syncs. A large one is staged in the data file,
// where it outlasts a crash, or built in memory if it fits. One thread at a time uses an assembler.
#pragma once

#include <deque>

#include "replica/follower/body_in_memory.h"
#include "replica/follower/follower.h"
#include "replica/follower/proofs.h"
#include "replica/follower/size_forecast.h"
#include "replica/follower/staged_body.h"
#include "replica/logged_step.h"

namespace tidemark {

class Assembler {
 public:
  // Gives the restore id for a target's label.
  using RestoreIds = std::function<uint64_t(const Position&)>;

  // Takes up a staged body, if the store has one.
  Assembler(Disk& disk, Store& store, const KeyRing& keys, const ReplicaOptions& options,
            SpareThreads threads, const Proofs& proofs, SizeForecast& forecast, RestoreIds restore_ids,
            std::function<void()> saved_abandoned);

  // kApplied means that the target is the tip. After kNoSpace the chunk is kept: call retry().
  Outcome take(const OfferPtr& offer, uint64_t index, ArrivedChunk chunk);
  Outcome retry();
  // Applies the first few steps as one, and returns how many. If that is none, whatever the reason, it has
  // left no trace: give the first to take(), which tells why or stages it.
  // If it `may_go_blind`, it uses their patches.
  struct Composed {
    size_t steps = 0;
    bool blind = false;
  };
  Composed compose(std::span<const PackedStep> steps, bool may_go_blind);
  // No more of the body may come for long, so it makes durable what has come.
  Outcome pause();
  // After kNoSpace: gives up the body and some room, so that a newer target can be tried. Most of what is
  // staged stays, but twice as much goes each time that it was not enough to get past the rest.
  void make_way();
  [[nodiscard]] Obstacle obstacle() const;
  // Why the offer cannot be taken, or nothing.
  [[nodiscard]] std::optional<Outcome> refusal_of(const Offer& offer, bool is_begun = false) const;
  [[nodiscard]] Want want() const;

  [[nodiscard]] const std::optional<Position>& tip() const { return tip_; }
  // False only for data that a primary left when it crashed.
  [[nodiscard]] bool tip_signed() const { return tip_signed_; }
  // Whether it gives the tip up for that target only because a rotation says so.
  [[nodiscard]] bool tip_is_overruled_by(const Position& target) const;
  [[nodiscard]] bool tip_came_whole() const { return tip_came_whole_; }
  [[nodiscard]] bool tip_came_blind() const { return tip_came_blind_; }
  [[nodiscard]] bool in_blind_delta() const { return body_ && body_->blind; }
  [[nodiscard]] uint64_t restore_id() const { return restore_id_; }
  // Changes the tip's. It needs no room and keeps any body, so only the witness makes it durable.
  void set_restore_id(uint64_t restore_id);

  [[nodiscard]] bool staging() const { return body_ && body_->staged; }
  // Whether a tree is being built on the tip, which must not change meanwhile.
  [[nodiscard]] bool building() const { return body_ && (body_->staged || body_->in_memory); }
  [[nodiscard]] uint64_t staged_pages() const { return staging() ? body_->staged->pages() : 0; }
  // An estimate of the room that the rest of the body needs.
  [[nodiscard]] uint64_t needed_bytes() const;
  // Whether the forecast has stopped the body, and not the disk.
  [[nodiscard]] bool stopped_early() const { return body_ && body_->foreseen_bytes != 0; }
  // Null between bodies.
  [[nodiscard]] const Offer* offer() const { return body_ ? body_->offer.get() : nullptr; }

 private:
  // A version needs room before it can free any, so this much is left for one that is smaller.
  static constexpr uint64_t kReservedPages = 256;

  struct Body {
    OfferPtr offer;
    uint64_t chunks = 0;               // taken
    std::deque<ArrivedChunk> waiting;  // taken, and not yet rebuilt
    uint64_t bytes = 0;                // of the chunks that are not staged
    uint64_t pages = 0;                // likewise
    uint64_t patched = 0;              // of those pages
    uint64_t all_pages = 0;
    uint64_t unsaved_packed_bytes = 0;
    uint64_t foreseen_bytes = 0;  // of its rest, while those keep it from being staged
    uint32_t permille = 0;
    bool blind = false;  // some chunk has had patched leaves
    bool complete = false;
    bool pausing = false;     // pause() has failed, so retry() repeats that
    bool must_stage = false;  // and the waiting chunks may be packed only
    std::unique_ptr<BodyInMemory> in_memory;
    std::unique_ptr<StagedBody> staged;
  };

  // The tip's, which there must be.
  [[nodiscard]] Relation relation_to(const Position& target) const;
  void resume_staging();
  void resume_received();
  [[nodiscard]] bool has_signed_patches(const PackedStep& step) const;
  std::optional<Outcome> begin(const OfferPtr& offer);
  Outcome guarded(const std::function<Outcome()>& work);
  Outcome advance(Body& body);
  [[nodiscard]] bool fits_in_memory(const Body& body) const;
  // False if the body has to be staged instead, which also tells what was wrong.
  bool build_in_memory(Body& body);
  static void leave_memory(Body& body);
  [[nodiscard]] std::string step_for(const Position& target, const LoggedChunks& bodies,
                                     uint64_t restore_id) const;
  void log_step(const Position& target, const LoggedChunks& bodies, uint64_t restore_id);
  void reach(const Offer& offer, uint64_t restore_id);
  void adopt_staged(const Body& body, uint64_t restore_id);
  void save_if_abandoned(const Draft& draft, const Ref& root, const Position& target) const;
  // Of its pages, `pending` will be pending leaves.
  [[nodiscard]] bool fits_the_log(uint64_t bytes, uint64_t pages, uint64_t room, bool alone,
                                  uint64_t pending = 0) const;
  void require_room_for_rest(Body& body);
  void stage(Body& body);
  void hold(std::unique_ptr<StagedBody> staged);
  void drop_body();

  Disk& disk_;
  Store& store_;
  const KeyRing keys_;
  const ReplicaOptions& options_;
  SpareThreads threads_;
  const Proofs& proofs_;
  SizeForecast& forecast_;
  RestoreIds restore_ids_;
  std::function<void()> saved_abandoned_;
  std::optional<Position> tip_;
  bool tip_signed_ = false;
  bool tip_forged_ = false;  // its key is overruled, and a delta from it has failed
  bool tip_came_whole_ = false;
  bool tip_came_blind_ = false;   // by a blind delta
  Version composing_failed_ = 0;  // on the way to this version
  uint64_t restore_id_ = 0;
  std::unique_ptr<Body> body_;
  uint64_t way_pages_ = 0;            // given back by the last make_way()
  std::optional<KeyRange> last_met_;  // the damage that last stopped a staged body
  unsigned stops_at_damage_ = 0;      // since the last version was reached
};

}  // namespace tidemark

// The data that a follower takes from its source, in answer to one Ask after another: the counterpart of
// Feed.
#pragma once

#include "fleet/frames.h"
#include "fleet/source/step_chain.h"
#include "fleet/uplink/chunk_unpacker.h"
#include "fleet/uplink/signed_lineages.h"

namespace tidemark {

class FeedReceiver {
 public:
  struct Events {
    std::function<void(Ack)> acknowledge;
    std::function<void(LiveStep)> step_arrived;
    std::function<void(const StepPatches&)> patches_arrived = [](const StepPatches&) {};
    // Null when no more of the last one will be taken.
    std::function<void(const BodyStart*)> body_began = [](const BodyStart*) {};
    std::function<void(const Piece&)> piece_arrived = [](const Piece&) {};
    // A body has more than one chunk, and the disk has no room for a second copy of its target.
    std::function<void(const Offer&)> may_not_fit = [](const Offer&) {};
    // Whether steps may not be composed across that version.
    std::function<bool(const Point&)> must_show = [](const Point&) { return false; };
    // Nothing more is taken until the next expect().
    std::function<void(const Outcome&)> failed;
  };

  FeedReceiver(const FleetContext& context, Follower& follower, Events events);

  // Takes up what had arrived when the node last ran. Call it first, if at all.
  void recover();
  // Gives what to ask for, once all that has arrived has been applied. No data may be taken meanwhile.
  void prepare_ask(std::move_only_function<void(Ask)> done);
  // The same, but it does not wait long for a body to be staged. It then asks only for the rest of that body,
  // or for nothing.
  void prepare_ask_soon(std::move_only_function<void(Ask)> done);
  // That Ask has been sent. Data that comes before its Answer is dropped.
  void expect(const Ask& ask);
  void stop_taking();
  // The next Ask is for a body that is made for it, and not for steps.
  void want_fresh() {
    fresh_ = true;
    asked_for_fresh_ = false;
  }
  // Meanwhile each Ask is for nothing.
  void abstain(bool abstains) { abstains_ = abstains; }
  // Runs the task once all that has arrived has been applied.
  void when_applied(Task task);
  // The source has no more of the body that it was sending.
  void body_lost() { rest_lost_ = true; }
  // Runs the task once all that has arrived would outlast a restart.
  void when_durable(const std::function<void()>& task);

  // Each throws Error(kCorrupt) for a frame that is out of place.
  void take(const Answer& answer);
  void take(NewLineage& lineage);
  void take(Step& step, const Message& message);
  void take(StepToPass& passed);
  void take(StepPatches& patches, const Message& message);
  void take(PatchesToPass& patches) const { events_.patches_arrived(patches.passed); }
  void take(BodyStart& start);
  void take(Piece& piece, const Message& message);
  // Sends an acknowledgement if at least this many bytes lack one.
  void acknowledge(uint64_t least_bytes = 1);
  [[nodiscard]] uint64_t owed_bytes() const;
  // For a caller that sends it itself.
  Ack take_acknowledgement() { return acknowledged_ = counts_; }

  [[nodiscard]] bool taking() const { return taking_; }
  // For the last Ask.
  [[nodiscard]] bool has_had_data() const { return counts_.received > 0; }
  // The last Ask had no want, because the follower cannot write or cannot use what it would get.
  [[nodiscard]] bool holding() const { return holding_; }
  // A body has shown that the source's history forks from this one. With no base to judge by, the source
  // would send snapshots for ever, so none is asked for until that history changes.
  [[nodiscard]] bool forked() const { return forked_history_ == source_history_; }
  [[nodiscard]] const TransferProgress& transfer() const { return transfer_; }
  [[nodiscard]] uint64_t target_epoch() const { return target_epoch_; }
  // Of data, on all links so far, and how many of them wait to be applied.
  [[nodiscard]] uint64_t bytes_taken() const { return mark_; }
  [[nodiscard]] uint64_t bytes_unapplied() const { return counts_.received - counts_.applied; }
  // When data last arrived or was being applied.
  [[nodiscard]] Instant last_progress() const { return unpacker_.idle() ? last_progress_ : context_.now(); }
  // How long it took to receive the part of a chunk that it has.
  [[nodiscard]] Duration time_in_chunk() const {
    return chunk_began_ ? last_piece_ - *chunk_began_ : Duration();
  }
  // Whether a body is arriving at less than a piece for each report.
  [[nodiscard]] bool trickling() const;
  // Whether an Ask that is prepared now can want anything.
  [[nodiscard]] bool can_ask() const { return !recovering_ && (!inbox_.has_backlog() || can_ask_for_rest()); }
  [[nodiscard]] unsigned failures_in_a_row() const { return failures_; }
  // Refusals that the engine does not see.
  [[nodiscard]] uint64_t refusals() const { return unpacker_.garbled(); }

 private:
  // A body that has all come, and is still being applied.
  struct Arrived {
    uint64_t mark = 0;  // of its last chunk
    TransferProgress transfer;
    Instant began;
    Instant ended;
  };

  void ask_engine(bool staging, std::move_only_function<void(Ask)> done);
  [[nodiscard]] Ask ask_for(Want want, bool staging);
  [[nodiscard]] bool can_ask_for_rest() const;
  [[nodiscard]] bool has_room_for_all_of(const Position& target) const;
  void note_leftover();
  void fill_from_leftover(Piece& piece);
  void stage(const Inbox::ChunkPtr& chunk);
  void count(size_t bytes);
  void note_filed(uint64_t mark);
  // What is counted for this Ask, up to that mark.
  [[nodiscard]] uint64_t counted_to(uint64_t mark) const {
    return counts_.received - std::min(counts_.received, mark_ - mark);
  }
  void finish_body();
  void finished(const Outcome& outcome, uint64_t mark);

  const FleetContext& context_;
  Follower& follower_;
  const Events events_;
  Inbox inbox_;
  ChunkUnpacker unpacker_;
  bool recovering_ = false;
  std::vector<Task> after_recovery_;
  uint64_t mark_ = 0;  // grows with all that arrives, for whatever Ask

  uint64_t last_serial_ = 0;
  std::optional<uint64_t> expected_;
  bool taking_ = false;
  bool holding_ = false;
  bool abstains_ = false;
  bool rest_lost_ = false;
  bool fresh_ = false;
  bool asked_for_fresh_ = false;
  unsigned failures_ = 0;
  unsigned bad_bodies_ = 0;
  Digest source_history_{};   // its lineage's hash
  Digest offered_history_{};  // that of the first transfer since
  std::optional<Digest> forked_history_;
  Ack counts_;
  Ack acknowledged_;
  Instant last_progress_;

  SignedLineages lineages_{follower_.keys()};
  LineagePtr lineage_;
  std::optional<SignedPatches> patches_;  // of the next step
  SlicePtr slice_;                        // of the steps to come, since only a body changes it
  bool reuses_abandoned_base_ = false;    // the latest body
  bool in_body_ = false;
  // See fleet/leftover.h. It lasts until it is used or replaced, or a step or a body has come whole.
  std::string leftover_;
  uint64_t bytes_since_leftover_ = 0;
  std::optional<Instant> chunk_began_;
  Instant last_piece_;
  TransferProgress transfer_;
  uint64_t target_epoch_ = 0;
  Instant transfer_began_;
  uint64_t bytes_before_ = 0;   // that it had then
  uint64_t built_bytes_ = 0;    // of the broken bodies that it builds on
  uint64_t reached_bytes_ = 0;  // those and its own, which outlast the link
  std::deque<Arrived> arrived_;
};

}  // namespace tidemark

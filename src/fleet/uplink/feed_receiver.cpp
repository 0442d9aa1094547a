#include "fleet/uplink/feed_receiver.h"

#include <spdlog/spdlog.h>

#include "transfer/chunk.h"

namespace tidemark {

namespace {

// The second was encoded afresh, and by another source if there is one, so the fault is likely the base's.
constexpr unsigned kBadBodiesBeforeSnapshot = 2;
// A source keeps to one window, but ends the chunk that it has begun. One that sends this many is faulty.
constexpr uint64_t kMostWindows = 3;

void ask_for_snapshot(Ask& ask) {
  std::optional<Partial> partial = std::move(ask.want->partial);
  if (partial && !partial->offer.base.none()) partial.reset();
  ask.want = Want{.floors = Floors(), .partial = std::move(partial)};
}

}  // namespace

FeedReceiver::FeedReceiver(const FleetContext& context, Follower& follower, Events events)
    : context_(context),
      follower_(follower),
      events_(std::move(events)),
      unpacker_(context, follower,
                [this](const Outcome& outcome, uint64_t mark) { finished(outcome, mark); }) {}

void FeedReceiver::prepare_ask(std::move_only_function<void(Ask)> done) {
  unpacker_.when_idle([this, done = std::move(done)]() mutable {
    follower_.want([this, done = std::move(done)](Want want) mutable {
      context_.loop.post([this, done = std::move(done), want = std::move(want)]() mutable {
        const NodeStatus status = follower_.status();
        const SealedPtr newest = follower_.newest();
        Ask ask{.serial = ++last_serial_, .held = newest ? newest->position.version() : 0, .fresh = fresh_};
        if (status.takes_data && !abstains_) ask.want = std::move(want);
        if (ask.want && !ask.want->base && forked()) {
          ask.want.reset();
          ++failures_;
        }
        if (ask.want && bad_bodies_ >= kBadBodiesBeforeSnapshot) ask_for_snapshot(ask);
        done(std::move(ask));
      });
    });
  });
}

void FeedReceiver::expect(const Ask& ask) {
  stop_taking();
  unpacker_.clear();
  expected_ = ask.serial;
  holding_ = !ask.want;
  slice_ = ask.want && ask.want->base ? ask.want->base->slice : nullptr;
  counts_ = acknowledged_ = {.serial = ask.serial};
  last_progress_ = context_.now();
}

void FeedReceiver::stop_taking() {
  taking_ = false;
  holding_ = false;
  expected_.reset();
  lineage_.reset();
  if (std::exchange(body_, nullptr)) events_.body_began(nullptr);
  std::string().swap(chunk_);  // an assignment would keep its memory
  transfer_ = {};
  arrived_.clear();
}

void FeedReceiver::take(const Answer& answer) {
  if (expected_ != answer.serial) return;
  expected_.reset();
  taking_ = true;
  if (answer.position) source_history_ = answer.position->header.lineage_hash;
}

void FeedReceiver::take(NewLineage& lineage) {
  if (taking_) lineage_ = std::make_shared<const Lineage>(std::move(lineage.lineage));
}

void FeedReceiver::take(Step& step, const Message& message) {
  if (!taking_) return;
  if (!lineage_ || body_ || step.chunks.empty() || step.base.none())
    fail(Code::kCorrupt, "a step is out of place");
  const Position target{step.target, lineage_, slice_};
  events_.step_arrived(LiveStep::of(step, lineage_, message, slice_));
  count(message->size());
  unpacker_.add({.offer = std::make_shared<const Offer>(Offer{target, step.base}),
                 .mark = counts_.received,
                 .step = std::move(step.chunks),
                 .shows_base = events_.must_show(step.base)});
}

void FeedReceiver::take(StepToPass& passed) {
  const Step& step = passed.step;
  if (step.chunks.empty() || step.base.none()) fail(Code::kCorrupt, "a step is out of place");
  events_.step_arrived(
      LiveStep::of(step, std::make_shared<const Lineage>(std::move(passed.lineage)), encode_frame(step)));
}

void FeedReceiver::take(BodyStart& start) {
  if (!taking_) return;
  if (body_) fail(Code::kCorrupt, "a body begins inside another");
  events_.body_began(&start);
  body_ = std::make_shared<const Offer>(std::move(start.offer));
  slice_ = body_->target.slice;
  index_ = start.first_chunk;
  const TransferKind kind = body_->base.none() ? TransferKind::kSnapshot
                            : start.repair     ? TransferKind::kRepair
                                               : TransferKind::kDelta;
  transfer_ = {.kind = kind, .target = body_->target.version(), .bytes_done = start.bytes_before};
  transfer_began_ = context_.now();
}

void FeedReceiver::take(Piece& piece, const Message& message) {
  if (!taking_) return;
  if (!body_ || chunk_.size() + piece.bytes.size() > kMaxChunkBytes)
    fail(Code::kCorrupt, "a piece is out of place");
  count(message->size());
  events_.piece_arrived(piece);
  last_piece_ = context_.now();
  if (chunk_.empty()) chunk_began_ = last_piece_;
  chunk_ += piece.bytes;
  transfer_.bytes_done += piece.bytes.size();
  transfer_.bytes_total = piece.body_bytes;
  const uint64_t permille =
      piece.body_bytes == 0 ? piece.permille : transfer_.bytes_done * 1000 / piece.body_bytes;
  transfer_.permille = std::min<uint64_t>(permille, 1000);
  if (!piece.ends_chunk) return;
  OfferPtr offer = body_;
  if (piece.ends_body) {
    body_.reset();
    arrived_.push_back({counts_.received, transfer_, transfer_began_, context_.now()});
  }
  unpacker_.add({std::move(offer), index_++, std::exchange(chunk_, {}), counts_.received});
}

void FeedReceiver::count(size_t bytes) {
  counts_.received += bytes;
  const uint64_t window = kMostWindows * context_.tuning.window_bytes;
  if (counts_.received - counts_.applied > window + 2 * kMaxChunkBytes) {
    fail(Code::kCorrupt, "it sent more than the window allows");
  }
  last_progress_ = context_.now();
  acknowledge(context_.tuning.piece_bytes);
}

void FeedReceiver::acknowledge(uint64_t least_bytes) {
  const uint64_t owed =
      std::max(counts_.received - acknowledged_.received, counts_.applied - acknowledged_.applied);
  if (!taking_ || owed < least_bytes) return;
  acknowledged_ = counts_;
  events_.acknowledge(counts_);
}

void FeedReceiver::finish_body() {
  const Arrived& body = arrived_.front();
  const bool small =
      body.transfer.kind == TransferKind::kDelta && body.transfer.bytes_done < context_.tuning.ring_bytes;
  spdlog::log(small ? spdlog::level::debug : spdlog::level::info,
              "reached version {} by a {} of {} bytes, which took {} ms to arrive and {} ms more to apply",
              body.transfer.target, transfer_name(body.transfer.kind), body.transfer.bytes_done,
              to_millis(body.ended - body.began), to_millis(context_.now() - body.ended));
  arrived_.pop_front();
  if (arrived_.empty() && !body_) transfer_ = {};
}

void FeedReceiver::finished(const Outcome& outcome, uint64_t mark) {
  last_progress_ = context_.now();
  const Verdict verdict = outcome.verdict;
  if (verdict != Verdict::kTaken && verdict != Verdict::kApplied && verdict != Verdict::kDuplicate) {
    fresh_ = fresh_ || verdict == Verdict::kBadBody;
    // One bad chunk, or one that cannot even be unpacked, says nothing about the base.
    if (verdict == Verdict::kBadBody && !outcome.garbled && !outcome.part_kept) ++bad_bodies_;
    if (verdict == Verdict::kDiverged) forked_history_ = source_history_;
    // A pause would let the source fill its window with chunks that are of no use now, in place of steps.
    failures_ = outcome.part_kept || verdict == Verdict::kNoSpace ? 1 : failures_ + 1;
    stop_taking();
    unpacker_.clear();
    return events_.failed(outcome);
  }
  // Whatever was wrong, the body now under way was encoded after it.
  fresh_ = false;
  if (verdict == Verdict::kApplied) failures_ = bad_bodies_ = 0;
  if (!arrived_.empty() && arrived_.front().mark == mark) finish_body();
  counts_.applied = std::max(counts_.applied, mark);
  // In the middle of a body, a source that is short of spool space may be waiting for just this.
  const bool drained = body_ && counts_.applied == counts_.received;
  acknowledge(drained ? 1 : std::min(context_.tuning.piece_bytes, context_.tuning.window_bytes / 4));
}

}  // namespace tidemark

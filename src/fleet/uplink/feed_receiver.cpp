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
      inbox_(context, [this](uint64_t mark) { note_filed(mark); }),
      unpacker_(context, follower,
                [this](const Outcome& outcome, uint64_t mark) { finished(outcome, mark); }) {}

void FeedReceiver::recover() {
  recovering_ = true;
  inbox_.recover(follower_, [this](const std::vector<Inbox::ChunkPtr>& chunks) {
    recovering_ = false;
    mark_ += chunks.size() + 1;
    for (const Inbox::ChunkPtr& chunk : chunks) stage(chunk);
    for (Task& task : std::exchange(after_recovery_, {})) when_applied(std::move(task));
  });
}

void FeedReceiver::prepare_ask(std::move_only_function<void(Ask)> done) {
  when_applied([this, done = std::move(done)]() mutable { ask_engine(false, std::move(done)); });
}

void FeedReceiver::prepare_ask_soon(std::move_only_function<void(Ask)> done) {
  const auto ask = [this, waiting = std::make_shared<decltype(done)>(std::move(done))](bool staging) {
    if (*waiting) ask_engine(staging, std::exchange(*waiting, nullptr));
  };
  when_applied(std::bind_front(ask, false));
  if (!recovering_ && !inbox_.has_backlog()) return;
  context_.loop.post_after(context_.tuning.report_interval, [this, ask] {
    if (recovering_ || inbox_.has_backlog()) ask(true);
  });
}

void FeedReceiver::when_applied(Task task) {
  recovering_ ? after_recovery_.push_back(std::move(task)) : unpacker_.when_idle(std::move(task));
}

void FeedReceiver::when_durable(const std::function<void()>& task) {
  inbox_.flush([this, task](bool has_all) { has_all ? task() : when_applied(task); });
}

void FeedReceiver::ask_engine(bool staging, std::move_only_function<void(Ask)> done) {
  follower_.want([this, staging, done = std::move(done)](Want want) mutable {
    context_.loop.post([this, staging, done = std::move(done), want = std::move(want)]() mutable {
      done(ask_for(std::move(want), staging));
    });
  });
}

// Each Ask opens a new window, so one that found memory full would let it grow without end.
bool FeedReceiver::can_ask_for_rest() const {
  return inbox_.unfinished() != nullptr && !rest_lost_ &&
         inbox_.backlog_in_memory() < context_.tuning.window_bytes;
}

Ask FeedReceiver::ask_for(Want want, bool staging) {
  const SealedPtr newest = follower_.newest();
  Ask ask{.serial = ++last_serial_,
          .held = newest ? newest->position.version() : 0,
          .fresh = fresh_,
          .cold = follower_.cold()};
  if (const InboxChunk* next = inbox_.unfinished();
      next != nullptr && !staging && !in_body_ && !want.could_take(*next->offer))
    inbox_.give_up_rest();
  if (!follower_.status().takes_data || abstains_ || (staging && !can_ask_for_rest())) return ask;
  if (!want.base && forked()) {
    ++failures_;
    return ask;
  }
  ask.want = std::move(want);
  if (bad_bodies_ >= kBadBodiesBeforeSnapshot) ask_for_snapshot(ask);
  if (const InboxChunk* next = inbox_.unfinished(); next != nullptr && !rest_lost_)
    ask.rest = Rest{*next->offer, next->index, next->size(), staging};
  note_leftover();
  if (!leftover_.empty()) ask.leftover = LeftoverPrint::of(leftover_);
  return ask;
}

// An earlier one that is longer stays, since the last contact may have ended before its place. But its value
// may be gone, so it stays only until as many bytes have come as it could save.
void FeedReceiver::note_leftover() try {
  const InboxChunk* next = inbox_.unfinished();
  if (next == nullptr || in_body_ || next->size() < LeftoverPrint::kLeastBytes) return;
  if (std::max(next->size(), bytes_since_leftover_) < leftover_.size()) return;
  leftover_ = next->read();
  bytes_since_leftover_ = 0;
} catch (const Error& error) {
  spdlog::warn("{}", error.what());
}

void FeedReceiver::fill_from_leftover(Piece& piece) {
  const std::string leftover = std::exchange(leftover_, {});
  if (piece.reused > leftover.size() || !leftover.ends_with(piece.bytes))
    fail(Code::kCorrupt, "a piece stands for bytes that this node does not have");
  piece.bytes = leftover.substr(leftover.size() - std::exchange(piece.reused, 0));
}

void FeedReceiver::expect(const Ask& ask) {
  stop_taking();
  expected_ = ask.serial;
  holding_ = !ask.want;
  asked_for_fresh_ = ask.fresh;
  slice_ = ask.want && ask.want->base ? ask.want->base->slice : nullptr;
  counts_ = acknowledged_ = {.serial = ask.serial};
  last_progress_ = context_.now();
}

void FeedReceiver::stop_taking() {
  taking_ = false;
  holding_ = false;
  expected_.reset();
  lineage_.reset();
  patches_.reset();
  if (std::exchange(in_body_, false)) events_.body_began(nullptr);
  chunk_began_.reset();
  transfer_ = {};
  arrived_.clear();
}

void FeedReceiver::take(const Answer& answer) {
  if (expected_ != answer.serial) return;
  expected_.reset();
  taking_ = true;
  if (answer.position) source_history_ = answer.position->header.lineage_hash;
  offered_history_ = source_history_;
}

void FeedReceiver::take(NewLineage& lineage) {
  if (taking_) lineage_ = std::make_shared<const Lineage>(std::move(lineage.lineage));
}

void FeedReceiver::take(Step& step, const Message& message) {
  if (!taking_) return;
  if (!lineage_ || in_body_ || step.chunks.empty() || step.base.none())
    fail(Code::kCorrupt, "a step is out of place");
  lineage_ = lineages_.share(step.target, lineage_);
  const Position target{step.target, lineage_, slice_};
  events_.step_arrived(LiveStep::of(step, lineage_, message, slice_));
  count(message->size());
  inbox_.give_up_rest();
  std::string().swap(leftover_);
  unpacker_.add({.offer = std::make_shared<const Offer>(Offer{target, step.base}),
                 .mark = mark_,
                 .step = std::move(step.chunks),
                 .shows_base = events_.must_show(step.base),
                 .patches = std::exchange(patches_, std::nullopt)});
}

void FeedReceiver::take(StepPatches& patches, const Message& message) {
  if (!taking_) return;
  if (patches_ || in_body_) fail(Code::kCorrupt, "a step's patches are out of place");
  events_.patches_arrived(patches);
  count(message->size());
  patches_ = std::move(patches.patches);
}

void FeedReceiver::take(StepToPass& passed) {
  const Step& step = passed.step;
  if (step.chunks.empty() || step.base.none()) fail(Code::kCorrupt, "a step is out of place");
  auto lineage = lineages_.share(step.target, std::make_shared<const Lineage>(std::move(passed.lineage)));
  events_.step_arrived(LiveStep::of(step, std::move(lineage), encode_frame(step)));
}

void FeedReceiver::take(BodyStart& start) {
  if (!taking_) return;
  if (in_body_) fail(Code::kCorrupt, "a body begins inside another");
  Position& target = start.offer.target;
  target.lineage = lineages_.share(target.header, target.lineage);
  if (!inbox_.begin(start))
    return finished({Verdict::kSkipped, "the body does not go on where it stopped"}, 0);
  in_body_ = true;
  reuses_abandoned_base_ = start.own && start.offer.base.none();
  if (!has_had_data()) offered_history_ = target.header.lineage_hash;
  // This is the body that it asked for, so a later Ask is for its rest.
  if (std::exchange(asked_for_fresh_, false)) fresh_ = false;
  slice_ = start.offer.target.slice;
  rest_lost_ = false;
  events_.body_began(&start);
  if (start.first_byte != 0) {
    rest_lost_ = true;  // if the read throws, the next link must not ask for this rest again
    events_.piece_arrived({.bytes = inbox_.unfinished()->read()});
    rest_lost_ = false;
    if (start.first_byte == leftover_.size()) std::string().swap(leftover_);
  }
  const TransferKind kind = start.offer.base.none() ? TransferKind::kSnapshot
                            : start.repair          ? TransferKind::kRepair
                                                    : TransferKind::kDelta;
  if (!start.offer.builds_on_partial) built_bytes_ = 0;
  if (start.offer.builds_on_partial && start.first_chunk + start.first_byte == 0)
    built_bytes_ = reached_bytes_;
  reached_bytes_ = bytes_before_ = built_bytes_ + start.bytes_before + start.first_byte;
  transfer_ = {.kind = kind, .target = start.offer.target.version(), .bytes_done = bytes_before_};
  target_epoch_ = target.header.point.epoch;
  transfer_began_ = context_.now();
}

void FeedReceiver::take(Piece& piece, const Message& message) {
  if (!taking_) return;
  if (piece.reused != 0) fill_from_leftover(piece);
  if (!in_body_ || inbox_.unfinished()->size() + piece.bytes.size() > kMaxChunkBytes)
    fail(Code::kCorrupt, "a piece is out of place");
  count(message->size());
  events_.piece_arrived(piece);
  last_piece_ = context_.now();
  chunk_began_ = chunk_began_.value_or(last_piece_);
  bytes_since_leftover_ += piece.bytes.size();
  reached_bytes_ = transfer_.bytes_done += piece.bytes.size();
  transfer_.bytes_total = piece.body_bytes == 0 ? 0 : built_bytes_ + piece.body_bytes;
  const uint64_t permille =
      piece.body_bytes == 0 ? piece.permille : transfer_.bytes_done * 1000 / transfer_.bytes_total;
  transfer_.permille = std::min<uint64_t>(permille, 1000);
  const Inbox::ChunkPtr chunk = inbox_.add(piece, mark_);
  if (!chunk) return;
  chunk_began_.reset();
  // The source would give the size of a whole snapshot.
  if (chunk->index == 0 && !chunk->ends_body && !reuses_abandoned_base_ &&
      !has_room_for_all_of(chunk->offer->target))
    events_.may_not_fit(*chunk->offer);
  if (chunk->ends_body) {
    in_body_ = false;
    std::string().swap(leftover_);
    arrived_.push_back({mark_, transfer_, transfer_began_, context_.now()});
  }
  stage(chunk);
}

// An empty store says nothing of how well pages compress.
bool FeedReceiver::has_room_for_all_of(const Position& target) const {
  const StoreStats store = follower_.status().store;
  const double ratio = static_cast<double>(store.used_bytes) / static_cast<double>(store.tree_bytes + 1);
  const double all = static_cast<double>(target.header.most_pages) * target.header.page_size;
  return static_cast<double>(follower_.room().shares().offer.free) >=
         (follower_.newest() ? ratio * all : all);
}

void FeedReceiver::stage(const Inbox::ChunkPtr& chunk) {
  unpacker_.add({chunk->offer, chunk->index, chunk, chunk->mark});
}

bool FeedReceiver::trickling() const {
  const auto reports =
      static_cast<uint64_t>((context_.now() - transfer_began_) / context_.tuning.report_interval);
  return in_body_ && transfer_.bytes_done - bytes_before_ < reports * context_.tuning.piece_bytes;
}

void FeedReceiver::count(size_t bytes) {
  mark_ += bytes;
  counts_.received += bytes;
  const uint64_t window = kMostWindows * context_.tuning.window_bytes;
  if (counts_.received - std::max(counts_.applied, counts_.filed) > window + 2 * kMaxChunkBytes) {
    fail(Code::kCorrupt, "it sent more than the window allows");
  }
  last_progress_ = context_.now();
  acknowledge(context_.tuning.piece_bytes);
}

void FeedReceiver::note_filed(uint64_t mark) {
  counts_.filed = std::max(counts_.filed, counted_to(mark));
  acknowledge(context_.tuning.window_bytes / 4);
}

uint64_t FeedReceiver::owed_bytes() const {
  if (!taking_) return 0;
  return std::max({counts_.received - acknowledged_.received, counts_.applied - acknowledged_.applied,
                   counts_.filed - acknowledged_.filed});
}

void FeedReceiver::acknowledge(uint64_t least_bytes) {
  if (owed_bytes() >= least_bytes) events_.acknowledge(take_acknowledgement());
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
  if (arrived_.empty() && !in_body_) transfer_ = {};
}

void FeedReceiver::finished(const Outcome& outcome, uint64_t mark) {
  last_progress_ = context_.now();
  const Verdict verdict = outcome.verdict;
  if (verdict != Verdict::kTaken && verdict != Verdict::kApplied && verdict != Verdict::kDuplicate) {
    fresh_ = fresh_ || verdict == Verdict::kBadBody;
    // One bad chunk, or one that cannot even be unpacked, says nothing about the base.
    if (verdict == Verdict::kBadBody && !outcome.garbled && !outcome.part_kept) ++bad_bodies_;
    if (verdict == Verdict::kDiverged) forked_history_ = offered_history_;
    // The body was older than the source's history, which may since have skipped past this version.
    fresh_ = fresh_ || (verdict == Verdict::kDiverged && !forked());
    // A pause would let the source fill its window with chunks that are of no use now, in place of steps.
    failures_ = outcome.part_kept || verdict == Verdict::kNoSpace ? 1 : failures_ + 1;
    stop_taking();
    unpacker_.clear();
    inbox_.clear();
    std::string().swap(leftover_);
    return events_.failed(outcome);
  }
  // Whatever was wrong, the body now under way was encoded after it.
  fresh_ = false;
  if (verdict == Verdict::kApplied) failures_ = bad_bodies_ = 0;
  if (!arrived_.empty() && arrived_.front().mark == mark) finish_body();
  inbox_.taken(mark, outcome.saved);
  counts_.applied = std::max(counts_.applied, counted_to(mark));
  // In the middle of a body, a source that is short of spool space may be waiting for just this.
  const bool drained = in_body_ && counts_.applied == counts_.received;
  acknowledge(drained ? 1 : std::min(context_.tuning.piece_bytes, context_.tuning.window_bytes / 4));
}

}  // namespace tidemark

#include "fleet/source/value_query.h"

#include "replica/sliced.h"
#include "transfer/delta_size.h"

namespace tidemark {
namespace {

// Of the delta's bytes. Less is not worth the loss of a shared body.
constexpr double kLeastSaving = 0.5;
// What a changed leaf costs in a delta at the least.
constexpr uint64_t kLeastBytesPerLeaf = 32;

}  // namespace

struct ValueQuery::HeldValues {
  HeldValues(PrintMemory all, uint64_t most_bytes, unsigned grain)
      : all(std::move(all)), most_bytes(most_bytes), prints(grain) {
    *this->all += most_bytes;
  }
  HeldValues(const HeldValues&) = delete;
  ~HeldValues() { *all -= most_bytes; }

  const PrintMemory all;
  const uint64_t most_bytes;
  ValuePrints prints;
};

bool ValueQuery::may_help(const Need& need) {
  const Version floor = need.floors->lowest();
  return floor != 0 && need.head->snapshot->pages().newest_large_value() > floor;
}

void ValueQuery::start(const Need& need, const Point& base) {
  // A newer target would have values that the follower was not asked about.
  target_ = need.head;
  auto let_go = [&loop = context_.loop, weak = weak_from_this()] {
    loop.post([weak] {
      if (const auto self = weak.lock()) self->target_.reset();
    });
  };
  hold_ = context_.replica.hold(target_->position.version(), std::move(let_go), true);
  context_.offload(
      context_.workers,
      [target = target_, floors = *need.floors, least = context_.tuning.piece_bytes / 4] {
        const TargetTree tree = tree_of(*target);
        Survey survey{ChangedValues::find(tree, floors)};
        if (survey.changed.bytes < least + kLeastBytesPerLeaf * survey.changed.leaves) return survey;
        const DeltaSize delta = estimate_delta(tree, floors.lowest());
        survey.share = static_cast<double>(delta.value_bytes) / static_cast<double>(delta.bytes);
        return survey;
      },
      [weak = weak_from_this(), base](std::expected<Survey, Error> survey) {
        const auto self = weak.lock();
        if (!self) return;
        if (survey) self->survey_ = std::move(*survey);
        self->ask(base);
      });
}

void ValueQuery::ask(const Point& base) {
  const FleetTuning& tuning = context_.tuning;
  if (survey_.share < kLeastSaving) return finish();
  ChangedValues& changed = survey_.changed;
  // Each takes at most half of what is left, so a crowd gets coarser prints before it gets none.
  const uint64_t room =
      (tuning.spool_memory_bytes - std::min(tuning.spool_memory_bytes, memory_->load())) / 2;
  unsigned grain = kFinestGrain;
  const auto needed = [&] { return ValuePrints::memory_for(changed.count, changed.bytes, grain); };
  while (needed() > room && grain < kCoarsestGrain) ++grain;
  if (needed() > 4 * room) return finish();
  held_ = std::make_shared<HeldValues>(memory_, std::min(room, 4 * needed() + tuning.piece_bytes), grain);
  serial_ = context_.environment.random.next();
  answer_due_ = context_.now() + 6 * tuning.drop_limit;
  link_.send(encode_frame(PrintRequest{serial_, base,
                                       std::exchange(changed.own_keys, {}) + std::exchange(changed.gaps, {}),
                                       changed.worth_reading(), grain}));
}

void ValueQuery::take(const Prints& prints) {
  if (prints.serial != serial_ || answer_due_ == Instant::max() || done()) return;
  if (prints.prints.size() > kMostPrintsBytes) fail(Code::kCorrupt, "it sent too many prints at once");
  held_->prints.add(prints.prints);
  answer_due_ = context_.now() + 6 * context_.tuning.drop_limit;
  if (prints.last || held_->prints.memory_bytes() >= held_->most_bytes) try_samples();
}

void ValueQuery::try_samples() {
  answer_due_ = Instant::max();
  if (!target_) {
    fruitful_ = held_->prints.memory_bytes() > 0;
    return finish();
  }
  context_.offload(
      context_.workers,
      [target = target_, held = held_, survey = std::move(survey_)] {
        const ChangedValues& changed = survey.changed;
        double saved = 0;
        std::string patch;
        changed.read_samples(tree_of(*target), [&](Bytes key, Bytes value) {
          if (held->prints.make_patch(key, value, patch))
            saved += 1 - static_cast<double>(patch.size()) / static_cast<double>(value.size());
        });
        return survey.share * saved >= kLeastSaving * static_cast<double>(changed.samples.size());
      },
      [weak = weak_from_this()](const std::expected<bool, Error>& fruitful) {
        const auto self = weak.lock();
        if (!self) return;
        self->fruitful_ = fruitful.value_or(false);
        self->finish();
      });
}

void ValueQuery::finish() {
  done_ = true;
  if (!fruitful_) {
    target_.reset();
    hold_.reset();
  }
  ready_();
}

void ValueQuery::improve(Need& need) const {
  if (!fruitful_ || need.floors->lowest() == 0) return;
  if (target_ && relate(target_->position, need.head->position) == Relation::kAncestor) need.head = target_;
  need.shareable = false;
  need.lender = lender_by_prints({held_, &held_->prints});
}

}  // namespace tidemark

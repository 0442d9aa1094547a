#include "fleet/source/value_query.h"

#include "transfer/delta_size.h"

namespace tidemark {
namespace {

// Of the delta's bytes. Less is not worth the loss of a shared body.
constexpr double kLeastSaving = 0.5;
// What a changed leaf costs in a delta at the least.
constexpr uint64_t kLeastBytesPerLeaf = 32;
constexpr unsigned kMostTries = 3;

}  // namespace

bool QueryHome::admits(uint64_t follower) const {
  const auto begun = tries.find(follower);
  return begun == tries.end() || begun->second < kMostTries;
}

// What the follower is asked and what it answers, with their part of the source's memory.
struct ValueQuery::Values {
  Values(const Account& all, uint64_t most_print_bytes, unsigned grain, double share)
      : taken(all, most_print_bytes),
        most_print_bytes(most_print_bytes),
        grain(grain),
        share(share),
        prints(grain) {}

  Charge taken;
  const uint64_t most_print_bytes;
  const unsigned grain;
  const double share;  // that they have of the delta's packed bytes
  ChangedValues changed;
  ValuePrints prints;
  size_t samples_tried = 0;
  double samples_saved = 0;
};

// Estimates what large values take of the delta. Only if that is much, and their prints would fit, does it
// read all their leaves.
class ValueQuery::Search {
 public:
  Search(const FleetTuning& tuning, const CacheBudget& budget, const Floors& floors)
      : tuning_(tuning),
        memory_(budget.prints),
        most_memory_(budget.memory_for_prints()),
        estimate_(floors),
        finder_(floors, ValueFinder::Aim::kRanges) {}

  bool advance(const TargetTree& tree) { return values ? find_ranges(tree) : estimate(tree); }

  bool too_few = false;
  std::shared_ptr<Values> values;  // if the follower is to be asked

 private:
  bool estimate(const TargetTree& tree) {
    const bool done = estimate_.advance(tree);
    const ChangedValues& found = estimate_.values().found();
    too_few = estimate_.values().done() &&
              found.bytes < tuning_.piece_bytes / 4 + kLeastBytesPerLeaf * found.leaves;
    if (too_few || !done) return too_few;
    const DeltaSize& size = estimate_.size();
    const double share = static_cast<double>(size.value_bytes) / static_cast<double>(size.bytes + 1);
    too_few = share < kLeastSaving;
    if (too_few) return true;

    // Each takes at most half of what is left, so a crowd gets coarser prints before it gets none.
    const uint64_t room = memory_left() / 2;
    unsigned grain = kFinestGrain;
    const auto needed = [&] { return ValuePrints::memory_for(found.count, found.bytes, grain); };
    while (needed() > room && grain < kCoarsestGrain) ++grain;
    if (needed() > 4 * room) return true;
    values =
        std::make_shared<Values>(memory_, std::min(room, 4 * needed() + tuning_.piece_bytes), grain, share);
    return false;
  }

  // Values beyond the ranges that fit travel whole.
  bool find_ranges(const TargetTree& tree) {
    const bool done = finder_.advance(tree);
    ChangedValues& found = finder_.found();
    values->taken.set(values->most_print_bytes + found.own_keys.size() + found.gaps.size());
    if (!done && memory_left() > 0) return false;
    values->changed = std::move(found);
    return true;
  }

  [[nodiscard]] uint64_t memory_left() const {
    return most_memory_ - std::min(most_memory_, memory_.bytes());
  }

  const FleetTuning& tuning_;
  const Account memory_;
  const uint64_t most_memory_;
  DeltaSurvey estimate_;
  ValueFinder finder_;
};

bool ValueQuery::may_help(const Need& need) {
  const Version floor = need.floors->lowest();
  return floor != 0 && need.head->snapshot->pages().newest_large_value() > floor;
}

void ValueQuery::start(uint64_t follower, const Need& need, const Point& base) {
  if (home_.tries.size() >= kMostKnownFollowers) home_.tries.erase(home_.tries.begin());
  ++home_.tries[follower];
  least_target_ = need.head->position.version();
  const auto search = std::make_shared<Search>(context_.tuning, home_.budget, *need.floors);
  survey_ = home_.surveyor.add({.head = head_,
                                .part = std::bind_front(&Search::advance, search),
                                .done = [this, search, base](const SealedPtr& last) {
                                  disproved_ = search->too_few;
                                  values_ = std::move(search->values);
                                  if (!last || !values_) return finish();
                                  ask(base, last);
                                }});
}

void ValueQuery::ask(const Point& base, const SealedPtr& target) {
  // A newer target would have more values that the follower was not asked about.
  if (target->position.version() >= least_target_) {
    target_ = target;
    hold_ = context_.hold(target_->position.version(), [this] { target_.reset(); });
  }
  asked_ = true;
  serial_ = context_.environment.random.next();
  answer_due_ = context_.now() + 6 * context_.tuning.drop_limit;
  ChangedValues& changed = values_->changed;
  link_.send(encode_frame(PrintRequest{serial_, base,
                                       std::exchange(changed.own_keys, {}) + std::exchange(changed.gaps, {}),
                                       changed.worth_reading(), values_->grain}));
}

void ValueQuery::take(const Prints& prints) {
  if (prints.serial != serial_ || answer_due_ == Instant::max() || done()) return;
  if (prints.prints.size() > kMostPrintsBytes) fail(Code::kCorrupt, "it sent too many prints at once");
  values_->prints.add(prints.prints);
  answer_due_ = context_.now() + 6 * context_.tuning.drop_limit;
  if (prints.last || values_->prints.memory_bytes() >= values_->most_print_bytes) try_samples();
}

void ValueQuery::try_samples() {
  answer_due_ = Instant::max();
  const auto part = [values = values_](const TargetTree& tree) {
    std::string patch;
    return values->changed.read_samples(tree, values->samples_tried, [&](Bytes key, Bytes value) {
      if (values->prints.make_patch(key, value, patch))
        values->samples_saved += 1 - static_cast<double>(patch.size()) / static_cast<double>(value.size());
    });
  };
  const auto done = [this](const SealedPtr& last) {
    const auto samples = static_cast<double>(values_->changed.samples.size());
    fruitful_ = last && values_->share * values_->samples_saved >= kLeastSaving * samples;
    disproved_ = last && !fruitful_;
    finish();
  };
  survey_ = home_.surveyor.add({[this] { return target_ ? target_ : head_(); }, part, done});
}

void ValueQuery::finish() {
  done_ = true;
  if (!fruitful_) {
    target_.reset();
    hold_.reset();
    values_.reset();
  }
  ready_();
}

KnownValues ValueQuery::known() const {
  return {done() ? KnownValues::Stage::kAnswered : KnownValues::Stage::kAsking,
          fruitful_ ? lender_by_prints({values_, &values_->prints}) : nullptr, target_};
}

}  // namespace tidemark

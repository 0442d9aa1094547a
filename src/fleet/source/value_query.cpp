#include "fleet/source/value_query.h"

#include <spdlog/spdlog.h>

#include "transfer/delta_size.h"
#include "transfer/row_comparison.h"

namespace tidemark {
namespace {

// Of the delta's bytes. Less is not worth the loss of a shared body.
constexpr double kLeastSaving = 0.5;
// Once the body is the follower's own, the other kind of value is worth asking about from this share on.
constexpr double kLeastFurtherShare = 0.03;
// What a changed leaf costs in a delta at the least.
constexpr uint64_t kLeastBytesPerLeaf = 32;
constexpr unsigned kMostTries = 3;

uint64_t least_rewritten_bytes(const FleetTuning& tuning) { return tuning.piece_bytes / 4; }

bool has_large_values(const Need& need) {
  return need.head->snapshot->pages().newest_large_value() > need.floors->lowest();
}

bool may_have_rewritten_rows(const FleetTuning& tuning, const Need& need) {
  const Snapshot& target = *need.head->snapshot;
  const std::optional<uint64_t> pages = estimate_delta_pages(target, need.floors->lowest());
  return !pages || *pages * target.pages().geometry().page_size >= 2 * least_rewritten_bytes(tuning);
}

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

struct ValueQuery::Rows {
  Rows(const Account& all, const Floors& floors, Version base, uint64_t least_bytes)
      : taken(all), comparison(floors, base, least_bytes) {}

  Charge taken;
  RowComparison comparison;  // a worker's while it is `busy`
  bool busy = false;
  // Of the answer to the last questions
  std::string unread;
  uint64_t answer_bytes = 0;
  bool answered = false;
};

// Estimates what large values take of the delta. Only if that is much, and their prints would fit, does it
// read all their leaves.
class ValueQuery::Search {
 public:
  Search(const FleetTuning& tuning, const CacheBudget& budget, const Floors& floors, bool rows_are_equal)
      : tuning_(tuning),
        rows_are_equal_(rows_are_equal),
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
    too_few = share < (rows_are_equal_ ? kLeastFurtherShare : kLeastSaving);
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
  const bool rows_are_equal_;
  const Account memory_;
  const uint64_t most_memory_;
  DeltaSurvey estimate_;
  ValueFinder finder_;
};

bool ValueQuery::may_help(const FleetTuning& tuning, const Need& need, bool with_rows) {
  if (need.fork != 0) {
    const SignedHeader& target = need.head->position.header;
    return with_rows && target.most_pages * target.page_size >= tuning.piece_bytes;
  }
  return need.floors->lowest() != 0 &&
         (has_large_values(need) || (with_rows && may_have_rewritten_rows(tuning, need)));
}

void ValueQuery::start(uint64_t follower, const Need& need, const Position& base, bool with_rows) {
  if (home_.tries.size() >= kMostKnownFollowers) home_.tries.erase(home_.tries.begin());
  ++home_.tries[follower];
  if (need.fork != 0) {
    fork_ = std::make_shared<ForkQuery>(context_, link_, home_.budget, home_.fork_answers, base, need.fork,
                                        ready_);
    return fork_->review();
  }
  base_ = base.point();
  least_target_ = need.head->position.version();
  if (with_rows) {
    rows_ = std::make_shared<Rows>(home_.budget.prints, *need.floors, base_.version,
                                   least_rewritten_bytes(context_.tuning));
  }
  floors_ = *need.floors;
  if (has_large_values(need)) return search_values();
  disproved_ = Unpatchable::kLargeValues;
  turn_to_rows();
}

void ValueQuery::search_values() {
  const auto search = std::make_shared<Search>(context_.tuning, home_.budget, floors_, found_equal_rows());
  const auto done = [this, search](const SealedPtr& last) {
    values_were_too_few_ = search->too_few;
    if (search->too_few) disproved_ = Unpatchable::kLargeValues;
    values_ = std::move(search->values);
    if (!last || !values_) return turn_to_rows();
    ChangedValues& changed = values_->changed;
    ask(last, {.ranges = std::exchange(changed.own_keys, {}) + std::exchange(changed.gaps, {}),
               .most_bytes = changed.worth_reading(),
               .least_grain = values_->grain});
  };
  survey_ = home_.surveyor.add(
      {[this] { return version_to_read(); }, std::bind_front(&Search::advance, search), done});
}

void ValueQuery::ask(const SealedPtr& target, PrintRequest request) {
  if (!std::exchange(asked_, true)) {
    serial_ = context_.environment.random.next();
    // A newer target would have more values that the follower was not asked about.
    if (target->position.version() >= least_target_) {
      target_ = target;
      hold_ = context_.hold(target_->position.version(), [this] { target_.reset(); });
    }
  }
  await_answer();
  request.serial = serial_;
  request.base = base_;
  link_.send(encode_frame(std::move(request)));
}

// A follower is seldom asked about rows while it has a body to apply first.
void ValueQuery::await_answer() {
  answer_due_ = context_.now() + (values_ ? 6 : 1) * context_.tuning.drop_limit;
}

void ValueQuery::take(const Prints& prints) {
  if (!fork_ && (!asked_ || prints.serial != serial_ || done())) return;
  if (prints.prints.size() > kMostPrintsBytes) fail(Code::kCorrupt, "it sent too many prints at once");
  if (fork_) return fork_->take(prints);
  if (!values_) return rows_ ? take_rows(prints) : void();
  if (answer_due_ == Instant::max()) return;
  values_->prints.add(prints.prints);
  await_answer();
  if (!prints.last && values_->prints.memory_bytes() < values_->most_print_bytes) return;
  // The rest of an answer that is cut short would be taken for rows.
  if (!prints.last) rows_.reset();
  try_samples();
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
    if (last && (equal_rows_ || values_->share * values_->samples_saved >= kLeastSaving * samples)) {
      like_values_ = values_;
      if (1 - values_->share < kLeastFurtherShare) rows_.reset();
      if (rows_) rows_->comparison.leave_out_large_values();
    } else if (last) {
      disproved_ = Unpatchable::kLargeValues;
    }
    turn_to_rows();
  };
  survey_ = home_.surveyor.add({[this] { return version_to_read(); }, part, done});
}

void ValueQuery::turn_to_rows() {
  values_.reset();
  rows_ ? compare_rows() : finish();
}

void ValueQuery::take_rows(const Prints& prints) {
  rows_->answer_bytes += prints.prints.size();
  if (rows_->answer_bytes > RowComparison::kMostAnswerBytes)
    fail(Code::kCorrupt, "it sent too many prints of rows");
  rows_->unread += prints.prints;
  rows_->answered = prints.last;
  if (!rows_->busy) compare_rows();
}

void ValueQuery::compare_rows() {
  answer_due_ = Instant::max();
  rows_->busy = true;
  rows_->comparison.add_answers(std::exchange(rows_->unread, {}));
  survey_ =
      home_.surveyor.add({[this] { return version_to_read(); },
                          [rows = rows_](const TargetTree& tree) { return rows->comparison.advance(tree); },
                          [this](const SealedPtr& last) { go_on_with_rows(last); }});
}

// Whatever ends it early, the rows that have not been compared travel whole.
void ValueQuery::go_on_with_rows(const SealedPtr& last) {
  RowComparison& comparison = rows_->comparison;
  rows_->busy = false;
  rows_->taken.set(comparison.equal().memory_bytes() + rows_->answer_bytes);
  if (last && !comparison.done() && home_.budget.prints.bytes() < home_.budget.memory_for_prints()) {
    if (std::string questions = comparison.take_questions(); !questions.empty()) {
      rows_->answer_bytes = 0;
      rows_->answered = false;
      return ask(last, {.ranges = std::move(questions), .least_grain = PrintRequest::kOfRows});
    }
    if (!rows_->unread.empty()) return compare_rows();
    if (!rows_->answered) return await_answer();
  }
  const std::shared_ptr<Rows> rows = std::exchange(rows_, {});
  if (!comparison.equal().empty()) {
    spdlog::debug("a follower has rows that were put again since version {}", base_.version);
    equal_rows_ = rows;
    // The rest of an answer that is cut short would be taken for prints.
    if (values_were_too_few_ && comparison.done() && rows->answered) return search_values();
  } else if (comparison.done() && disproved_ == Unpatchable::kLargeValues) {
    disproved_ = Unpatchable::kRowsToo;
  }
  finish();
}

void ValueQuery::finish() {
  done_ = true;
  if (fruitful()) {
    disproved_ = Unpatchable::kNothing;
  } else {
    target_.reset();
    hold_.reset();
  }
  ready_();
}

KnownValues ValueQuery::known() const {
  Lender lender;
  if (like_values_) lender = lender_by_prints({like_values_, &like_values_->prints});
  if (equal_rows_) lender.rows = {equal_rows_, &equal_rows_->comparison.equal()};
  if (fork_) lender.unchanged = fork_->unchanged();
  return {done() ? KnownValues::Stage::kAnswered : KnownValues::Stage::kAsking, std::move(lender), target_};
}

}  // namespace tidemark

#include "fleet/source/kept_steps.h"

#include "fleet/source/spools.h"

namespace tidemark {
namespace {

// Old steps are kept while their bytes are at most this part of a delta's.
constexpr double kPromising = 0.5;        // for a follower that is away
constexpr double kPromisingAtPace = 0.8;  // if that has asked for fewer bytes
constexpr double kUseful = 1.2;           // for one that awaits them, as the delta may be underestimated

}  // namespace

LiveStep LiveStep::of(const Step& step, LineagePtr lineage, Message frame, SlicePtr slice) {
  LiveStep live{step.base, {step.target, std::move(lineage), std::move(slice)}, std::move(frame)};
  try {
    for (const std::string& chunk : step.chunks) live.pages += describe_chunk(chunk).pages;
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): whoever applies it refuses it
  }
  return live;
}

KeptSteps::KeptSteps(const FleetContext& context, Spools& spools, const SealedPtr& head, Duration pace)
    : context_(context),
      spools_(spools),
      budget_(spools.budget()),
      files_(spools.step_files()),
      head_(head),
      pace_(pace) {}

const LiveStep* KeptSteps::step_from(const Point& base) const {
  const auto found = steps_.find(base.version);
  return found == steps_.end() || found->second.step.base != base ? nullptr : &found->second.step;
}

bool KeptSteps::in_reach(const LiveStep& step) const {
  return context_.now() - steps_.at(step.base.version).added <= context_.tuning.ring_reach + pace_;
}

const LiveStep* KeptSteps::step_after(Version version) const {
  for (auto found = steps_.lower_bound(version); found != steps_.end(); ++found) {
    const Entry& entry = found->second;
    if (entry.step.target.version() > version && in_reach(entry.step)) return &entry.step;
  }
  return nullptr;
}

Duration KeptSteps::age_after(Version version) const {
  const auto next = steps_.lower_bound(version);
  return next == steps_.end() ? Duration() : context_.now() - next->second.added;
}

std::deque<KeptSteps::Bundle>::const_iterator KeptSteps::bundle_with(Version base) const {
  const auto found = std::ranges::upper_bound(filed_, base, {}, &Bundle::target);
  return found != filed_.end() && found->base <= base && !found->extent.dropped() ? found : filed_.end();
}

std::optional<Backlog> KeptSteps::backlog(Version from, Version to) const {
  if (to <= from) return std::nullopt;
  Backlog backlog;
  for (Version at = from; at < to;) {
    Span span;
    if (const auto entry = steps_.find(at); entry != steps_.end()) {
      span = entry->second.span();
    } else if (const auto bundle = bundle_with(at); bundle != filed_.end()) {
      span = static_cast<const Span&>(*bundle);
    } else if (const auto body = head_ ? spools_.bridge_from(at, head_->position) : nullptr) {
      const uint64_t whole = body->total_bytes();
      span = {at, body->target().version(), context_.now(),
              whole != 0 ? whole : body->estimated_bytes().value_or(0)};
      // A short one, as after a change of primary, is as good as a step.
      backlog.bridged |= whole == 0 || whole > context_.tuning.step_bytes / 2;
    }
    if (span.target <= at) return std::nullopt;
    const double part = static_cast<double>(span.target - at) / static_cast<double>(span.target - span.base);
    if (backlog.age == Duration()) backlog.age = context_.now() - span.added;
    backlog.bytes += static_cast<uint64_t>(part * static_cast<double>(span.bytes));
    backlog.pages += static_cast<uint64_t>(part * static_cast<double>(span.pages));
    at = span.target;
  }
  return backlog;
}

void KeptSteps::load(Version from, std::move_only_function<void(std::vector<LiveStep>)> done) {
  const auto bundle = bundle_with(from);
  files_.read(bundle->extent, [lineage = bundle->lineage, slice = bundle->slice,
                               done = std::move(done)](const std::vector<Message>& frames) mutable {
    std::vector<LiveStep> steps;
    steps.reserve(frames.size());
    for (const Message& frame : frames)
      steps.push_back(LiveStep::of(std::get<Step>(decode_frame(*frame)), lineage, frame, slice));
    done(std::move(steps));
  });
}

void KeptSteps::add(LiveStep step) {
  // It would be sent for ever. A slice that changes without a commit makes one, and a relay's are unchecked.
  if (step.target.version() <= step.base.version) return;
  if (!filed_.empty() && step.base.version < filed_.back().target) return;
  if (const auto same = steps_.find(step.base.version); same != steps_.end()) erase(same);
  memory_.add(step.frame->size());
  const Version base = step.base.version;
  steps_.emplace(base, Entry{std::move(step), context_.now()});
}

void KeptSteps::erase(Entries::iterator entry) {
  memory_.remove(entry->second.step.frame->size());
  steps_.erase(entry);
}

void KeptSteps::keep_from(Version base) { awaited_[base] = context_.now() + context_.tuning.ring_reach; }

void KeptSteps::keep_bridges_from(Version base) { late_[base] = context_.now() + context_.tuning.ring_reach; }

void KeptSteps::note_gap(Version from, Version to) {
  const Instant now = context_.now();
  unpromising_until_ = std::max(unpromising_until_, now);
  if (late_.empty() || late_.begin()->first > from) {
    useless_until_ = std::max(useless_until_, now);
    return;
  }
  const auto before = gaps_.extract(from);
  gaps_[to] = before ? before.mapped() : from;
  gap_new_until_ = now + context_.tuning.ring_reach;
}

// Followers that were in step have mostly had one made already.
void KeptSteps::bridge_gap_to(const SealedPtr& end) {
  const auto gap = gaps_.find(end->position.version());
  if (gap == gaps_.end()) return;
  Version at = gap->second;
  while (const auto body = at < gap->first ? spools_.bridge_from(at, end->position) : nullptr)
    at = body->target().version();
  if (at < gap->first) spools_.make_bridge(at, end);
  keep_bridges();
}

void KeptSteps::keep_bridges() {
  std::erase_if(late_, [&](const auto& each) { return each.second <= context_.now(); });
  gaps_.erase(gaps_.begin(), late_.empty() || !head_ ? gaps_.end() : gaps_.upper_bound(late_.begin()->first));
  for (const auto& [end, start] : gaps_)
    spools_.keep_bridges(std::max(start, late_.begin()->first), end, head_->position);
}

void KeptSteps::clear() {
  ++clearings_;
  unpromising_until_ = std::max(unpromising_until_, context_.now());
  useless_until_ = std::max(useless_until_, context_.now());
  gaps_.clear();
  while (!filed_.empty() || !steps_.empty()) drop_oldest();
}

bool KeptSteps::awaited(const Span& span) const {
  const auto first = awaited_.lower_bound(span.base);
  return first != awaited_.end() && first->first < span.target;
}

bool KeptSteps::stays_anyway(const Span& span) const {
  const FleetTuning& tuning = context_.tuning;
  const bool recent = context_.now() - span.added <= std::max(tuning.ring_reach, tuning.ring_keep) + pace_;
  return (recent && filed_.empty() && memory_.bytes() <= tuning.ring_bytes) ||
         (awaited(span) && pace_ == Duration() && filed_bytes_ + memory_.bytes() <= tuning.backlog_bytes);
}

bool KeptSteps::may_stay(const Span& span) const {
  return span.added > (awaited(span) ? useless_until_ : unpromising_until_);
}

void KeptSteps::drop_oldest() {
  unpromising_until_ = std::max(unpromising_until_, oldest().added);
  if (filed_.empty()) {
    erase(steps_.begin());
  } else {
    filed_bytes_ -= filed_.front().bytes;
    filed_.pop_front();
  }
  approved_bytes_ = std::min(approved_bytes_, filed_bytes_ + memory_.bytes());
}

void KeptSteps::trim() {
  keep_bridges();
  std::erase_if(awaited_, [&](const auto& each) { return each.second <= context_.now(); });
  for (; !filed_.empty() || !steps_.empty(); drop_oldest()) {
    const bool lost = !filed_.empty() && filed_.front().extent.dropped();
    if (lost || (budget_.steps.bytes() > 2 * budget_.memory_for_steps() &&
                 memory_.bytes() > budget_.memory_for_each_chain()))
      continue;
    // Only steps in memory go with their patches, so those that are awaited stay there while they fit.
    if (stays_anyway(oldest())) return file_oldest(budget_.memory_for_steps());
    if (may_stay(oldest())) break;
  }
  const uint64_t bytes = filed_bytes_ + memory_.bytes();
  if (!head_ || bytes <= budget_.memory_for_each_chain()) return;
  if (bytes > approved_bytes_ + approved_bytes_ / 2) weigh_oldest();
  file_oldest(approved_bytes_ > 0 ? budget_.memory_for_each_chain() : budget_.memory_for_steps());
}

Surveyor::Ticket KeptSteps::weigh(Version from, std::function<void(const Weights&)> done) {
  const auto delta = std::make_shared<DeltaSurvey>(Floors(from));
  const Version head = head_->position.version();
  const Weights before{from, head, backlog(from, head).value_or(Backlog())};
  const auto surveyed = [this, delta, before, done = std::move(done)](const SealedPtr& last) {
    if (!last) return done(before);
    const Version to = last->position.version();
    done({before.from, to, backlog(before.from, to).value_or(before.steps), delta->size()});
  };
  return spools_.surveyor().add(
      {[this] { return head_; }, std::bind_front(&DeltaSurvey::advance, delta), surveyed});
}

void KeptSteps::weigh_oldest() {
  const Span first = oldest();
  if (weighing_ || head_->position.version() <= first.base) return;
  if (backlog(first.base, head_->position.version())) {
    weighing_ = weigh(first.base, [this, first](const Weights& found) {
      weighing_.reset();
      // A tree that cannot be read gives no delta at all.
      judge(first, found.delta
                       ? static_cast<double>(found.steps.bytes) / static_cast<double>(found.delta->bytes + 1)
                       : 0);
    });
  } else if (!gap_is_new()) {
    judge(first, INFINITY);
  }
}

// Steps gain the less the longer they go on, so of a long history the newer half may still pay. If even a
// short one does not, the load is of another kind, and is left alone for a while.
void KeptSteps::judge(const Span& first, double part_of_delta) {
  if (part_of_delta <= (awaited(first) ? kUseful : pace_ == Duration() ? kPromising : kPromisingAtPace)) {
    approved_bytes_ = filed_bytes_ + memory_.bytes();
    return;
  }
  approved_bytes_ = 0;
  const Duration age = context_.now() - first.added;
  const Duration rest = 3 * context_.tuning.ring_keep;
  const Instant middle = first.added + age / 2;
  unpromising_until_ = std::max(unpromising_until_, age <= rest ? context_.now() + rest : middle);
  // Another follower may await the very next step.
  if (part_of_delta > kUseful) useless_until_ = std::max(useless_until_, first.added);
}

void KeptSteps::file_oldest(uint64_t left) {
  if (filing_ || memory_.bytes() <= left) return;
  const FleetTuning& tuning = context_.tuning;
  const Entry& first = steps_.begin()->second;
  const Position& like = first.step.target;
  Bundle bundle{{first.step.base.version, first.step.base.version, first.added}, like.lineage, like.slice};
  std::vector<Message> frames;
  const uint64_t enough = std::min<uint64_t>(budget_.memory_for_each_chain() / 2, tuning.chunk_bytes);
  for (const auto& [base, entry] : steps_) {
    const LiveStep& step = entry.step;
    if (bundle.bytes > enough || base != bundle.target ||
        step.target.header.lineage_hash != like.header.lineage_hash ||
        step.target.header.slice_hash != like.header.slice_hash)
      break;
    if (in_reach(step) && memory_.bytes() - bundle.bytes <= tuning.ring_bytes / 2) return;
    frames.push_back(step.frame);
    bundle.target = step.target.version();
    bundle.bytes += step.frame->size();
    bundle.pages += step.pages;
  }
  if (frames.empty() || !files_.admits(bundle.bytes)) return;
  filing_ = true;
  files_.write(std::move(frames), [weak = weak_from_this(), left, bundle = std::move(bundle),
                                   clearings = clearings_](std::optional<StepRoom::Extent> extent) mutable {
    const auto self = weak.lock();
    if (!self) return;
    self->filing_ = false;
    Entries& steps = self->steps_;
    if (!extent || clearings != self->clearings_ || steps.empty() || steps.begin()->first != bundle.base)
      return;
    while (!steps.empty() && steps.begin()->first < bundle.target) self->erase(steps.begin());
    bundle.extent = std::move(*extent);
    self->filed_bytes_ += bundle.bytes;
    self->filed_.push_back(std::move(bundle));
    self->file_oldest(left);
  });
}

}  // namespace tidemark

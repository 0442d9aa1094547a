#include "server/change_watch.h"

#include "replica/slice_bounds.h"
#include "replica/stored_history.h"
#include "store/changes.h"

namespace tidemark::server {
namespace {

// A primary publishes thousands of versions a second.
constexpr Duration kLeastRest = std::chrono::milliseconds(1);
constexpr int kRestPerWork = 9;
// A restore can take the version back, which no wait for a later one would notice.
constexpr Duration kLongestGap = std::chrono::seconds(1);

// Whether ranges may have changed. They come in the order of where they begin, so one search of the tree
// serves all that end before the change that it finds.
class ChangeCursor {
 public:
  ChangeCursor(const SnapshotPtr& view, const Label& since) : view_(view), since_(since.version) {
    unsure_ = !view || view->version() < since.version || view->label().restore_id != since.restore_id ||
              !same_slice(view->label(), since);
  }

  bool operator()(const KeyRange& range) try {
    if (unsure_) return true;
    if (!std::exchange(searched_, true) || (next_ && *next_ < range.low))
      next_ = list_changes(*view_, {.since = since_, .range = {range.low}, .limit = 0}, Access::kOffer).next;
    return next_ && !range.ends_by(*next_);
  } catch (const Error&) {
    return unsure_ = true;
  }

 private:
  static bool same_slice(const Label& one, const Label& other) {
    const SlicePtr ones = slice_in(one);
    const SlicePtr others = slice_in(other);
    return ones == others || (ones && others && ones->ranges() == others->ranges());
  }

  const SnapshotPtr& view_;
  const Version since_;
  bool unsure_ = false;
  bool searched_ = false;
  std::optional<std::string> next_;
};

}  // namespace

void ChangeWatch::add(Version since, KeyRange range, Duration timeout, Done<bool> done) {
  auto waiter = std::make_shared<Waiter>(since, std::move(range), std::move(done));
  thread_->post([this, waiter = std::move(waiter), timeout] {
    const SnapshotPtr current = view();
    if (must_read(*waiter, current)) return waiter->done(true);
    thread_->post_after(timeout, [this, weak = std::weak_ptr(waiter)] {
      if (const auto late = weak.lock()) end(late, false);
    });
    waiters_.insert(waiter);
    if (!swept_) sweep_after(current->label(), {});
  });
}

SnapshotPtr ChangeWatch::view() const try { return node_.replica().view(); } catch (const Error&) {
  return nullptr;
}

// Whatever is wrong, the client's own read meets it too, and reports it.
bool ChangeWatch::must_read(Waiter& waiter, const SnapshotPtr& view) try {
  if (!view || view->version() < waiter.since) return true;
  const Label& label = view->label();
  if (!waiter.restore_id) require_on_history(label, waiter.since);
  require_inside(label, waiter.range);
  if (waiter.restore_id.value_or(label.restore_id) != label.restore_id ||
      has_changes(*view, waiter.since, waiter.range, Access::kOffer)) {
    return true;
  }
  waiter.since = label.version;
  waiter.restore_id = label.restore_id;
  return false;
} catch (const Error&) {
  return true;
}

void ChangeWatch::end(const std::shared_ptr<Waiter>& waiter, bool read_now) {
  if (!waiter->done) return;
  waiters_.erase(waiter);
  std::exchange(waiter->done, nullptr)(read_now);
}

void ChangeWatch::sweep_after(const Label& swept, Duration rest) {
  swept_ = swept;
  thread_->post_after(rest, [this, version = swept.version] {
    node_.replica().wait_version(version + 1, kLongestGap, [this, thread = thread_](const auto& /*reached*/) {
      thread->post([this] { sweep(); });
    });
  });
}

void ChangeWatch::sweep() {
  const Instant start = std::chrono::steady_clock::now();
  const SnapshotPtr current = view();
  const Label since = std::exchange(swept_, std::nullopt).value();
  for (const auto& waiter : waiters_.select(ChangeCursor(current, since))) {
    if (must_read(*waiter, current)) end(waiter, true);
  }
  if (waiters_.empty()) return;
  const Duration work = std::chrono::steady_clock::now() - start;
  sweep_after(current->label(), std::clamp(kRestPerWork * work, kLeastRest, kLongestGap));
}

}  // namespace tidemark::server

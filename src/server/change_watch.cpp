#include "server/change_watch.h"

#include "replica/slice_bounds.h"
#include "replica/stored_history.h"
#include "store/changes.h"

namespace tidemark::server {
namespace {

// A primary publishes thousands of versions a second.
constexpr Duration kLeastRest = std::chrono::milliseconds(2);
constexpr int kRestPerWork = 9;
// A restore can take the version back, which no wait for a later one would notice.
constexpr Duration kLongestGap = std::chrono::seconds(1);

}  // namespace

void ChangeWatch::add(Version since, KeyRange range, Duration timeout, Done<bool> done) {
  auto waiter = std::make_shared<Waiter>(since, std::move(range), std::move(done));
  thread_->post([this, waiter = std::move(waiter), timeout] {
    const SnapshotPtr current = view();
    look(*waiter, current);
    if (!waiter->done) return;
    thread_->post_after(timeout, [weak = std::weak_ptr(waiter)] {
      if (const auto late = weak.lock()) late->end(false);
    });
    waiters_.push_back(waiter);
    if (waiters_.size() == 1) sweep_after(current->version(), {});
  });
}

SnapshotPtr ChangeWatch::view() const try { return node_.replica().view(); } catch (const Error&) {
  return nullptr;
}

// Whatever is wrong, the client's own read meets it too, and reports it.
void ChangeWatch::look(Waiter& waiter, const SnapshotPtr& view) try {
  if (!waiter.done) return;
  if (!view || view->version() < waiter.since) return waiter.end(true);
  const Label& label = view->label();
  if (!waiter.restore_id) require_on_history(label, waiter.since);
  require_inside(label, waiter.range);
  if (waiter.restore_id.value_or(label.restore_id) != label.restore_id ||
      has_changes(*view, waiter.since, waiter.range, Access::kOffer)) {
    return waiter.end(true);
  }
  waiter.since = label.version;
  waiter.restore_id = label.restore_id;
} catch (const Error&) {
  waiter.end(true);
}

void ChangeWatch::sweep_after(Version version, Duration rest) {
  thread_->post_after(rest, [this, version] {
    node_.replica().wait_version(version + 1, kLongestGap, [this, thread = thread_](const auto& /*reached*/) {
      thread->post([this] { sweep(); });
    });
  });
}

void ChangeWatch::sweep() {
  const Instant start = std::chrono::steady_clock::now();
  const SnapshotPtr current = view();
  for (const auto& waiter : waiters_) look(*waiter, current);
  std::erase_if(waiters_, [](const auto& waiter) { return !waiter->done; });
  if (waiters_.empty()) return;
  const Duration work = std::chrono::steady_clock::now() - start;
  sweep_after(current->version(), std::clamp(kRestPerWork * work, kLeastRest, kLongestGap));
}

}  // namespace tidemark::server

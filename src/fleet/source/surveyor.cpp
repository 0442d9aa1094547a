#include "fleet/source/surveyor.h"

#include <algorithm>

#include "io/read_pace.h"
#include "replica/sliced.h"
#include "transfer/stoppable_tree.h"

namespace tidemark {
namespace {

// Where no version lasts for one part, none would last for a body either.
constexpr unsigned kMostStopsInARow = 3;

}  // namespace

Surveyor::Ticket Surveyor::add(Survey survey) {
  auto added = std::make_shared<Survey>(std::move(survey));
  waiting_.remove_if([](const auto& each) { return each.expired(); });
  waiting_.push_back(added);
  if (!std::exchange(running_, true)) context_.loop.post([this] { run_next(); });
  return added;
}

// The oldest has every other turn, so that it ends. The rest let short ones pass it.
std::shared_ptr<Surveyor::Survey> Surveyor::next_in_turn() {
  waiting_.remove_if([](const auto& each) { return each.expired() || !each.lock()->done; });
  if (waiting_.empty()) return nullptr;
  if (++turns_ % 2 == 0) return waiting_.front().lock();
  return std::ranges::min_element(waiting_, {}, [](const auto& each) { return each.lock()->parts; })->lock();
}

void Surveyor::run_next() {
  const std::shared_ptr<Survey> next = next_in_turn();
  running_ = next != nullptr;
  if (!next) return;
  ++next->parts;
  const SealedPtr head = next->head();
  const auto ended = std::make_shared<std::atomic<bool>>();
  auto hold =
      head ? context_.replica.hold(head->position.version(), [ended] { *ended = true; }, true) : nullptr;
  context_.offload(
      context_.workers,
      [head, ended, part = next->part] {
        const PatientReads patient;
        return !head || part(stoppable(tree_of(*head), ended));
      },
      [this, head, hold = std::move(hold),
       weak = std::weak_ptr(next)](const std::expected<bool, Error>& last) {
        if (const auto survey = weak.lock()) {
          const bool stopped = !last && last.error().code() == Code::kExpired;
          survey->stops = stopped ? survey->stops + 1 : 0;
          if (stopped ? survey->stops > kMostStopsInARow : last.value_or(true))
            std::exchange(*survey, {}).done(last ? head : nullptr);
        }
        run_next();
      });
}

}  // namespace tidemark

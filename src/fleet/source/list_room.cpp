#include "fleet/source/list_room.h"

#include <algorithm>
#include <span>
#include <tuple>

namespace tidemark {
namespace {

struct Candidate {
  uint64_t id = 0;
  const KnownFollower* follower = nullptr;
  std::string_view token;
  uint64_t link = 0;
  size_t place = 0;  // among those that share its room; the highest goes first
};

// The first to go last: by place, those that are away, and the oldest.
void sort_by_claim(std::vector<Candidate>& candidates) {
  std::ranges::sort(candidates, {}, [](const Candidate& each) {
    const KnownFollower& follower = *each.follower;
    return std::tuple(each.place, follower.away, ~follower.serial, each.id);
  });
}

}  // namespace

void ListRoom::note_reporter(uint64_t id, std::string_view token, uint64_t link) {
  Reporter& reporter = reporters_[id];
  reporter.token = token;
  reporter.link = link;
}

uint64_t ListRoom::next(const FollowerList& list) {
  while (true) {
    if (chosen_.empty()) choose(list);
    const auto [id, serial] = chosen_.back();
    chosen_.pop_back();
    const auto found = list.followers.find(id);
    if (found != list.followers.end() && found->second.serial == serial) return id;
  }
}

void ListRoom::choose(const FollowerList& list) {
  std::vector<Candidate> all;
  all.reserve(list.followers.size());
  for (const auto& [id, follower] : list.followers) {
    // Of one that has not reported in this run, only the token in its last report is known.
    const auto found = reporters_.find(id);
    all.push_back(found == reporters_.end()
                      ? Candidate{id, &follower, follower.last.token}
                      : Candidate{id, &follower, found->second.token, found->second.link});
  }
  sort_by_claim(all);
  std::map<std::pair<std::string_view, uint64_t>, size_t> of_link;
  for (Candidate& each : all) each.place = of_link[{each.token, each.link}]++;
  sort_by_claim(all);
  std::map<std::string_view, size_t> of_token;
  for (Candidate& each : all) each.place = of_token[each.token]++;
  sort_by_claim(all);
  for (const Candidate& each : std::span(all).subspan(all.size() * 7 / 8))
    chosen_.emplace_back(each.id, each.follower->serial);
}

}  // namespace tidemark

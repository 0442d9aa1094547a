// Members change one at a time, so that the majorities of two configs in a row share a member.
#include <spdlog/spdlog.h>

#include "base/printable.h"
#include "group/leader.h"

namespace tidemark::group {

const Contact* Leader::namesake(const Contact& joiner) const {
  for (const Contact& member : log_.config().members) {
    if (member.id != joiner.id &&
        (member.name == joiner.name || core_.latest(member).fleet_address == joiner.fleet_address))
      return &member;
  }
  return nullptr;
}

void Leader::take(const Contact& from, const Join& /*join*/) {
  const Config& config = log_.config();
  const auto refuse = [&](std::string reason) {
    core_.send(from.fleet_address, JoinRefusal{std::move(reason)});
  };
  if (!config.has(from.id)) {
    if (std::ranges::count(config.removed, from.id) != 0)
      return refuse("it was removed from the group; stop it, or empty its directory to let it join again");
    const Contact* other = namesake(from);
    if (other != nullptr && reachable(other->id)) return refuse("another member has its name or its address");
    if (other == nullptr && config.members.size() >= kMostMembers)
      return refuse(fmt::format("a group has {} members at most; remove one", kMostMembers));
  }
  const auto [found, added] =
      others_.try_emplace(from.id, Progress{.next = log_.last() + 1, .heard = core_.context.now()});
  found->second.member = from;
  if (added) send(found->second, true);
}

bool Leader::could_commit(const Config& config) const {
  return config.majority_has([&](MemberId id) { return hindrance(id) ? 0 : 1; }) == 1;
}

// The next change that nobody has to ask for.
std::optional<Config> Leader::own_change() const {
  const Config& config = log_.config();
  for (size_t i = 0; i < config.members.size(); ++i) {
    if (const Contact& latest = core_.latest(config.members[i]); latest != config.members[i]) {
      Config next = config;
      next.members[i] = latest;
      return next;
    }
  }
  for (const auto& [id, joiner] : others_) {
    if (config.has(id) || std::ranges::count(config.removed, id) != 0 || !close_behind(joiner)) continue;
    Config next = config;
    if (const Contact* before = namesake(joiner.member)) {
      // Itself as it was, before it lost its disk.
      if (before->id == core_.self.id || core_.context.now() - others_.at(before->id).heard < tuning_.silence)
        continue;
      std::erase(next.members, *before);
    } else {
      next.members.push_back(joiner.member);
    }
    if (next.members.size() <= kMostMembers && could_commit(next)) return next;
  }
  return std::nullopt;
}

void Leader::review_changes() {
  while (!changes_.empty()) {
    const Change& first = changes_.front();
    const bool made = first.index != 0 && core_.applied() >= first.index;
    if (!made && core_.context.now() < first.deadline) break;
    Done<void> done = std::move(changes_.front().done);
    changes_.pop_front();
    done(made ? std::expected<void, Error>()
              : std::unexpected(Error(Code::kTimeout, "no majority has confirmed that in time; try again")));
  }
  if (log_.config_index() > core_.committed() || successor_) return;
  if (!changes_.empty() && changes_.front().index == 0) {
    begin_change();
  } else if (auto next = own_change()) {
    if (next->members.size() > log_.config().members.size())
      spdlog::info("member {} has caught up, and counts from now on", printable(next->members.back().name));
    append({.config = std::move(next)});
  }
}

void Leader::begin_change() {
  Change& change = changes_.front();
  Config next = log_.config();
  try {
    change.edit(next);
  } catch (const Error& error) {
    change.done(std::unexpected(error));
    return changes_.pop_front();
  }
  if (next.members != log_.config().members) {
    // It cannot be taken back, and an idle member learns that its disk is full only by writing.
    if (change.trial == 0) {
      change.trial = log_.last() + 1;
      return append({.config = log_.config()});
    }
    if (next.majority_has([&](MemberId id) { return synced_by(id); }) < change.trial) return;
    const auto gone = std::ranges::find(log_.config().members, next.removed.back(), &Contact::id);
    spdlog::info("removing member {}", printable(gone->name));
  }
  change.index = log_.last() + 1;
  append({.config = std::move(next)});
}

void Leader::remove(const std::string& name, Done<void> done) {
  const auto edit = [this, name](Config& config) {
    const auto member = std::ranges::find(config.members, name, &Contact::name);
    if (member == config.members.end())
      fail(Code::kInvalid, "no member that counts is named {}", printable(name));
    if (member->id == core_.self.id)
      fail(Code::kInvalid, "{} is the primary; run `tidemark switchover` first", printable(name));
    config.removed.push_back(member->id);
    config.members.erase(member);
    if (!could_commit(config)) {
      fail(Code::kInvalid,
           "the members that would remain have no majority that can sync; first mend or remove one that "
           "`tidemark status` shows in trouble");
    }
  };
  changes_.push_back({edit, std::move(done), core_.context.now() + tuning_.patience});
  review_changes();
}

void Leader::revoke(const std::string& name, Done<void> done) {
  const auto edit = [this, name](Config& config) {
    Revocations().revoke(name, core_.engine.key());  // throws for a name that no token can have
    if (std::ranges::count(config.revoked, name) == 0) config.revoked.push_back(name);
  };
  changes_.push_back({edit, std::move(done), core_.context.now() + tuning_.patience});
  review_changes();
}

void Leader::share_revocations(const std::set<std::string, std::less<>>& names) {
  if (std::exchange(revocations_shared_, names.size()) == names.size()) return;
  const auto edit = [names](Config& config) {
    auto missing = names;
    for (const std::string& name : config.revoked) missing.erase(name);
    config.revoked.insert(config.revoked.end(), missing.begin(), missing.end());
  };
  Config next = log_.config();
  edit(next);
  if (next.revoked.size() == log_.config().revoked.size()) return;
  changes_.push_back({edit,
                      [this](const std::expected<void, Error>& made) {
                        if (!made) revocations_shared_ = 0;
                      },
                      core_.context.now() + tuning_.patience});
}

void Leader::switchover(const std::string& name, Done<std::string> done) {
  if (name == core_.self.name) return done(name);
  if (successor_) return done(std::unexpected(Error(Code::kInvalid, "a switchover is under way")));
  successor_ = std::make_shared<Successor>(Contact{.name = name}, 0, std::move(done));
  switch_by_ = core_.context.now() + tuning_.patience;
  choose_successor();
}

const Contact* Leader::heir(const std::string& name) const {
  const Progress* best = nullptr;
  for (const auto& [id, other] : others_) {
    if (!could_succeed(other) || (!name.empty() && other.member.name != name)) continue;
    if (best == nullptr || std::tie(other.synced, other.heard) > std::tie(best->synced, best->heard))
      best = &other;
  }
  return best == nullptr ? nullptr : &best->member;
}

// It waits for one that answers to catch up.
void Leader::choose_successor() {
  const std::string name = successor_->member.name;
  const Contact* best = heir(name);
  if (best == nullptr) {
    const bool hopeful = std::ranges::any_of(others_, [&](const auto& each) {
      return log_.config().has(each.first) && (name.empty() || each.second.member.name == name) &&
             core_.context.now() - each.second.heard < tuning_.silence;
    });
    if (hopeful && core_.context.now() < switch_by_) return;
    const std::string which = name.empty() ? "" : " named " + printable(name);
    return std::exchange(successor_, nullptr)
        ->done(std::unexpected(Error(Code::kInvalid, fmt::format("no standby{} is in step", which))));
  }

  // Before any commit waits, so that a coordinator that is slow or down costs them nothing.
  successor_->member = *best;
  core_.registry.claim(core_.record_for(*best), core_.log_end(),
                       [this, wanted = std::weak_ptr(successor_)](const std::expected<Term, Error>& term) {
                         if (wanted.expired()) return;
                         if (!term)
                           return std::exchange(successor_, nullptr)->done(std::unexpected(term.error()));
                         successor_->term = *term;
                         switch_by_ = core_.context.now() + tuning_.silence;
                         core_.engine.applier().pause();
                       });
}

// The longest log wins a term, although its member may need many seconds to apply it.
void Leader::pass_on_if_behind() {
  if (established() || successor_ || core_.context.now() - began_ < tuning_.retry) return;
  for (const auto& [id, other] : others_) {
    if (could_succeed(other) && has_backlog(core_.applied(), other.applied))
      return switchover(other.member.name, [](const std::expected<std::string, Error>& /*successor*/) {});
  }
}

void Leader::review_switchover() {
  if (successor_ && successor_->member.id == 0) return choose_successor();
  if (!successor_ || successor_->term == 0 || core_.context.now() < switch_by_) return;
  if (!refusal_) take_commits();
  std::exchange(successor_, nullptr)
      ->done(std::unexpected(
          Error(Code::kTimeout, "the standby did not catch up in time, so the primary stays")));
}

std::optional<Leader::Successor> Leader::take_successor() {
  if (!successor_ || successor_->term == 0 || !log_.promised() || !core_.engine.applier().settled())
    return std::nullopt;
  const auto other = others_.find(successor_->member.id);
  if (other == others_.end() || other->second.synced != log_.last()) return std::nullopt;
  return std::move(*std::exchange(successor_, nullptr));
}

}  // namespace tidemark::group

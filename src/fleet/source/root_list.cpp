// Whom a primary remembers when it starts, and how an operator makes it forget.
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <charconv>

#include "base/printable.h"
#include "fleet/source/root.h"

namespace tidemark {
namespace {

// No follower has 0, which a group's config would take for a member that is removed.
std::optional<uint64_t> parse_id(std::string_view text) {
  uint64_t id = 0;
  std::from_chars(text.begin(), text.end(), id, 16);
  return id != 0 && fmt::format("{:016x}", id) == text ? std::optional(id) : std::nullopt;
}

}  // namespace

void Root::recall_followers() {
  const uint64_t now_ms = context_.environment.clock.unix_micros() / 1000;
  const auto age_of = [&](uint64_t unix_ms) { return now_ms - std::min(now_ms, unix_ms); };
  const FollowerList& list = source_.fleet_list().known().list;
  for (const uint64_t id : list.forgotten) source_.drop_row(id);
  std::map<uint64_t, FollowerRow> rows;
  for (const auto& [id, follower] : list.followers) {
    const LastReport& last = follower.last;
    rows[id] = {.id = id,
                .name = follower.name,
                .token = last.token,
                .relay = follower.address,
                .version = last.version,
                .restore_id = last.restore_id,
                .lag_ms = last.lag_ms + age_of(last.unix_ms),
                .last_contact_ms = age_of(last.unix_ms),
                .slice = slice_of(follower).value_or(TokenSlice()).name,
                .second_hand = true};
  }
  // The notes are saved more often, but have no lag. A directory from 0.1.0 has only them.
  for (const FollowerNote& note : primary_.follower_notes().all()) {
    if (list.forgotten.contains(note.follower_id)) continue;
    const uint64_t age_ms = age_of(note.unix_ms);
    const FollowerRow noted{
        .id = note.follower_id, .name = note.name, .lag_ms = age_ms, .last_contact_ms = age_ms};
    FollowerRow& row = rows.try_emplace(noted.id, noted).first->second;
    row.second_hand = false;
    if (age_ms > row.last_contact_ms) continue;
    row.version = note.shown.version;
    row.restore_id = note.restore_id;
    row.last_contact_ms = age_ms;
  }
  for (auto& [id, row] : rows) {
    if (row.second_hand) primary_.inherit_note(id, row.version, row.restore_id);
    source_.drop_row(id);  // from a member's earlier term as the primary
    source_.absentees().add(std::move(row));
  }
  note_revoked_tokens();
}

std::expected<uint64_t, Error> Root::forget_follower(std::string_view name_or_id) {
  std::vector<uint64_t> absent;
  bool connected = false;
  for (const FollowerRow& row : rows()) {
    if (row.name != name_or_id && fmt::format("{:016x}", row.id) != name_or_id) continue;
    if (row.state == NodeState::kAbsent) absent.push_back(row.id);
    connected = connected || row.state != NodeState::kAbsent;
  }
  // An id needs no row, since followers may list one that this primary has dropped.
  if (const auto id = parse_id(name_or_id); id && absent.empty() && !connected) absent.push_back(*id);
  if (absent.size() != 1) {
    const std::string name = printable(name_or_id);
    return std::unexpected(Error(
        Code::kInvalid,
        !absent.empty() ? fmt::format("several absent followers are named {}; give one of the ids {:016x}",
                                      name, fmt::join(absent, ", "))
        : connected     ? fmt::format("follower {} is connected; stop it, and wait until it is absent", name)
                        : fmt::format("no follower has the name or id {}; see 'tidemark status'", name)));
  }
  spdlog::info("forgot follower {}, as an operator asked", printable(name_or_id));
  source_.fleet_list().forget(absent.front());
  source_.drop_row(absent.front());
  return absent.front();
}

void Root::forget_old_primary(Done<void> done) {
  rival_probe_.reset();
  source_.fleet_list().follow({});
  source_.fleet_list().when_saved(std::move(done));
}

// Often enough to reach the old primary within its roll call, whenever it starts.
void Root::look_for_old_primary() {
  if (rival_probe_ && primary_.newest()) rival_probe_->tick();
}

}  // namespace tidemark

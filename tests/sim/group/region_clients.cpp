// Each commit writes a key of its own, so the keys show which were made and the versions whether any was made
// twice.
#include "replica/stored_history.h"
#include "sim/group/region.h"

namespace tidemark::sim {

using namespace std::chrono_literals;

namespace {

constexpr std::string_view kCounter = "counter";

}  // namespace

void Region::resume_clients() {
  clients_paused_ = false;
  for (Client& client : clients_) {
    if (!std::exchange(client.running, true)) begin_commit(client);
  }
}

void Region::stop_clients() {
  clients_paused_ = true;
  for (Client& client : clients_) client = {.attempt = client.attempt + 1};
}

bool Region::commits_within(Duration limit) {
  return run_until([this, begun = tokens_] { return newest_made_ > begun; }, limit);
}

void Region::begin_commit(Client& client) {
  if (clients_paused_) {
    client.running = false;
    return;
  }
  const bool counts = random.chance(0.3);
  client.token = fmt::format("token/{}{}", counts ? 'c' : 'p', ++tokens_);
  Commit& commit = client.commit = {};
  commit.set_sender(&client - &clients_.front() + 1);
  commit.set_id(client.token);
  commit.set_since(acknowledged() == 0 ? 1 : acknowledged());
  if (counts) {
    counter_ == 0 ? commit.require_absent(kCounter) : commit.require(kCounter, std::to_string(counter_));
    commit.put(kCounter, std::to_string(counter_ + 1));
  }
  commit.put(client.token, "");
  const std::string key = fmt::format("key/{}", random.below(settings.keys));
  random.chance(0.2) ? commit.erase(key) : commit.put(key, random.bytes(random.skewed(0, 600)));
  send(client);
}

void Region::send(Client& client) {
  const uint64_t attempt = ++client.attempt;
  const auto try_another = [this, &client, attempt] {
    if (client.attempt != attempt) return;
    client.member = random.pick(all_members());
    send(client);
  };
  const Machine* machine = client.member != nullptr ? client.member : &members.front();
  Node* node = machine->node();
  scheduler.after(node != nullptr ? random.between(300ms, 3s) : Duration(10ms), try_another);
  if (node == nullptr) return;
  node->commit({client.commit}, [=, this, &client, token = client.token](std::vector<CommitResult> results) {
    // A page that cannot be read counts as damaged.
    const bool unreadable = machine->disk.halted();
    const uint64_t life = machine->life();
    scheduler.after({}, [=, this, &client, result = results.front()] {
      if (!result.error) {
        // However late it comes, and from whichever member.
        expect(acknowledged_.try_emplace(result.version, token).first->second == token &&
                   !conflicted_.contains(token),
               "two answers conflict, for version {} and {}", result.version, token);
        newest_made_ =
            std::max<uint64_t>(newest_made_, std::stoull(token.substr(token.find_first_of("123456789"))));
      } else if (result.error->code() == Code::kConflict) {
        conflicted_.insert(token);
      } else {
        const Code code = result.error->code();
        const auto met_its_rot = [&] {
          return machine->damaged && (machine->life() != life || machine->status().store.bad_page_reads > 0);
        };
        expect(code != Code::kUnknown && code != Code::kIdReused && code != Code::kInvalid &&
                   (code != Code::kCorrupt || unreadable || met_its_rot()),
               "{} was refused: {}", token, result.error->what());
        return scheduler.after(random.between(1ms, 40ms), try_another);
      }
      if (client.token == token) take(client, result);
    });
  });
}

void Region::take(Client& client, const CommitResult& result) {
  ++tally[result.error ? "conflicts" : "commits"];
  // A client whose answer was lost sends its commit again, perhaps to the next primary.
  if (random.chance(0.05)) {
    scheduler.after(random.between(0s, 2s), [this, &client, attempt = ++client.attempt] {
      if (client.attempt == attempt) send(client);
    });
    return;
  }
  if (!result.error && client.token.starts_with("token/c")) ++counter_;
  client.token.clear();
  ++client.attempt;
  scheduler.after(random.between({}, settings.commit_gap), [this, &client] { begin_commit(client); });
}

void Region::check_content(const Snapshot& snapshot) {
  std::set<std::string> made;
  uint64_t counted = 0;
  snapshot.scan({"token/", "token0"}, Direction::kForward, [&](Bytes key, Bytes /*value*/) {
    made.emplace(key);
    counted += key.starts_with("token/c") ? 1 : 0;
    return true;
  });
  for (const auto& [version, token] : acknowledged_)
    expect(made.contains(token), "{}, version {}, is lost", token, version);
  for (const std::string& token : conflicted_)
    expect(!made.contains(token), "{} was made after its conflict", token);
  expect(made.size() == acknowledged_.size(), "{} commits have {} versions", made.size(),
         acknowledged_.size());
  expect(snapshot.get(kCounter).value_or("0") == std::to_string(counted), "the counter is not {}", counted);
  Version taken = snapshot.version() - 1;
  const Lineage lineage = StoredHistory::of(snapshot.label()).value().lineage->up_to(snapshot.version());
  for (size_t next = 1; next < lineage.epochs().size(); ++next) {
    if (const Epoch& epoch = lineage.epochs()[next - 1]; epoch.id == Epoch::kSkipped)
      taken -= lineage.epochs()[next].first - epoch.after;
  }
  expect(taken >= made.size() && taken <= made.size() + empty_commits, "{} commits took {} versions",
         made.size(), taken);
}

}  // namespace tidemark::sim

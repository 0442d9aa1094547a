#include "sim/store/store_sim.h"

#include <spdlog/spdlog.h>

#include "sim/model/data_file.h"
#include "sim/model/sizes.h"
#include "sim/seeds.h"

namespace tidemark::sim {
namespace {

const Path kDirectory = "/db";

}  // namespace

StoreSim::StoreSim(uint64_t seed)
    : world_(seed),
      geometry_(draw_geometry(random_)),
      history_(random_.bits(), geometry_, random_.between(10, 400)) {
  create_store(world_, kDirectory, geometry_, {.version = 1});
  line_[1] = {0};
  // Stands in for the other threads, which go on while a checkpoint waits for the disk.
  disk().set_fault_hook([this](const DiskOperation& operation) {
    if (maintaining_ && operation.kind == DiskOperation::Kind::kSync && !operation.path.contains("/log") &&
        !operation.path.contains("/ids") && random_.chance(0.3)) {
      maintaining_ = false;
      ++tally_["commits inside a checkpoint step"];
      commit();
      if (random_.chance(0.5)) sync();
    }
    return full_ && overwrites_fail_ && random_.chance(0.3) ? DiskFault::kFull : DiskFault::kNone;
  });
  recover();
}

template <class Action>
bool StoreSim::attempt(const Action& action) {
  try {
    action();
    return true;
  } catch (const Error& error) {
    spdlog::debug("failed: {}", error.what());
    const bool explained = (error.code() == Code::kIo && faulty_) ||
                           (error.code() == Code::kNoSpace && full_) ||
                           (error.code() == Code::kCorrupt && (damaged_ || disk().halted()));
    expect(explained, "an error with no cause: {} {}", code_name(error.code()), error.what());
    ++tally_[fmt::format("errors: {}", code_name(error.code()))];
    return false;
  }
}

void StoreSim::run() {
  const size_t calm = random_.between(5, 80);
  const bool ages = random_.chance(0.3);
  for (size_t round = random_.between(3, 12); round > 0; --round) {
    // Leaves patches, and waste for the cleaner to be busy with when the fault comes.
    for (size_t left = ages ? random_.between(0, 30) : 0; left > 0; --left) {
      commit();
      checkpoint();
    }
    work(random_.between(0, calm));
    disturb();
  }
  sync();
  verify();
  tally_stored_forms(disk(), kDirectory, tally_);
  if (random_.chance(0.2)) compare_with_a_quiet_store();
  if (random_.chance(0.5)) damage_a_file();
}

void StoreSim::work(size_t steps) {
  for (; steps > 0 && !disk().halted(); --steps) {
    world_.clock.advance(std::chrono::milliseconds(random_.skewed(0, 500)));
    const uint64_t draw = random_.below(100);
    if (draw < 32) {
      commit();
    } else if (draw < 52) {
      sync();
    } else if (draw < 78) {
      maintain();
    } else if (draw < 92) {
      read();
    } else if (draw < 94) {
      resend();
    } else if (draw < 95) {
      relabel();
    } else if (draw < 96) {
      checkpoint();
    } else if (draw < 98) {
      attempt([&] { store_->damage().scrub(random_.between(1, 30)); });
    } else if (!faulty_ && !damaged_) {
      verify();
    }
  }
}

void StoreSim::commit() {
  if (!in_doubt_.empty()) return;
  std::vector<StateId> ids;
  std::vector<Commit> commits;
  StateId parent = line_.rbegin()->second.state;
  for (size_t left = random_.skewed(1, 8); left > 0; --left) {
    // With damage, any one commit of a batch can fail.
    ids.push_back(random_.chance(0.02) ? history_.draw_load(parent, damaged_, 0.5)
                                       : history_.draw_commit(parent, damaged_));
    commits.push_back(ids_.first_send(ids.back(), history_[ids.back()].commit, line_.rbegin()->first));
    if (!history_[ids.back()].conflicts) parent = ids.back();
  }
  spdlog::debug("commit {} to {}", ids.front(), ids.back());
  std::vector<CommitResult> results;
  if (!attempt([&] { results = store_->commit(commits); }) && faulty_) in_doubt_ = ids;
  for (size_t i = 0; i < results.size(); ++i) accept(ids[i], results[i]);
}

void StoreSim::accept(StateId id, const CommitResult& result) {
  const History::Entry& entry = history_[id];
  const auto& [version, tip] = *line_.rbegin();
  const bool must_conflict = entry.conflicts || entry.parent != tip.state;
  if (result.error) {
    if (result.error->code() != Code::kConflict || !must_conflict)
      attempt([&] { throw Error(*result.error); });
    if (result.error->code() == Code::kConflict) ids_.answered(id, std::nullopt);
    return;
  }
  expect(!must_conflict, "commit {} got past a condition that fails", id);
  expect(result.version == version + 1, "commit {} got version {} after {}", id, result.version, version);
  expect(result.erased == entry.erased, "commit {} erased {}, not {}", id, result.erased, entry.erased);
  line_[result.version] = {id};
  ids_.answered(id, result.version);
  ++tally_["commits"];
}

void StoreSim::resend() {
  if (in_doubt_.empty()) attempt([&] { ids_.resend(*store_, tally_); });
}

void StoreSim::relabel() {
  if (faulty_) return;
  const Version version = line_.rbegin()->first + random_.between(1, 3);
  if (attempt([&] { store_->relabel({.version = version}); }))
    line_.emplace(version, Step{line_.rbegin()->second.state});
}

void StoreSim::sync() {
  SnapshotPtr shown;
  if (!attempt([&] { shown = store_->sync(); })) return;
  spdlog::debug("synced {}", shown->version());
  expect(shown->version() == line_.rbegin()->first, "sync gave version {}, not the tip", shown->version());
  durable_ = shown->version();
  ids_.synced();
  check(*shown, false);
}

void StoreSim::checkpoint() {
  spdlog::debug("checkpoint");
  attempt([&] { store_->checkpoint(); });
}

void StoreSim::maintain() {
  for (size_t left = random_.skewed(1, 20); left > 0; --left) {
    maintaining_ = true;
    const bool more = store_->upkeep().maintain();
    maintaining_ = false;
    if (!more) break;
  }
}

void StoreSim::read() {
  const SnapshotPtr current = store_->current();
  expect(current->version() == durable_, "P1: version {} is current, and {} is durable", current->version(),
         durable_);
  if (held_.size() < 4 && random_.chance(0.4)) held_.push_back(current);
  if (held_.empty()) return check(*current, true);
  std::swap(random_.pick(held_), held_.back());
  check(*held_.back(), true);
  if (random_.chance(0.3)) held_.pop_back();
}

void StoreSim::check(const Snapshot& snapshot, bool whole) {
  Step& step = line_.at(snapshot.version());
  // Hashing is lazy, so both orders of it and a checkpoint need trying.
  if (step.root || random_.chance(0.5)) {
    expect(!step.root || step.root == snapshot.root_hash(), "version {} has two root hashes",
           snapshot.version());
    step.root = snapshot.root_hash();
  }
  attempt(
      [&] { whole ? history_.check_all(snapshot, step.state) : history_.check_some(snapshot, step.state); });
}

void StoreSim::verify() {
  const VerifyReport report = store_->verify();
  expect(report.problems.empty(), "verify: {}", fmt::join(report.problems, "; "));
}

void StoreSim::plan_fault(uint64_t changes_before, DiskFault fault) {
  faulty_ = true;
  disk().fault_after(changes_before, fault);
}

void StoreSim::disturb() {
  const uint64_t draw = random_.below(10);
  if (draw < 2) {
    spdlog::debug("the disk fills");
    full_ = true;
    overwrites_fail_ = random_.chance(0.3);
    disk().set_capacity(disk().bytes_in_use() + random_.skewed(0, 40 * geometry_.page_size));
    work(random_.between(5, 40));
    if (random_.chance(0.3)) reopen(random_.chance(0.5));
    disk().set_capacity(UINT64_MAX);
    full_ = false;
    spdlog::debug("the disk has room");
    commit();
    return checkpoint();
  }
  if (draw < 8) {
    plan_fault(random_.skewed(0, 60), draw < 4 ? DiskFault::kError : DiskFault::kHalt);
    work(30);
  }
  reopen(random_.chance(0.6));
}

void StoreSim::reopen(bool power_loss) {
  stop(power_loss);
  while (random_.chance(0.3)) {
    plan_fault(random_.below(12), random_.chance(0.7) ? DiskFault::kHalt : DiskFault::kError);
    tally_["faults during recovery"] += recover() ? 0 : 1;
    stop(random_.chance(0.5));
  }
  if (!recover()) {
    disk().set_capacity(UINT64_MAX);
    full_ = false;
    recover();
  }
  verify();
}

void StoreSim::stop(bool power_loss) {
  spdlog::debug(power_loss ? "power loss" : "kill");
  ++tally_[power_loss ? "power losses" : "kills"];
  if (store_) tally_["checkpoints"] += store_->stats().checkpoints;
  if (store_) tally_["pages moved"] += store_->stats().pages_moved;
  held_.clear();
  store_.reset();
  power_loss ? disk().crash() : disk().restart();
  faulty_ = false;
}

bool StoreSim::recover() {
  StoreOptions options = draw_store_options(random_, geometry_);
  options.commit_id_window = ids_.window();
  if (!attempt([&] { store_.emplace(world_, kDirectory, options); })) return false;
  const SnapshotPtr found = store_->current();
  spdlog::debug("recovered {}", found->version());
  expect(found->version() >= durable_, "P1: version {} was shown, and recovery gave {}", durable_,
         found->version());
  for (const StateId id : std::exchange(in_doubt_, {})) {
    if (history_[id].conflicts) continue;
    line_.emplace(line_.rbegin()->first + 1, Step{id});
    ids_.answered(id, line_.rbegin()->first);
  }
  expect(line_.contains(found->version()), "recovery gave version {}, which was never made",
         found->version());
  durable_ = found->version();
  line_.erase(line_.upper_bound(durable_), line_.end());
  ids_.recovered(durable_);
  check(*found, true);
  return true;
}

// Grouping, timing, cache size, checkpoints and crashes must change no hashed byte.
void StoreSim::compare_with_a_quiet_store() {
  SimEnvironment quiet;
  create_store(quiet, kDirectory, geometry_, {.version = 1});
  Store store(quiet, kDirectory, {.commit_id_window = ids_.window()});
  StateId state = 0;
  for (const auto& [version, step] : line_) {
    if (std::exchange(state, step.state) == step.state) {
      store.relabel({.version = version});
    } else {
      Commit commit = history_[state].commit;
      commit.set_since(version - 1);
      store.commit({&commit, 1});
    }
  }
  expect(store.sync()->root_hash() == store_->current()->root_hash(), "the same commits gave another tree");
}

// Damage may cost errors, but never a wrong answer.
void StoreSim::damage_a_file() {
  ++tally_["damaged stores"];
  damaged_ = true;
  if (random_.chance(0.3)) {
    disk().set_fault_hook([this](const DiskOperation& operation) {
      if (!operation.path.ends_with("/data") || !random_.chance(0.1)) return DiskFault::kNone;
      return random_.chance(0.5) ? DiskFault::kLostWrite : DiskFault::kMisdirectedWrite;
    });
    work(40);
  }
  // Rot in the log's last records cannot be told from a torn write, so there must be none to lose.
  try {
    sync();
    store_->checkpoint();
  } catch (const Error&) {
    return;
  }
  stop(true);
  const Path file = random_.chance(0.5) ? kDirectory / "data" : Path(random_.pick(disk().files(kDirectory)));
  const uint64_t size = disk().open(file, Open::kRead)->size();
  spdlog::debug("rot in {}", file.string());
  for (size_t left = random_.between(1, 4); left > 0; --left) {
    disk().rot(file, file.filename() == "data" ? draw_stored_byte(disk(), kDirectory, random_)
                                               : random_.below(size + 1));
  }
  if (recover()) work(40);
}

Tally run_store_seed(uint64_t seed) {
  StoreSim sim(seed);
  sim.run();
  return sim.tally();
}

}  // namespace tidemark::sim

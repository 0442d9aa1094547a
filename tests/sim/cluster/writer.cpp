#include "sim/cluster/writer.h"

#include "sim/cluster/cluster.h"

namespace tidemark::sim {

void Writer::resume() {
  active_ = true;
  if (!ticking_) tick();
}

bool Writer::idle() const { return calls_in_flight_ == 0 || connection_.second != connection_.first->life(); }

void Writer::load(double share) {
  const bool was_active = active_;
  plan_load(share);
  resume();
  cluster_.run_until([&] { return planned_load_ == 0; });
  active_ = was_active;
  const StateId newest = cluster_.history.size() - 1;
  const auto acknowledged = [&] { return acknowledged_ >= newest; };
  const bool done = cluster_.run_until(acknowledged);
  expect(done, "a load was not acknowledged:{}", cluster_.describe());
}

void Writer::purge(double share) {
  draw_planned_ = &History::draw_purge;
  load(share);
}

void Writer::tick() {
  ticking_ = active_;
  if (!active_) return;
  SeededRandom& random = cluster_.random;
  cluster_.scheduler.after(random.between({}, cluster_.settings.commit_gap), [this] { tick(); });
  if (!find_tip() || calls_in_flight_ >= 6) return;
  if (planned_load_ > 0) {
    const auto draw = std::exchange(draw_planned_, &History::draw_load);
    tip_ =
        (cluster_.history.*draw)(*tip_, cluster_.settings.guarded_commits, std::exchange(planned_load_, 0));
    return send({*tip_}, false);
  }
  if (!resendable_.empty() && random.chance(0.03)) return send({random.pick(resendable_)}, true);
  for (size_t calls = random.skewed(1, 3); calls > 0; --calls) {
    std::vector<StateId> ids(random.skewed(1, 5));
    for (StateId& id : ids) {
      id = cluster_.history.draw_commit(*tip_, cluster_.settings.guarded_commits);
      if (!cluster_.history[id].conflicts) tip_ = id;
    }
    send(std::move(ids), false);
  }
}

bool Writer::find_tip() {
  Machine& primary = cluster_.primary();
  if (const std::pair<const Machine*, uint64_t> now{&primary, primary.life()};
      std::exchange(connection_, now) != now) {
    tip_.reset();
    calls_in_flight_ = 0;
    in_doubt_.clear();
    std::erase_if(resendable_, [&](StateId id) { return !cluster_.auditor.keeps(id); });
  }
  if (tip_ || calls_in_flight_ > 0) return tip_.has_value();
  const SnapshotPtr view = cluster_.view(primary);
  if (!view || !cluster_.excusing(primary, [&] { tip_ = cluster_.history.identify(*view); })) return false;
  cluster_.auditor.found(view->version(), *tip_);
  // What survived without a reply is just what a client would send again.
  if (since_.contains(*tip_)) resendable_.push_back(*tip_);
  seen_ = view->version();
  return true;
}

void Writer::send(std::vector<StateId> ids, bool again) {
  std::vector<Commit> commits;
  for (const StateId id : ids) {
    Commit& commit = commits.emplace_back(cluster_.history[id].commit);
    // With an id it may be refused, and only guards would stop the commits that were drawn on top of it.
    const bool may_have_id = cluster_.settings.guarded_commits || !cluster_.auditor.may_lack_ids();
    if (!again && commit.id() && may_have_id) since_[id] = seen_;
    if (since_.contains(id)) {
      commit.set_since(since_[id]);
    } else {
      const Commit drawn = std::exchange(commit, {});
      for (ByteReader reader(drawn.encoded()); !reader.done();) commit.add(read_operation(reader));
    }
  }
  ++calls_in_flight_;
  Machine& primary = cluster_.primary();
  CommitCall call = CommitCall::whole(
      std::move(commits), [=, this, &primary, life = primary.life()](std::vector<CommitResult> results) {
        if (primary.life() != life || primary.disk.halted()) return;
        // Checked outside the node's own call stack. By then a crash may have ended its disk's faults.
        const bool failing = primary.failing;
        cluster_.scheduler.after({}, [=, this, results = std::move(results)] {
          --calls_in_flight_;
          expect(results.size() == ids.size(), "{} commits got {} results", ids.size(), results.size());
          for (size_t i = 0; i < ids.size(); ++i) take(ids[i], results[i], again, failing);
        });
      });
  call.may_wait = ids.size() == 1;
  primary.node()->submit(std::move(call));
}

// Whether a commit in doubt, which this one did not build on, has taken effect after all.
bool Writer::overtaken(StateId id) {
  History& history = cluster_.history;
  std::optional<StateId> shown;  // unknown if the primary has stopped since it replied
  if (const SnapshotPtr view = cluster_.view(cluster_.primary()))
    cluster_.excusing(cluster_.primary(), [&] { shown = history.identify(*view); });
  return std::ranges::any_of(in_doubt_, [&](StateId doubtful) {
    return !history.leads_to(doubtful, id) && (!shown || history.leads_to(doubtful, *shown));
  });
}

void Writer::excuse(const Error& error, bool disk_was_failing) {
  if (error.code() == Code::kIo && disk_was_failing) return cluster_.note("errors: ERR", error.what());
  cluster_.excusing(cluster_.primary(), [&] { throw Error(error); });
}

void Writer::take_resent(StateId id, const Error& error, bool disk_was_failing) {
  if (error.code() == Code::kUnknown) {
    expect(cluster_.auditor.may_lack_ids(), "the id of commit {} was forgotten: {}", id, error.what());
    ++cluster_.tally["resends of unknown outcome"];
  } else if (error.code() == Code::kConflict) {
    expect(conflicted_.contains(id), "a resent commit was run again");
    ++cluster_.tally["conflicts resent"];
  } else if (error.code() != Code::kFenced) {
    excuse(error, disk_was_failing);
  }
}

void Writer::take(StateId id, const CommitResult& result, bool again, bool disk_was_failing) {
  const History::Entry& entry = cluster_.history[id];
  if (!result.error) {
    expect(!conflicted_.contains(id), "commit {} met a conflict, and a copy of it succeeded", id);
    cluster_.auditor.acknowledged(result.version, id);
    ++cluster_.tally[again ? "commits resent" : "commits"];
    if (again) return;
    expect(result.erased == entry.erased, "commit {} erased {}, not {}", id, result.erased, entry.erased);
    acknowledged_ = std::max(acknowledged_, id);
    if (since_.contains(id)) resendable_.push_back(id);
    return;
  }
  if (again) return take_resent(id, *result.error, disk_was_failing);
  const Code code = result.error->code();
  if (code == Code::kConflict) {
    if (since_.contains(id) && conflicted_.insert(id).second) resendable_.push_back(id);
    if (!entry.conflicts && tip_ && !overtaken(id)) {
      // Calls end in any order. So its parent's refusal may be yet to come, and that must never show.
      expect(calls_in_flight_ > 0 && entry.parent > acknowledged_,
             "commit {} met a conflict, though its conditions hold", id);
      cluster_.auditor.refused(entry.parent);
    }
  } else if (code == Code::kUnknown) {
    expect(cluster_.auditor.may_lack_ids(), "commit {} is new, and got: {}", id, result.error->what());
    seen_ = cluster_.version(cluster_.primary());
  } else if (code != Code::kFenced) {
    excuse(*result.error, disk_was_failing);
  }
  if (code == Code::kIo) in_doubt_.push_back(id);
  if (code == Code::kConflict || code == Code::kNoSpace || code == Code::kCorrupt)
    cluster_.auditor.refused(id);
  if (!entry.conflicts) tip_.reset();
}

}  // namespace tidemark::sim

// A CommitPipeline reads the pages that commits need before its writer comes to them.
#include <algorithm>

#include "replica/primary/commit_pipeline.h"

namespace tidemark {
namespace {

constexpr size_t kMostProbes = 128;  // for one entry
// Looking at siblings costs 4% of the commits if all is in memory, so it ends this many entries after a cold
// one.
constexpr int kEntriesAfterCold = 1000;

}  // namespace

std::vector<Operation> CommitPipeline::operations_of(const Entry& entry) const {
  const size_t total = entry.operations;
  // Either more share leaves, and a spread of them finds most, or their leaves do not fit in the cache.
  const size_t wanted = std::min(total, most_loads_);
  std::vector<Operation> operations;
  operations.reserve(wanted);
  size_t owed = 0;
  for (const Commit& commit : entry.commits) {
    for (ByteReader reader(commit.encoded()); !reader.done();) {
      const Operation operation = read_operation(reader);
      owed += wanted;
      if (owed < total) continue;
      owed -= total;
      operations.push_back(operation);
    }
  }
  return operations;
}

void CommitPipeline::drop_warm(std::vector<Operation>& operations) {
  const SnapshotPtr current = store_.current();
  const bool siblings = sibling_looks_left_ > 0;
  if (siblings) --sibling_looks_left_;
  const auto is_warm = [&](const Operation& operation, Access access) {
    const bool warm = siblings ? current->warm(operation, access) : current->warm(operation.key, access);
    if (!warm) sibling_looks_left_ = kEntriesAfterCold;
    return warm;
  };
  if (operations.size() <= kMostProbes) {
    std::erase_if(operations, [&](const Operation& each) { return is_warm(each, Access::kKeepIfPrompt); });
    return;
  }
  // A sample decides for all: a sorted load finds its few leaves in memory, and an unsorted one does not.
  for (size_t probe = 0; probe < kMostProbes; ++probe) {
    if (!is_warm(operations[probe * operations.size() / kMostProbes], Access::kCachedOnly)) return;
  }
  operations = std::vector<Operation>();
}

// Pages that were read much earlier would have left the cache by the time that they are needed.
CommitPipeline::Entries CommitPipeline::take_loadable() {
  Entries loadable;
  for (; !unloaded_.empty() && loaded_ahead_ < batch_edits_; unloaded_.pop_front()) {
    loaded_ahead_ += unloaded_.front()->most_cold;
    loadable.push_back(std::move(unloaded_.front()));
  }
  return loadable;
}

void CommitPipeline::load(const Entries& entries) {
  for (const auto& entry : entries) {
    if (entry->probed) {
      load_cold(entry);
    } else {
      loaders_->post([this, entry] { probe(entry); });
    }
  }
}

void CommitPipeline::probe(const std::shared_ptr<Entry>& entry) {
  if (entry->cold.empty()) entry->cold = operations_of(*entry);
  drop_warm(entry->cold);
  Lock lock(mutex_);
  entry->loads_left = loads_for(*entry);
  // What is warm takes no room in the cache, so the loaders may go further ahead.
  loaded_ahead_ -= std::exchange(entry->most_cold, entry->cold.size()) - entry->cold.size();
  const Entries loadable = take_loadable();
  summon(lock);
  load_cold(entry);
  load(loadable);
}

void CommitPipeline::load_cold(const std::shared_ptr<Entry>& entry) {
  const size_t count = entry->cold.size();
  const size_t parts = loads_for(*entry);
  for (size_t part = 0; part < parts; ++part) {
    loaders_->post([this, entry, first = count * part / parts, end = count * (part + 1) / parts] {
      const SnapshotPtr current = store_.current();
      for (size_t i = first; i < end; ++i) current->warm(entry->cold[i], Access::kKeep);
      Lock lock(mutex_);
      --entry->loads_left;
      summon(lock);
    });
  }
}

}  // namespace tidemark

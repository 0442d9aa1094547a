#include "cli/followers/month_counts.h"

#include <spdlog/spdlog.h>

#include "io/environment.h"

namespace tidemark::cli {
namespace {

constexpr Envelope kEnvelope{"TIDESPNT"};
// The name of one of a follower's files, so that no other follower's directory has it.
constexpr std::string_view kForgotten = "traffic";

}  // namespace

MonthCounts::MonthCounts(Path file) : file_(std::move(file)) {
  try {
    const std::string content = read_wrapped(system_environment().disk, file_, kEnvelope).value_or("");
    for (ByteReader reader(content); !reader.done();) {
      const Path directory = reader.sized();
      counts_[directory] = reader.fixed<Count>();
    }
  } catch (const Error& error) {
    spdlog::warn("followers that were removed this month no longer count against the budget: {}",
                 error.what());
  }
}

void MonthCounts::note(const Path& directory, uint64_t month, uint64_t bytes, bool restarted) {
  // Its directory was emptied or put back from a copy. What it has forgotten counts as a removed follower's.
  // A month that goes back within a run is only a date that was put right.
  const Count last = counts_[directory];
  if ((bytes < last.bytes && month <= last.month) || (restarted && month < last.month)) {
    Count& forgotten = counts_[directory / kForgotten];
    if (forgotten.month != last.month) forgotten = {last.month};
    forgotten.bytes += last.bytes - (month == last.month ? bytes : 0);
  }
  const Count count = counts_[directory] = {month, bytes};
  Count& first = first_noted_.try_emplace(directory, count).first->second;
  if (first.month != month || first.bytes > bytes) first = count;
}

void MonthCounts::keep_for(const std::set<Path>& directories) {
  std::optional<uint64_t> earliest;
  for (const auto& [directory, count] : counts_) {
    if (directories.contains(directory)) earliest = std::min(earliest.value_or(count.month), count.month);
  }
  std::erase_if(counts_, [&](const auto& each) { return each.second.month < earliest; });
}

uint64_t MonthCounts::of(const Path& directory) const {
  const auto found = counts_.find(directory);
  return found == counts_.end() ? 0 : found->second.bytes;
}

uint64_t MonthCounts::charged(const Path& directory) const {
  const auto found = counts_.find(directory);
  if (found == counts_.end()) return 0;
  if (found->second.month >= month_) return found->second.bytes;
  const auto first = first_noted_.find(directory);
  return first == first_noted_.end() ? 0 : found->second.bytes - first->second.bytes;
}

uint64_t MonthCounts::total() const {
  uint64_t total = 0;
  for (const auto& [directory, count] : counts_) total += charged(directory);
  return total;
}

void MonthCounts::save() const try {
  if (counts_.empty()) return;
  std::string content;
  for (const auto& [directory, count] : counts_) {
    put_sized(content, directory.native());
    put_fixed(content, count);
  }
  std::error_code shown_by_the_write;
  std::filesystem::create_directories(file_.parent_path(), shown_by_the_write);
  replace_file(system_environment().disk, file_, kEnvelope.wrap(content));
} catch (const Error& error) {
  spdlog::warn("cannot save this month's bytes: {}", error.what());
}

}  // namespace tidemark::cli

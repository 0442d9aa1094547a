// The files of `tidemark followers`: its settings, and each region's bytes this month.
#include "cli/config_file.h"
#include "cli/followers/month_counts.h"
#include "fuzz/targets/memory_file.h"
#include "fuzz/targets/target.h"
#include "io/environment.h"
#include "support/temp_directory.h"

namespace tidemark::fuzz {
namespace {

Samples settings() {
  return {
      "cache_mb = 0x12c # é\r\npace = \"10s\"\n\n[[follower]]\ndir = '/srv/é'\n"
      "primary = [\"é:1\", 1.10, true]\n[[follower]]\nname = 2027-01-08\n"};
}

void read_settings(Bytes input) { cli::read_config_tables(MemoryFile(input).path(), "follower"); }

Samples counts() {
  const TempDirectory directory;
  cli::MonthCounts(directory / "counts").note("/srv/north", 684, 1000);
  cli::MonthCounts(directory / "counts").note("/srv/south", 683, 20);
  return {read_file(system_environment().disk, directory / "counts")};
}

void read_counts(Bytes input) {
  const TempDirectory directory;
  system_environment().disk.open(directory / "counts", Open::kCreate)->write(0, input);
  cli::MonthCounts counts(directory / "counts");
  const uint64_t north = counts.of("/srv/north");
  counts.keep_for({"/srv/north"});
  TIDEMARK_CHECK(counts.of("/srv/north") == north);
}

}  // namespace

Targets region_targets() {
  return {{"settings", {settings, read_settings}}, {"month_counts", {counts, read_counts}}};
}

}  // namespace tidemark::fuzz

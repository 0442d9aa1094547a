// An archive's files, their names and notes, and how a user names one of its points.
#include "archive/when.h"
#include "archive/writer.h"
#include "fuzz/targets/specimen.h"
#include "replica/offline/offline.h"
#include "support/sim_environment.h"

namespace tidemark::fuzz {
namespace {

// The input takes the place of that file. The last whole point is restored, and the writer plans the next.
Target archived(size_t index) {
  const auto lay_out = [=](SimDisk& disk) {
    disk.copy_tree(Specimen::get().archive, "/", "/");
    disk.remove(kArchiveDirectory / archive::kLockFile);
    return disk.files().at(index);
  };
  const auto sample = [=] {
    SimDisk disk;
    return Samples{read_file(disk, lay_out(disk))};
  };
  const auto parse = [=](Bytes input) {
    SimEnvironment world;
    replace_file(world.disk, lay_out(world.disk), input);
    archive::Writer writer(world, kArchiveDirectory, std::chrono::milliseconds(1));
    for (const auto& [id, point] : writer.points())
      archive::check_file(world.disk, kArchiveDirectory, point, [](uint64_t /*read*/) {});
    writer.drop_expired();
    writer.plan();
    const archive::ArchivePoint* whole = archive::last_whole(writer.points());
    if (whole == nullptr) fail(Code::kCorrupt, "no point is whole");
    const ReplicaOptions options{sim::kDataDirectory, sim::kStateDirectory, {.cache_bytes = 1 << 20}};
    restore_directory(world, options,
                      archive::source_of(world.disk, kArchiveDirectory, writer.points(), whole->id));
    TIDEMARK_CHECK(verify_directory(world, options).problems.empty());
  };
  return {sample, parse};
}

}  // namespace

Targets archive_targets() {
  const auto parse_name = [](Bytes input) {
    if (!archive::FileName::parse(input)) fail(Code::kInvalid, "not an archive's file");
  };
  const auto parse_when = [](Bytes input) {
    archive::time_text(archive::When::parse(std::string(input), 1'800'000'000'000).value);
  };
  return {
      {"archive_base", archived(0)},
      {"archive_delta", archived(2)},
      {"archive_name", {[] { return Samples{archive::FileName{20'000, 7, true}.text()}; }, parse_name}},
      {"archive_note",
       {[] { return Samples{archive::Note{{1, 2, true}, {3, 4}, 5, 1, 6}.encode()}; },
        archive::Note::decode}},
      {"when", {[] { return Samples{"812", "1h20.5m", "2027-01-08T14:30:00.25+01:00"}; }, parse_when}},
  };
}

}  // namespace tidemark::fuzz

// What a group's members read: each other's messages, their own files, and the record in etcd.
#include <spdlog/spdlog.h>

#include "fuzz/targets/target.h"
#include "group/codec.h"
#include "group/messages.h"
#include "group/parcel.h"
#include "sim/group/region.h"
#include "support/sim_environment.h"
#include "transfer/pack/streams.h"

namespace tidemark::fuzz {
namespace {

using namespace std::chrono_literals;
using group::GroupMessage;

// What a short run of a group leaves behind.
struct GroupSpecimen {
  GroupSpecimen() {
    spdlog::set_level(spdlog::level::off);
    settings.followers = 0;
    settings.store.log_segment_bytes = 16 << 10;
    sim::Region region(1, settings);
    region.network.set_tamper([&](const auto& /*from*/, const auto& /*to*/, const Message& piece) {
      keep(*piece);
      return std::vector{piece};
    });
    TIDEMARK_CHECK(region.run_until([&] { return region.whole(); }));
    region.restart(*region.primary(), sim::Stop::kKill, 2s);
    TIDEMARK_CHECK(region.run_until([&] { return region.whole(); }));
    region.resume_clients();
    region.run_for(100ms);
    standby.copy_tree(region.standbys().front()->disk, "/", "/");
    record = region.coordinator.value().bytes;
    region.network.set_tamper({});
  }

  void keep(Bytes piece) {
    try {
      const auto message = group::decoded<GroupMessage>(piece);
      const auto* append = std::get_if<group::Append>(&message.content);
      const bool heartbeat = append != nullptr && append->entries.empty();
      if (!heartbeat && ++seen[message.content.index()] <= 8) messages.emplace_back(piece);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): a greeting, or a frame of the fleet
    }
  }

  sim::RegionSettings settings;
  std::map<size_t, int> seen;
  Samples messages;  // a few of each kind
  SimDisk standby;   // killed with entries that it had not applied
  std::string record;
};

const GroupSpecimen& specimen() {
  static const GroupSpecimen specimen;
  return specimen;
}

void parse_message(Bytes input) {
  const std::string again = group::encoded(group::decoded<GroupMessage>(input));
  TIDEMARK_CHECK(group::encoded(group::decoded<GroupMessage>(again)) == again);
}

Samples parcels() {
  Samples parcels;
  for (const std::string& sent : specimen().messages) {
    const auto message = group::decoded<GroupMessage>(sent);
    if (const auto* append = std::get_if<group::Append>(&message.content)) {
      PackedWriter writer;
      writer.put_sized_text(group::encoded(append->entries) + group::encoded(append->chains));
      writer.finish(parcels.emplace_back(), 3);
    }
  }
  return parcels;
}

void take_parcel(Bytes input) {
  if (group::ArrivingParcel().take({{0, 1}, std::string(input), true}).empty())
    fail(Code::kCorrupt, "it has no entries");
}

// The standby alone, for long enough to miss its primary and to read the record.
void run_member(Bytes record, const std::function<void(SimDisk&)>& change) {
  SimEnvironment world;
  SimNetwork network(world.scheduler, 1);
  sim::SimCoordinator coordinator(world.scheduler, 1);
  coordinator.swap(0, std::string(record), [](const auto&) {});
  sim::Machine machine("member", specimen().settings, world.scheduler, network, 1, [](sim::Machine&) {});
  machine.is_primary = true;
  machine.coordinator = &coordinator;
  machine.options.fleet_listen = machine.options.advertise = machine.address();
  machine.disk.copy_tree(specimen().standby, "/", "/");
  machine.disk.set_largest_file(16 << 20);
  change(machine.disk);
  machine.start();
  world.scheduler.run_for(3s);
  std::ignore = machine.node()->status(true);
}

// The last of the standby's files that matches.
Target member_file(const std::function<bool(const Path&)>& matches) {
  const auto path = [=] {
    const std::vector<Path> files = specimen().standby.files();
    const auto found = std::find_if(files.rbegin(), files.rend(), matches);
    TIDEMARK_CHECK(found != files.rend());
    return *found;
  };
  const auto sample = [=] {
    SimDisk copy;
    copy.copy_tree(specimen().standby, "/", "/");
    return Samples{read_file(copy, path())};
  };
  return {sample, [=](Bytes input) {
            run_member(specimen().record, [&](SimDisk& disk) { replace_file(disk, path(), input); });
          }};
}

}  // namespace

Targets group_targets() {
  return {
      {"group_message", {[] { return specimen().messages; }, parse_message}},
      {"parcel", {parcels, take_parcel}},
      {"group_record",
       {[] { return Samples{specimen().record}; }, [](Bytes input) { run_member(input, [](SimDisk&) {}); }}},
      {"member", member_file([](const Path& file) { return file.filename() == "member"; })},
      {"entries", member_file([](const Path& file) { return file.stem() == "entries"; })},
      {"member_mark", member_file([](const Path& file) { return file.extension() == ".member"; })},
      {"live_mark", member_file([](const Path& file) { return file.extension() == ".member-0"; })},
  };
}

}  // namespace tidemark::fuzz

#include "cli/followers/plan.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "cli/shell/files.h"
#include "io/address.h"

namespace tidemark::cli {
namespace {

bool is_shared(const Setting& setting) {
  return setting.name == "cache-mb" || setting.name == "max-rate" || setting.name == "monthly-budget";
}

bool gives(const std::vector<Setting>& settings, std::string_view name) {
  return std::ranges::find(settings, name, &Setting::name) != settings.end();
}

Share share_of(const FollowerCommand& follower, const std::vector<Setting>& settings) {
  return {follower.node, gives(settings, "cache-mb") ? follower.node.store.cache_bytes : 0};
}

// The follower would refuse it too, but only once a reload had stopped the one that runs.
void check_address(const Setting& setting, const Path& file) try {
  constexpr std::array<std::string_view, 7> kAddresses{"listen",  "http",   "fleet-listen", "advertise",
                                                       "primary", "source", "proxy"};
  if (std::ranges::count(kAddresses, setting.name) == 0) return;
  for (const SettingValue& value : setting.values) {
    for (const auto address : std::views::split(value.text, ',')) {
      if (!address.empty()) Address::parse(std::string_view(address));
    }
  }
} catch (const Error& error) {
  fail(Code::kInvalid, "{}, line {}: {}", file.string(), setting.line, error.what());
}

// What followers are given for themselves comes out of what is shared, and must leave the others something.
void check_room(const FollowersPlan& plan, const Path& file, std::string_view name, uint64_t least,
                uint64_t (*part_of)(const Share&)) {
  uint64_t needed = 0;
  for (const auto& [directory, follower] : plan.followers) needed += std::max(part_of(follower.own), least);
  if (part_of(plan.shared) != 0 && needed > part_of(plan.shared))
    fail(Code::kInvalid, "{}: the followers need more than the {} at the top of the file", file.string(),
         name);
}

}  // namespace

FollowersPlan read_followers_plan(const FollowersCommand& command) {
  const Path& file = command.config;
  auto [top, tables] = read_config_tables(file, "follower");
  const FollowerCommand common = command.follower_of(top);
  FollowersPlan plan{share_of(common, top), state_directory_or_default(common.serving.local.state_directory)};
  std::erase_if(top, is_shared);

  std::map<std::string, unsigned> taken;  // directories and addresses, with the line of their follower
  for (auto& [settings, line] : tables) {
    for (const Setting& setting : top) {
      if (!gives(settings, setting.name)) settings.push_back(setting);
    }
    const FollowerCommand follower = command.follower_of(settings);
    for (const char* name : {"dir", "primary", "token-file"}) {
      if (!gives(settings, name))
        fail(Code::kInvalid, "{}, line {}: this follower has no {}", file.string(), line, name);
    }
    const Path directory = system_environment().disk.canonical(follower.serving.local.directory);
    for (const auto& [name, place] : {std::pair{"dir", directory.string()},
                                      {"listen", follower.serving.server.listen},
                                      {"http", follower.serving.server.http},
                                      {"fleet-listen", follower.node.fleet_listen}}) {
      if (place.empty() || place.ends_with(":0")) continue;
      if (const auto [other, is_new] = taken.emplace(place, line); !is_new) {
        fail(Code::kInvalid, "{}, line {}: {} is taken by the follower of line {}; give each its own {}",
             file.string(), line, place, other->second, name);
      }
    }

    PlannedFollower& planned = plan.followers[directory] = {.own = share_of(follower, settings)};
    std::ranges::sort(settings, {}, &Setting::name);
    for (const Setting& setting : settings) {
      check_address(setting, file);
      if (is_shared(setting) || setting.name == "pace" || setting.name == "dir") continue;
      for (const SettingValue& value : setting.values) {
        if (!value.text.empty()) planned.options.push_back(fmt::format("--{}={}", setting.name, value.text));
      }
    }
  }

  check_room(plan, file, "cache-mb", 1 << 20, [](const Share& share) { return share.cache_bytes; });
  check_room(plan, file, "max-rate", 1, [](const Share& share) { return share.link.max_bytes_per_second; });
  check_room(plan, file, "monthly-budget", 1, [](const Share& share) { return share.link.monthly_bytes; });
  return plan;
}

}  // namespace tidemark::cli

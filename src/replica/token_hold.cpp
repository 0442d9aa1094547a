#include "replica/token_hold.h"

#include <fmt/format.h>

#include <ranges>

namespace tidemark {
namespace {

constexpr std::string_view kStart = ".unconfirmed.";
constexpr std::string_view kEnd = ".confirmed.";

}  // namespace

std::string start_of_hold(Version jump) { return fmt::format("{}{:016}", kStart, jump); }
std::string end_of_hold(Version jump) { return fmt::format("{}{:016}", kEnd, jump); }

bool holds_tokens(const Revocations& list, Version jump) {
  return list.names().contains(start_of_hold(jump)) && !list.names().contains(end_of_hold(jump));
}

bool last_hold_stands(const Revocations& list) {
  for (const std::string& name : list.names() | std::views::reverse) {
    if (name.starts_with(kStart))
      return !list.names().contains(std::string(kEnd) + name.substr(kStart.size()));
  }
  return false;
}

}  // namespace tidemark

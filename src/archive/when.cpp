#include "archive/when.h"

#include <fmt/chrono.h>

#include <cmath>
#include <regex>

namespace tidemark::archive {
namespace {

constexpr size_t kLongestWhen = 64;

std::optional<double> milliseconds_ago(const std::string& text) {
  static const std::regex part(R"((\d+(?:\.\d+)?)(ms|min|s|m|h|d))");
  static const std::map<std::string, double> units{{"ms", 1},     {"s", 1e3},    {"m", 60e3},
                                                   {"min", 60e3}, {"h", 3600e3}, {"d", 86400e3}};
  std::optional<double> total;
  std::smatch match;
  for (auto next = text.begin(); next != text.end(); next = match[0].second) {
    if (!std::regex_search(next, text.end(), match, part, std::regex_constants::match_continuous))
      return std::nullopt;
    total = total.value_or(0) + std::stod(match[1]) * units.at(match[2]);
  }
  return total;
}

std::optional<int64_t> unix_milliseconds(const std::string& text) {
  using namespace std::chrono;
  static const std::regex form(
      R"((\d{4})-(\d\d)-(\d\d)[Tt ]([01]\d|2[0-3]):([0-5]\d):([0-5]\d|60)(?:\.(\d+))?)"
      R"((?:[Zz]|([+-])([01]\d|2[0-3]):([0-5]\d)))");
  std::smatch match;
  if (!std::regex_match(text, match, form)) return std::nullopt;
  const auto number = [&](size_t index) { return match[index].matched ? std::stoi(match[index]) : 0; };
  const year_month_day date = year(number(1)) / number(2) / number(3);
  if (!date.ok()) return std::nullopt;
  const milliseconds fraction(std::stoi((match.str(7) + "000").substr(0, 3)));
  const minutes offset = (hours(number(9)) + minutes(number(10))) * (match[8] == "-" ? -1 : 1);
  const auto time = sys_days(date) + hours(number(4)) + minutes(number(5)) + seconds(number(6));
  return (time + fraction - offset).time_since_epoch().count();
}

// Whether the digits are a recent moment as `date +%Y%m%d%H%M` or `date +%s` would write it.
bool reads_as_date(const std::string& digits, uint64_t now_ms) {
  constexpr uint64_t kDayMs = 86'400'000;
  constexpr uint64_t kRecentMs = 1000 * kDayMs;
  const auto is_recent = [&](uint64_t ms) { return ms <= now_ms + kDayMs && ms + kRecentMs >= now_ms; };
  static const std::regex date(R"((\d{4})(\d\d)(\d\d)(?:([01]\d|2[0-3])(?:[0-5]\d){0,2})?)");
  if (std::smatch match; std::regex_match(digits, match, date) &&
                         is_recent(unix_milliseconds(match.format("$1-$2-$3T00:00:00Z")).value_or(0)))
    return true;
  return is_recent(std::stoull(digits) * (digits.size() <= 10 ? 1000 : 1));
}

}  // namespace

When When::parse(const std::string& text, uint64_t now_ms) {
  static const std::regex version(R"(\d{1,18})");
  if (text.size() <= kLongestWhen) {
    if (std::regex_match(text, version)) return {true, std::stoull(text), reads_as_date(text, now_ms)};
    if (text.starts_with('v') && std::regex_match(text.substr(1), version))
      return {true, std::stoull(text.substr(1))};
    if (const auto ago = milliseconds_ago(text))
      return {false, now_ms - static_cast<uint64_t>(std::min<double>(*ago, now_ms))};
    if (const auto time = unix_milliseconds(text))
      return {false, static_cast<uint64_t>(std::max<int64_t>(*time, 0))};
  }
  fail(Code::kInvalid,
       "'{}' is not a version, a time with its zone such as 2027-01-08T14:30:00Z, or a time ago such as 20m",
       text.substr(0, kLongestWhen));
}

std::string time_text(uint64_t unix_ms) {
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(static_cast<std::time_t>(unix_ms / 1000)),
                     unix_ms % 1000);
}

std::string describe(const ArchivePoint& point) {
  if (!point.readable()) return fmt::format("version {}", point.version);
  return fmt::format("version {} of {}", point.version, time_text(point.position.header.commit_time_ms));
}

}  // namespace tidemark::archive

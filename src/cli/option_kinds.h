// The kinds of value that options take: times, rates, sizes, paths and addresses. For command_line.cpp alone.
#pragma once

#include <CLI/CLI.hpp>

#include "io/environment.h"
#include "io/local_path.h"

namespace tidemark::cli {

using CLI::App;
using CLI::Option;

constexpr unsigned kMaxMegabytes = 16 << 20;

inline bool takes_number(const Option& option) {
  const std::string kind = option.get_type_name();
  return kind == "N" || kind == "TIME" || kind == "RATE" || kind == "SIZE";
}

// CLI11 would read 0100 as octal.
inline std::string as_decimal(std::string text) {
  if (text.empty() || text.find_first_not_of("0123456789") != std::string::npos) {
    throw CLI::ValidationError(fmt::format("'{}' is not a whole number", text));
  }
  return text.erase(0, std::min(text.find_first_not_of('0'), text.size() - 1));
}

// An option whose value is a number followed by one of the units, such as 250ms.
inline Option* add_quantity(App& app, const std::string& name, const std::map<std::string, double>& units,
                            const std::function<void(double)>& set, const std::string& help,
                            const char* hint) {
  const auto parse = [=](const std::string& text) {
    char* end = nullptr;
    const double number = std::strtod(text.c_str(), &end);
    const auto unit = units.find(CLI::detail::to_lower(CLI::detail::trim_copy(end)));
    const double value = unit != units.end() ? number * unit->second : -1;
    if (text != "0" && (end == text.c_str() || !(value >= 0 && value < 1e17))) {
      throw CLI::ValidationError(name, fmt::format("'{}' is not {}", text, hint));
    }
    set(text == "0" ? 0 : value);
  };
  return app.add_option_function<std::string>(name, parse, help);
}

inline std::string as_typed(Duration time) {
  using namespace std::chrono_literals;
  if (time % 24h == 0s) return fmt::format("{}d", time / 24h);
  if (time % 1h == 0s) return fmt::format("{}h", time / 1h);
  if (time % 1min == 0s) return fmt::format("{}m", time / 1min);
  return time % 1s == 0s ? fmt::format("{}s", time / 1s) : fmt::format("{}ms", time / 1ms);
}

// Units are read in any case, which would turn months into minutes.
inline std::string months_or_minutes(const std::string& time) {
  return CLI::detail::trim_copy(time).ends_with('M')
             ? fmt::format("'{}' may be months or minutes: write it as in 180d or 6min", time)
             : "";
}

template <class T>
Option* add_time(App& app, const std::string& name, T& time, const std::string& help) {
  const auto set = [&time](double nanoseconds) {
    time = std::chrono::ceil<T>(std::chrono::nanoseconds(std::llround(nanoseconds)));
  };
  return add_quantity(app, name,
                      {{"ms", 1e6}, {"s", 1e9}, {"m", 60e9}, {"min", 60e9}, {"h", 3600e9}, {"d", 86400e9}},
                      set, time == T{} ? help : fmt::format("{} (default {})", help, as_typed(time)),
                      "a time, such as 250ms, 10s, 5m or 1h")
      ->check(months_or_minutes)
      ->type_name("TIME");
}

// Units are read in any case, which would turn these into the opposite of their usual meaning.
inline std::string bits_or_bytes(const std::string& rate) {
  const bool is_doubtful = std::ranges::any_of(std::array{"Bps", "Kb", "Mb", "Gb", "Kb/s", "Mb/s", "Gb/s"},
                                               [&](const char* unit) { return rate.ends_with(unit); });
  return is_doubtful ? fmt::format("'{}' may be bits or bytes: write it as in 10Mbit or 10MB", rate) : "";
}

inline void add_rate(App& app, const std::string& name, uint64_t& bytes_per_second, const std::string& help) {
  std::map<std::string, double> units;
  for (const auto& [prefix, scale] : {std::pair{"", 1.0}, {"k", 1e3}, {"m", 1e6}, {"g", 1e9}}) {
    for (const auto& [unit, bytes] :
         {std::pair{"", 1.0}, {"b", 1.0}, {"b/s", 1.0}, {"bit", 0.125}, {"bit/s", 0.125}, {"bps", 0.125}}) {
      units[std::string(prefix) + unit] = scale * bytes;
    }
  }
  add_quantity(
      app, name, units, [&](double rate) { bytes_per_second = std::ceil(rate); },
      bytes_per_second == 0 ? help : fmt::format("{} (default {:.2g}MB)", help, bytes_per_second / 1e6),
      "a rate, such as 500kB or 10Mbit")
      ->check(bits_or_bytes)
      ->type_name("RATE");
}

inline void add_size(App& app, const std::string& name, uint64_t& bytes, const std::string& help) {
  const std::map<std::string, double> units{{"", 1},         {"b", 1},       {"kb", 1e3},     {"mb", 1e6},
                                            {"gb", 1e9},     {"tb", 1e12},   {"kib", 0x1p10}, {"mib", 0x1p20},
                                            {"gib", 0x1p30}, {"tib", 0x1p40}};
  add_quantity(
      app, name, units, [&](double size) { bytes = std::ceil(size); }, help, "a size, such as 500MB or 50GB")
      ->type_name("SIZE");
}

inline void add_megabytes(App& app, const std::string& name, uint64_t& bytes, unsigned least,
                          const std::string& help) {
  app.add_option_function<int64_t>(
         name, [&](int64_t megabytes) { bytes = megabytes << 20; },
         bytes == 0 ? help : fmt::format("{} (default {})", help, bytes >> 20))
      ->transform(as_decimal)
      ->check(CLI::Range(least, kMaxMegabytes).description(""))
      ->type_name("N");
}

inline void add_count(App& app, const std::string& name, auto& count, unsigned least,
                      const std::string& help) {
  app.add_option(name, count, fmt::format("{} (default {})", help, count))
      ->transform(as_decimal)
      ->check(CLI::Range(least, 1'000'000U).description(""))
      ->type_name("N");
}

inline Option* add_text(App& app, const std::string& name, const char* kind, std::string& text,
                        const std::string& help) {
  return app.add_option(name, text, text.empty() ? help : fmt::format("{} (default {})", help, text))
      ->type_name(kind);
}

// CLI11 would cut a Path at its first space, and an unset shell variable must not pass for "none".
inline Option* add_path(App& app, const std::string& name, const char* kind, Path& path,
                        const std::string& help) {
  const auto set = [&path, name](const std::string& text) {
    if (text.empty()) throw CLI::ValidationError(name, "the path is empty");
    path = text;
  };
  return app.add_option_function<std::string>(name, set, help)->check(url_problem)->type_name(kind);
}

// Each use takes so many words, as they were typed: CLI11 would read lists into brackets and braces.
inline void add_keys(App& app, const std::string& name, const char* kind, int words,
                     std::vector<std::string>& keys, const std::string& help) {
  const auto set = [&app, &keys, name](const CLI::results_t& /*reduced*/) {
    keys = app.get_option(name)->results();
    return true;
  };
  app.add_option(name, CLI::callback_t(set), help)
      ->type_size(words)
      ->take_all()
      ->allow_extra_args(false)
      ->type_name(kind);
}

// As add_path(), but it may be repeated.
inline Option* add_paths(App& app, const std::string& name, std::vector<Path>& paths,
                         const std::string& help) {
  const auto set = [&app, &paths, name](const CLI::results_t& /*reduced*/) {
    for (const std::string& text : app.get_option(name)->results()) {
      if (text.empty()) throw CLI::ValidationError(name, "the path is empty");
      paths.emplace_back(text);
    }
    return true;
  };
  return app.add_option(name, CLI::callback_t(set), help + "; may be repeated")
      ->take_all()
      ->allow_extra_args(false)
      ->check(url_problem)
      ->type_name("FILE");
}

inline Option* add_addresses(App& app, const std::string& name, std::vector<std::string>& list,
                             const std::string& help) {
  // With CLI11's own delimiter, a lone comma would count as no value, and the next word be taken.
  const auto set = [&list, name](const std::vector<std::string>& values) {
    for (const std::string& value : values) {
      std::vector<std::string> addresses = CLI::detail::split(value, ',');
      std::erase(addresses, "");
      if (addresses.empty()) throw CLI::ValidationError(name, "the address is empty");
      list.insert(list.end(), addresses.begin(), addresses.end());
    }
  };
  return app.add_option_function<std::vector<std::string>>(name, set, help)
      ->allow_extra_args(false)
      ->type_name("ADDR[,ADDR]");
}

}  // namespace tidemark::cli

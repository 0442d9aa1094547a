// Fills in a command's options from its --config file. For command_line.cpp alone.
#pragma once

#include <set>

#include "cli/arguments.h"
#include "cli/config_file.h"
#include "cli/option_kinds.h"

namespace tidemark::cli {

// Gives the options that the command line left out.
inline void apply_settings(App& app, std::vector<Setting>& settings, const std::string& path) {
  std::set<const Option*> given;
  for (Setting& setting : settings) {
    Option* option = app.get_option_no_throw("--" + setting.name);
    if (option == nullptr) option = app.get_option_no_throw(setting.name);
    try {
      if (option == nullptr || setting.name == "config") {
        throw CLI::ValidationError(fmt::format("'{}' is not an option of {}", setting.name, app.get_name()));
      }
      if (!given.insert(option).second) throw CLI::ValidationError(option->get_name(), "it is given twice");
      if (option->count() > 0 || setting.values.empty()) continue;
      if (const int words = option->get_type_size_min(); words > 1 && setting.values.size() % words != 0)
        throw CLI::ValidationError(option->get_name(),
                                   fmt::format("it needs a list, with {} values for each use", words));
      for (SettingValue& value : setting.values) {
        if (is_flag(*option)) check_flag_value(setting.name, value.text);
        if (takes_number(*option)) value.text = value.number.value_or(value.text);
        option->add_result(value.text);
      }
      option->run_callback();
    } catch (const CLI::ParseError& error) {
      fail(Code::kInvalid, "{}, line {}: {}", path, setting.line, error.what());
    }
  }
}

// It runs first, so before any check for required options.
inline void apply_config(App& app, const std::string& path) {
  std::vector<Setting> settings = read_config_file(path);
  apply_settings(app, settings, path);
}

}  // namespace tidemark::cli

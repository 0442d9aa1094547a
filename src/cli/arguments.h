// Closes the ways in which CLI11 would let an unset shell variable mean something. For command_line.cpp
// alone.
#pragma once

#include <CLI/CLI.hpp>
#include <span>

#include "base/error.h"

namespace tidemark::cli {

inline bool is_flag(const CLI::Option& option) { return option.get_items_expected_max() == 0; }

// CLI11 takes both of these for no value at all, and so for true.
inline void check_flag_value(const std::string& name, std::string_view value) {
  if (value.empty() || value == "{}") throw CLI::ValidationError(name, "the value must be true or false");
}

// Its errors repeat stray words, and one may be user:password@host.
inline std::string without_logins(std::string message) {
  for (size_t at = message.rfind('@'); at != std::string::npos && at > 0;) {
    const size_t begin = message.rfind(' ', at) + 1;
    if (message.find(':', begin) < at) message.replace(begin, at - begin, "...");
    at = begin == 0 ? 0 : message.rfind('@', begin - 1);
  }
  return message;
}

// Of an unknown option it gives only the name, since that may be --password.
inline std::string failure_message(const CLI::App* app, const CLI::Error& error) {
  if (dynamic_cast<const CLI::ExtrasError*>(&error) != nullptr) {
    for (const std::string& word : app->remaining(true)) {
      if (word.starts_with('-') && word != "-" && word != "--")
        return CLI::FailureMessage::simple(
            app, CLI::ExtrasError({without_logins(word.substr(0, word.find('=')))}));
    }
  }
  return without_logins(CLI::FailureMessage::simple(app, error));
}

// The option that a word such as --name, --name=hq or -o names, or null.
inline const CLI::Option* option_named_by(const CLI::App& command, const std::string& word) {
  return word.starts_with('-') ? command.get_option_no_throw(word.substr(0, word.find('='))) : nullptr;
}

// The arguments as App::parse takes them, last first. Left alone, it reads --name= as --name, and gives an
// option the next word whatever that is.
inline std::vector<std::string> arguments_as_meant(const CLI::App& root, std::span<const char* const> typed) {
  std::vector<std::string> words;
  const CLI::App* command = &root;
  auto next = typed.begin();
  while (next != typed.end() && std::string_view(*next) != "--") {
    const std::string word = *next++;
    words.push_back(word);
    const CLI::Option* option = option_named_by(*command, word);
    const size_t equals = word.find('=');
    if (option == nullptr) {
      const auto named = command->get_subcommands([&](const CLI::App* sub) { return sub->check_name(word); });
      if (!named.empty()) command = named.front();
    } else if (is_flag(*option)) {
      if (equals != std::string::npos) check_flag_value(word.substr(0, equals), word.substr(equals + 1));
    } else {
      if (equals == word.size() - 1) {
        words.back().pop_back();
        words.emplace_back();
      }
      const int given = equals == std::string::npos ? 0 : 1;
      for (int left = std::max(option->get_type_size_min(), 1) - given; left > 0 && next != typed.end();
           --left) {
        if (option_named_by(*command, *next) != nullptr)
          throw CLI::ValidationError(word, fmt::format("a value must come before {}", *next));
        words.emplace_back(*next++);
      }
    }
  }
  words.insert(words.end(), next, typed.end());
  return {words.rbegin(), words.rend()};
}

}  // namespace tidemark::cli

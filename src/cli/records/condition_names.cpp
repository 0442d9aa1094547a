#include "cli/records/condition_names.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <ranges>
#include <vector>

namespace tidemark::cli {
namespace {

// How a condition may go on after "if".
constexpr std::array<Bytes, 13> kStems = {"val", "abs",   "unw", "exist",   "not",     "none",     "ver",
                                          "eq",  "match", "new", "missing", "present", "unchanged"};

bool begins_condition(Bytes letters) {
  return letters.starts_with("if") &&
         std::ranges::any_of(kStems, [&](Bytes stem) { return letters.substr(2).starts_with(stem); });
}

// In lower case. A word ends at anything but a letter or a digit, and where a capital follows a small letter.
std::vector<std::string> words_of(Bytes name) {
  std::vector<std::string> words(1);
  unsigned char last = 0;
  for (const unsigned char byte : name) {
    const bool in_word = std::isalnum(byte) != 0 || byte >= 0x80;
    if (!in_word || (std::islower(last) != 0 && std::isupper(byte) != 0)) words.emplace_back();
    if (in_word) words.back() += static_cast<char>(std::tolower(byte));
    last = byte;
  }
  return words;
}

}  // namespace

bool looks_like_condition(Bytes name) {
  std::vector<std::string> words = words_of(name);
  std::erase(words, "");
  std::string rest;
  for (const std::string& word : std::views::reverse(words)) {
    rest.insert(0, word);
    if (begins_condition(rest)) return true;
  }
  return rest == "unwrittensince" || (!words.empty() && words.front() == "if");
}

}  // namespace tidemark::cli

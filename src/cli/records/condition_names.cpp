#include "cli/records/condition_names.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <vector>

namespace tidemark::cli {
namespace {

constexpr std::array<Bytes, 6> kConditions = {"ifvalue",     "ifvaluebase64",    "ifabsent",
                                              "ifunwritten", "ifunwrittensince", "unwrittensince"};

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

// At most one letter is wrong, missing or added, or two have changed places.
bool within_a_slip(Bytes a, Bytes b) {
  const auto drop_common = [&](auto first_of, auto drop) {
    while (!a.empty() && !b.empty() && first_of(a) == first_of(b)) {
      drop(a);
      drop(b);
    }
  };
  drop_common([](Bytes text) { return text.front(); }, [](Bytes& text) { text.remove_prefix(1); });
  drop_common([](Bytes text) { return text.back(); }, [](Bytes& text) { text.remove_suffix(1); });
  return (a.size() <= 1 && b.size() <= 1) || (a.size() == 2 && b.size() == 2 && a[0] == b[1] && a[1] == b[0]);
}

}  // namespace

bool looks_like_condition(Bytes name) {
  std::string letters;
  for (const std::string& word : words_of(name)) {
    if (word == "if") return true;
    letters += word;
  }
  return std::ranges::any_of(kConditions, [&](Bytes condition) { return within_a_slip(letters, condition); });
}

}  // namespace tidemark::cli

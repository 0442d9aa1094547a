#include "workload/language.h"

#include <array>
#include <ranges>
#include <vector>

namespace tidemark::workload {
namespace {

using Words = std::vector<std::string>;

constexpr uint64_t kWordBits = 14;
constexpr uint64_t kCommonWords = 32;  // at most; names come after them
constexpr size_t kWithoutSpaces = 4;

Words split(std::string_view text) {
  Words words;
  for (const auto word : std::views::split(text, ' ')) words.emplace_back(word.begin(), word.end());
  return words;
}

// The common words, and then invented ones.
Words vocabulary(std::string_view common, std::string_view syllables, uint64_t least_syllables) {
  Words words = split(common);
  const Words parts = split(syllables);
  SplitMix random{syllables.size()};
  while (words.size() < 1U << kWordBits) {
    std::string& word = words.emplace_back();
    for (uint64_t left = least_syllables + random.below(3); left > 0; --left) word += random.pick(parts);
  }
  return words;
}

const Words& words_of(size_t language) {
  static const std::array<Words, kLanguages> all{
      vocabulary("the to at and for of on by is not please container driver before customs delayed call seal "
                 "damaged gate",
                 "con ter in re ship load ing ed er al st an or pro de ex ly tion ment car port ware ber th "
                 "ou ck wh ee",
                 2),
      vocabulary(
          "de la el en por favor con para no carga puerto llamar antes aduana retraso entrega sello puerta",
          "ca do ra ción es ta men te ri lo pa que mi ña se gu al ar mos ve rí co ble jo lla za", 2),
      vocabulary(
          "der die und bitte nicht vor mit am Ware Zoll Fahrer anrufen beschädigt Lieferung Tor Plombe",
          "ver ung ge sch ein lich be keit stra ße hau sen ü ber an zu ken la ger wa ö ei ch tz burg", 2),
      vocabulary("в на и не по груз до порт срочно водитель таможня задержка пломба позвонить",
                 "ко ра ни ст пе ре во да ло ть ов ка ми за но ск ий че ная при гу ше", 2),
      vocabulary("的 请 已 货物 集装箱 海关 延误 司机 联系 到港 破损 提货",
                 "海 港 运 货 单 船 期 装 卸 仓 库 检 查 通 知 客 户 时 间 地 址 公 司 东 南 华 新 安 金 路 "
                 "市 区 国 际 贸 易",
                 1)};
  return all[language];
}

}  // namespace

size_t draw_language(SplitMix& random) { return random.chance(60) ? 0 : 1 + random.below(kLanguages - 1); }

std::string draw_name(SplitMix& random, size_t language) {
  std::string word = words_of(language)[kCommonWords + random.rank(kWordBits - 1)];
  if (word[0] >= 'a' && word[0] <= 'z') word[0] = static_cast<char>(word[0] - 'a' + 'A');
  return word;
}

std::string draw_sentence(SplitMix& random, uint64_t most_words) {
  SplitMix own{random.chance(33) ? random.rank(8) : random.next()};
  const size_t language = draw_language(own);
  std::string text;
  for (uint64_t left = 1 + own.below(1 + own.below(most_words)); left > 0; --left) {
    text += own.chance(4) ? std::to_string(own.rank(17)) : words_of(language)[own.rank(kWordBits)];
    if (left == 1) break;
    if (own.chance(10)) {
      text += own.chance(60) ? ", " : ". ";
    } else if (language != kWithoutSpaces) {
      text += ' ';
    }
  }
  return text;
}

}  // namespace tidemark::workload

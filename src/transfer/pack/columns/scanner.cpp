#include "transfer/pack/columns/scanner.h"

#include <utility>

#include "transfer/pack/columns/text_hash.h"

namespace tidemark::columns {
namespace {

constexpr size_t kLongestScanned = 16 << 10;
constexpr size_t kLongestStruct = 128;
constexpr size_t kLongestName = 40;
constexpr uint8_t kMostElements = 7;  // of an array have columns of their own
constexpr uint8_t kMostParts = 15;
constexpr uint8_t kDeepest = 15;
constexpr uint64_t kOnes = 0x0101010101010101;

enum Mark : uint8_t { kInField, kSpace, kEquals, kSeparator, kOpening, kClosing, kQuote };

constexpr auto kMarks = [] {
  std::array<Mark, 256> marks{};
  for (const char byte : Bytes(",;|\t\n")) marks[byte] = kSeparator;
  marks[' '] = marks['\r'] = kSpace;
  marks['='] = kEquals;
  marks['{'] = marks['['] = kOpening;
  marks['}'] = marks[']'] = kClosing;
  marks['"'] = kQuote;
  return marks;
}();

Mark mark_of(char byte) { return kMarks[static_cast<uint8_t>(byte)]; }
bool is_numeral(char byte) { return byte >= '0' && byte <= '9'; }
bool is_control(char byte) {
  return static_cast<uint8_t>(byte) < ' ' && byte != '\t' && byte != '\n' && byte != '\r';
}

// The lowest bit set is in the first byte of the word that is below `limit`.
uint64_t bytes_below(uint64_t word, uint8_t limit) { return (word - kOnes * limit) & ~word & kOnes << 7; }

bool has_control(Bytes value) {
  for (; value.size() >= 8; value.remove_prefix(8)) {
    if (bytes_below(load_fixed<uint64_t>(value.data()), ' ') != 0 &&
        std::ranges::any_of(value.substr(0, 8), is_control))
      return true;
  }
  return std::ranges::any_of(value, is_control);
}

const char* closing_quote(const char* at, const char* end) {
  while (at < end) {
    if (end - at >= 8) {
      const auto word = load_fixed<uint64_t>(at);
      const uint64_t found = bytes_below(word ^ kOnes * '"', 1) | bytes_below(word ^ kOnes * '\\', 1);
      at += std::countr_zero(found) / 8;
      if (found == 0) continue;
    }
    if (*at == '"') return at;
    at += *at == '\\' && at + 1 < end ? 2 : 1;
  }
  return end;
}

bool ends_name(const char* name, const char* quote, const char* end) {
  return end - quote > 1 && quote[1] == ':' && quote - name <= ptrdiff_t{kLongestName};
}

// A space ends a number, an address or a time, but not a phrase, nor a date that has its time.
const char* bare_end(const char* start, const char* end) {
  if (start == end || mark_of(*start) != kInField) return nullptr;
  const Mark last_passed = is_numeral(*start) ? kInField : kSpace;
  for (const char* at = start + 1; at != end; ++at) {
    while (end - at > 4 && (mark_of(at[0]) | mark_of(at[1]) | mark_of(at[2]) | mark_of(at[3])) <= last_passed)
      at += 4;
    const Mark mark = mark_of(*at);
    if (mark <= last_passed) continue;
    if (mark > kEquals) return at;
    if (mark == kSpace) {
      if (is_numeral(at[-1]) && (end - at < 4 || at[3] != ':')) return at;
    } else if (at + 1 != end && at[1] != '=' && at[-1] != '=') {
      // The word before is a name, if it is short.
      const char* name = at;
      while (name != start && at - name <= ptrdiff_t{kLongestName} && name[-1] != ' ') --name;
      if (at - name <= ptrdiff_t{kLongestName}) return name == start ? nullptr : name - 1;
    }
  }
  return end;
}

// The end of `Name: `, or null.
const char* heading_end(const char* at, const char* end) {
  const char* const last = at + std::min<size_t>(end - at, kLongestName);
  while (at != last && mark_of(*at) == kInField && *at != ':') ++at;
  return end - at >= 2 && at[0] == ':' && at[1] == ' ' ? at + 2 : nullptr;
}

void pass_mark(Context& context, Mark mark) {
  const bool nested = context.name != 0 || context.depth > 1;
  if (mark == kSeparator) {
    if (context.index < (nested ? kMostElements : UINT8_MAX)) ++context.index;
    context.part = 0;
  } else if (mark == kOpening) {
    context.parent = context.name;
    if (context.depth < kDeepest) ++context.depth;
    if (context.name != 0 || context.depth > 1) context.index = 0;
  } else if (mark == kClosing) {
    context.parent = 0;
    if (context.depth > 0) --context.depth;
  }
}

const char* pass_text(Context& context, const char* at, const char* end) {
  const auto name = [&](const char* from, const char* to) {
    context.name = TextHash()({from, to});
    context.index = context.part = 0;
  };
  bool begins_line = context.ending == Context::kNoField;
  if (context.ending == Context::kQuoted && at != end) ++at;
  if (!begins_line && context.part < kMostParts) ++context.part;
  for (context.ending = Context::kNoField; at != end;) {
    const Mark mark = mark_of(*at);
    if (mark == kQuote) {
      const char* const quote = closing_quote(++at, end);
      if (!ends_name(at, quote, end)) return context.ending = Context::kQuoted, at;
      name(at, quote);
      at = quote + 2;
    } else if (mark != kInField) {
      pass_mark(context, mark);
      ++at;
    } else if (const char* const value = begins_line ? heading_end(at, end) : nullptr) {
      name(at, value);
      return context.ending = Context::kLine, value;
    } else if (bare_end(at, end) != nullptr) {
      return context.ending = Context::kBare, at;
    } else {
      const char* const equals = std::find(at, end, '=');
      name(at, equals);
      at = equals;
    }
    begins_line = at[-1] == '\n';
  }
  return end;
}

// Numbers, times and addresses stay whole, since patterns take those better.
const char* piece_end(const char* start, const char* end, bool at_spaces) {
  static constexpr auto kCuts = [] {
    std::array<bool, 256> cuts{};
    for (const char byte : Bytes("\t\n\r!\"#$%&'()*+,./:;<=>?@[\\]^`{|}")) cuts[byte] = true;
    return cuts;
  }();
  const char* at = start;
  for (; at != end && !(at_spaces && *at == ' '); ++at) {
    const bool in_number =
        (*at == '.' || *at == ':') && at != start && at + 1 != end && is_numeral(at[-1]) && is_numeral(at[1]);
    if (kCuts[static_cast<uint8_t>(*at)] && !in_number) break;
  }
  return at == start ? nullptr : at;
}

bool ends_whole(Context::Ending whole, char byte) {
  return whole == Context::kQuoted ? byte == '"'
         : whole == Context::kLine ? byte == '\n'
                                   : mark_of(byte) > kEquals;
}

const char* pass_cuts(Context& context, const char* at, const char* end) {
  const char* const start = at;
  while (at != end && !ends_whole(context.whole, *at)) {
    if (field_end(context.ending, at, end) != nullptr) {
      if (context.pieces < kMostParts)
        ++context.pieces, context.path = mix(context.path, TextHash()({start, at}));
      return at;
    }
    at += *at == '\\' && context.whole == Context::kQuoted && end - at > 1 ? 2 : 1;
  }
  context.ending = std::exchange(context.whole, Context::kNoField);
  context.path = context.pieces = 0;
  return pass_text(context, at, end);
}

// Null unless it is in its shortest form.
const char* varint_end(const char* start, const char* end) {
  for (const char* at = start; at != end && at - start < 10; ++at) {
    const auto byte = static_cast<uint8_t>(*at);
    if (byte < 0x80) return (byte == 0 && at != start) || (at - start == 9 && byte > 1) ? nullptr : at + 1;
  }
  return nullptr;
}

Context::Ending ending_after_tag(char tag) {
  constexpr std::array<Context::Ending, 8> kEndings{Context::kVarint,  Context::kEightBytes,
                                                    Context::kSized,   Context::kNoField,
                                                    Context::kNoField, Context::kFourBytes};
  return static_cast<uint8_t>(tag) < 8 ? Context::kNoField : kEndings[tag & 7];
}

bool is_message(const char* at, const char* end) {
  while (at != nullptr && at != end) {
    const Context::Ending ending = ending_after_tag(*at);
    at = ending == Context::kNoField ? nullptr : varint_end(at, end);
    if (at != nullptr) at = field_end(ending, at, end);
  }
  return at != nullptr;
}

// A short message within a message is opened, so that its tag and length are filler.
const char* pass_tags(Context& context, const char* at, const char* end) {
  context = {.name = context.name, .index = context.index};
  for (uint64_t name = 0; at != end; ++at) {
    const char* const field = varint_end(at, end);
    context.ending = ending_after_tag(*at);
    const char* const after = field == nullptr ? nullptr : field_end(context.ending, field, end);
    if (after == nullptr || context.ending == Context::kNoField)
      return context.ending = Context::kAllLeft, at;
    name = mix(name, TextHash()({at, field}));
    at = field;
    if (context.ending != Context::kSized || after - field < 3 || after - field > 32 ||
        static_cast<uint8_t>(field[1]) >= ' ' || !is_message(field + 1, after)) {
      context.index = name == context.name ? std::min<uint8_t>(context.index + 1, kMostElements) : 0;
      context.name = name;
      return field;
    }
  }
  return context.ending = Context::kNoField, end;
}

}  // namespace

Syntax syntax_of(Bytes value) {
  if (value.size() > kLongestScanned) return Syntax::kOpaque;
  if (!has_control(value) && !value.starts_with('\n')) return Syntax::kText;
  return is_message(value.data(), value.data() + value.size()) ? Syntax::kMessage : binary_syntax_of(value);
}

// Numbers of a fixed width seldom fill it, whereas random or compressed bytes are seldom zero.
Syntax binary_syntax_of(Bytes value) {
  if (value.size() < 4 || value.size() > kLongestStruct || value.size() % 4 != 0) return Syntax::kOpaque;
  size_t zeros = 0;
  for (size_t at = 0; at < value.size(); at += 4)
    zeros += std::min<uint8_t>(value[at], value[at + 3]) == 0 ? 1 : 0;
  return 16 * zeros >= value.size() ? Syntax::kWords : Syntax::kOpaque;
}

const char* field_end(Context::Ending ending, const char* at, const char* end) {
  switch (ending) {
    case Context::kNoField:
      return at == end ? end : nullptr;
    case Context::kBare:
      return bare_end(at, end);
    case Context::kQuoted: {
      const char* const quote = closing_quote(at, end);
      return ends_name(at, quote, end) ? nullptr : quote;
    }
    case Context::kLine:
      return std::find(at, end, '\n');
    case Context::kAllLeft:
      return end;
    case Context::kVarint:
      return varint_end(at, end);
    case Context::kFourBytes:
      return end - at >= 4 ? at + 4 : nullptr;
    case Context::kEightBytes:
      return end - at >= 8 ? at + 8 : nullptr;
    case Context::kPiece:
    case Context::kWord:
      return piece_end(at, end, ending == Context::kWord);
    case Context::kSized:
      break;
  }
  const char* const text = varint_end(at, end);
  const uint64_t size = text == nullptr ? UINT64_MAX : ByteReader({at, text}).varint();
  return text != nullptr && size <= static_cast<uint64_t>(end - text) ? text + size : nullptr;
}

const char* pass_filler(Syntax syntax, Context& context, const char* at, const char* end) {
  if (syntax == Syntax::kText)
    return context.whole == Context::kNoField ? pass_text(context, at, end) : pass_cuts(context, at, end);
  if (syntax == Syntax::kMessage) return pass_tags(context, at, end);
  const bool word = syntax == Syntax::kWords && end - at >= 4;
  context = {.name = word ? static_cast<uint64_t>(end - at) : 0,
             .ending = word        ? Context::kFourBytes
                       : at == end ? Context::kNoField
                                   : Context::kAllLeft};
  return at;
}

const char* enter_field(Context& context, Context::Ending finer, const char* at, const char* end) {
  context.whole = std::exchange(context.ending, finer);
  return pass_cuts(context, at, end);
}

}  // namespace tidemark::columns

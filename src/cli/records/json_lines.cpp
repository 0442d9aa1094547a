#include <simdjson.h>

#include <algorithm>

#include "cli/records/pieces.h"
#include "cli/records/record.h"

namespace tidemark::cli {
namespace {

constexpr auto kExpectedShape = R"(each line must be one object, such as {"key": "a", "value": "b"})";

constexpr size_t kVersionDigits = 18;

// The length of the JSON number at the start of `text`, or zero.
size_t number_size(Bytes text) {
  size_t at = 0;
  const auto skip_one_of = [&](Bytes bytes) {
    return at < text.size() && bytes.contains(text[at]) && ++at > 0;
  };
  const auto skip_digits = [&] {
    const size_t first = std::exchange(at, std::min(text.find_first_not_of("0123456789", at), text.size()));
    return at > first;
  };
  skip_one_of("-");
  if (!skip_one_of("0") && !skip_digits()) return 0;
  if (skip_one_of(".") && !skip_digits()) return 0;
  if (!skip_one_of("eE")) return at;
  skip_one_of("+-");
  return skip_digits() ? at : 0;
}

// The parser refuses a number that 64 bits cannot hold, though only its text is stored. So it checks this
// instead, which is valid JSON exactly when the line is.
std::string with_zeros_for_numbers(Bytes line) {
  std::string plain;
  for (bool in_string = false; !line.empty();) {
    const size_t number = in_string ? 0 : number_size(line);
    const Bytes token = line.substr(0, number > 0 ? number : line.front() == '\\' ? 2 : 1);
    in_string ^= token == "\"";
    // A version stays, for the condition that has it.
    const bool may_be_version =
        number <= kVersionDigits && token.find_first_not_of("-0123456789") == Bytes::npos;
    number > 0 ? plain.append(" ").append(may_be_version ? token : "0.0").append(" ") : plain.append(token);
    line.remove_prefix(token.size());
  }
  return plain;
}

class LineParser {
 public:
  LineParser(const RecordSink& sink, IgnoredFields& ignored) : decoder_(sink), ignored_(ignored) {}

  // The parser reads up to SIMDJSON_PADDING bytes past the line.
  void parse(Bytes line) {
    if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());  // of a joined file
    if (line.find_first_not_of(" \t\r") == Bytes::npos) return;
    simdjson::dom::object object;
    auto error = parser_.parse(line.data(), line.size(), false).get(object);
    if (error == simdjson::NUMBER_ERROR) {
      const std::string plain = with_zeros_for_numbers(line);
      error = parser_.parse(plain).get(object);
    }
    if (error != simdjson::SUCCESS) {
      if (error == simdjson::DEPTH_ERROR)
        throw BadRecord("the JSON is nested too deeply: give the value as a string");
      if (error == simdjson::UTF8_ERROR) throw BadRecord("this is not UTF-8: save the file as UTF-8");
      if (line.contains("}\r{")) throw BadRecord("lines end in CR alone: save the file with LF or CRLF");
      if (line.starts_with('[')) throw BadRecord("this is a JSON array: turn it into lines with jq -c '.[]'");
      throw BadRecord(fmt::format("{} ({})", kExpectedShape, simdjson::error_message(error)));
    }
    Fields fields;
    size_t position = 0;
    bool deleted = false;
    bool gap = false;
    std::optional<bool> if_absent;
    std::optional<Version> unwritten_since;
    for (const auto [name, value] : object) {
      const bool is_true = value.is_bool() && value.get_bool().value_unsafe();
      if (const auto field = field_named(name, kIfValueBase64)) {
        if (fields[*field]) throw BadRecord(fmt::format("{} is given twice", kFieldNames[*field]));
        if (value.is_string())
          fields[*field] = value.get_string().value_unsafe();
        else if (!value.is_null())
          fields[*field] = as_written(line, position);
        else if (*field >= kIfValue)
          throw BadRecord(R"(if_value cannot be null: write "if_absent":true)");
      } else if (same_name(name, kIfAbsentField)) {
        if (if_absent) throw BadRecord("if_absent is given twice");
        if (!value.is_bool()) throw BadRecord("if_absent must be true or false");
        if_absent = is_true;
      } else if (same_name(name, kIfUnwrittenField)) {
        if (unwritten_since) throw BadRecord("if_unwritten_since is given twice");
        if (!value.is_int64() || value.get(unwritten_since.emplace()) != simdjson::SUCCESS)
          throw BadRecord("if_unwritten_since must be a version, as a whole number");
      } else if (same_name(name, kDeletedField) && is_true) {
        deleted = true;
      } else if (name == kGapField && is_true) {
        ignored_.add(name);
        gap = true;
      } else {
        ignored_.add(name);
      }
      ++position;
    }
    const bool has_value = fields[kValue] || fields[kValueBase64];
    if (gap && !has_value) return;
    if (deleted && has_value) ignored_.add(kDeletedField);
    decoder_.deliver(fields, deleted && !has_value, if_absent.value_or(false), unwritten_since);
  }

 private:
  // The text of a number or a document. Printing the parsed form would turn 1.10 into 1.1.
  Bytes as_written(Bytes line, size_t position) {
    auto document = lazy_parser_.iterate(line, line.size() + simdjson::SIMDJSON_PADDING);
    for (auto member : document.get_object()) {
      if (position-- > 0) continue;
      const Bytes text = simdjson::to_json_string(member.value());
      return text.substr(0, text.find_last_not_of(" \t\r") + 1);
    }
    throw BadRecord(kExpectedShape);
  }

  RecordDecoder decoder_;
  IgnoredFields& ignored_;
  simdjson::dom::parser parser_;
  simdjson::ondemand::parser lazy_parser_;
};

// The records of some whole lines, up to the first bad one.
class JsonPiece {
 public:
  explicit JsonPiece(std::string text) {
    const size_t size = text.size();
    text.append(simdjson::SIMDJSON_PADDING, ' ');
    records_.reserve(size);
    const RecordSink keep = [this](Bytes key, RecordValue value, const Guard& guard) {
      put_fixed(records_, line_count_);
      put_sized(records_, key);
      put_value(value);
      put_fixed(records_, guard.value.has_value());
      if (guard.value) put_value(*guard.value);
      put_fixed(records_, guard.unwritten_since.has_value());
      if (guard.unwritten_since) put_fixed(records_, *guard.unwritten_since);
    };
    LineParser parser(keep, ignored_);
    try {
      for (size_t begin = 0; begin < size; ++line_count_) {
        const size_t end = std::min(text.find('\n', begin), size);
        if (end - begin > kMaxRecordText)
          throw BadRecord(fmt::format("the line is too long: {}", kExpectedShape));
        parser.parse(Bytes(text).substr(begin, end - begin));
        begin = end + 1;
      }
    } catch (const BadRecord& bad) {
      fault_ = bad.what();
    }
  }

  // Advances `line` to each record in turn, and then past the piece. Throws BadRecord.
  void visit(uint64_t& line, const RecordSink& sink, IgnoredFields& ignored) const {
    for (const std::string& name : ignored_.names()) ignored.report(name);
    const uint64_t first_line = line;
    for (ByteReader reader(records_); !reader.done();) {
      line = first_line + reader.fixed<uint32_t>();
      const Bytes key = reader.sized();
      const RecordValue value = take_value(reader);
      Guard guard;
      if (reader.fixed<bool>()) guard.value.emplace(take_value(reader));
      if (reader.fixed<bool>()) guard.unwritten_since = reader.fixed<Version>();
      sink(key, value, guard);
    }
    line = first_line + line_count_;
    if (!fault_.empty()) throw BadRecord(fault_);
  }

 private:
  void put_value(RecordValue value) {
    put_fixed(records_, value.has_value());
    if (value) put_sized(records_, *value);
  }
  static RecordValue take_value(ByteReader& reader) {
    return reader.fixed<bool>() ? RecordValue(reader.sized()) : std::nullopt;
  }

  std::string records_;
  uint32_t line_count_ = 0;
  IgnoredFields ignored_;
  std::string fault_;
};

void read_json_lines(InputFile& file, const RecordSink& sink) {
  uint64_t line = 1;
  IgnoredFields ignored;
  try {
    read_in_pieces(
        file, first_text_block(file), [](Bytes block) { return block.rfind('\n') + 1; },
        [](std::string text) { return JsonPiece(std::move(text)); },
        [&](const JsonPiece& piece) { piece.visit(line, sink, ignored); });
  } catch (const BadRecord& bad) {
    bad.throw_at(file, line);
  }
}

void append_json_line(std::string& out, Bytes key, Bytes value) {
  append_json_record(out, key, value);
  out += '\n';
}

}  // namespace

const RecordFormat kJsonLines{.name = "jsonl", .read = read_json_lines, .append = append_json_line};

}  // namespace tidemark::cli

#include <simdjson.h>

#include <algorithm>

#include "cli/records/record.h"

namespace tidemark::cli {
namespace {

constexpr auto kExpectedShape = R"(each line must be one object, such as {"key": "a", "value": "b"})";

class LineParser {
 public:
  explicit LineParser(const RecordSink& sink) : decoder_(sink) {}

  // The parser reads up to SIMDJSON_PADDING bytes past the line.
  void parse(Bytes line) {
    if (line.find_first_not_of(" \t\r") == Bytes::npos) return;
    simdjson::dom::object object;
    if (const auto error = parser_.parse(line.data(), line.size(), false).get(object)) {
      if (error == simdjson::UTF8_ERROR) throw BadRecord("this is not UTF-8: save the file as UTF-8");
      if (line.contains("}\r{")) throw BadRecord("lines end in CR alone: save the file with LF or CRLF");
      if (line.starts_with('[')) throw BadRecord("this is a JSON array: turn it into lines with jq -c '.[]'");
      throw BadRecord(fmt::format("{} ({})", kExpectedShape, simdjson::error_message(error)));
    }
    Fields fields;
    size_t position = 0;
    for (const auto [name, value] : object) {
      if (const auto field = field_named(name)) {
        if (fields[*field]) throw BadRecord(fmt::format("{} is given twice", kFieldNames[*field]));
        if (value.is_string())
          fields[*field] = value.get_string().value_unsafe();
        else if (!value.is_null())
          fields[*field] = as_written(line, position);
      } else {
        decoder_.note_ignored_field(name);
      }
      ++position;
    }
    decoder_.deliver(fields);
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
  simdjson::dom::parser parser_;
  simdjson::ondemand::parser lazy_parser_;
};

void read_json_lines(InputFile& file, const RecordSink& sink) {
  LineParser parser(sink);
  uint64_t line = 1;
  try {
    std::string text;  // from the start of the unfinished line
    for (Bytes block = first_text_block(file);; block = file.next_block()) {
      const size_t searched = text.size();
      text.append(block.empty() ? "\n" : block).append(simdjson::SIMDJSON_PADDING, ' ');
      size_t begin = 0;
      for (size_t end = text.find('\n', searched); end != Bytes::npos; end = text.find('\n', begin), ++line) {
        parser.parse(Bytes(text).substr(begin, end - begin));
        begin = end + 1;
      }
      if (block.empty()) return;
      text.erase(0, begin).resize(text.size() - simdjson::SIMDJSON_PADDING);
      if (text.size() > kMaxRecordText)
        throw BadRecord(fmt::format("the line is too long: {}", kExpectedShape));
    }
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

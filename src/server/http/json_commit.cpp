#include "server/http/json_commit.h"

#include <boost/json/basic_parser_impl.hpp>

#include "server/operation_syntax.h"
#include "text/encodings.h"

namespace tidemark::server {
namespace {

constexpr Bytes kJsonUsage = R"(write {"operations":[{"op":"put","key":"k","value":"v"}]})";

// A handler for Boost.JSON's parser, which holds no more of the body than one string.
class CommitBuilder {
 public:
  using Status = boost::json::error_code;
  using Text = boost::json::string_view;
  // NOLINTBEGIN(readability-identifier-naming): the parser's names
  static constexpr size_t max_array_size = SIZE_MAX;
  static constexpr size_t max_object_size = SIZE_MAX;
  static constexpr size_t max_string_size = SIZE_MAX;
  static constexpr size_t max_key_size = SIZE_MAX;
  // NOLINTEND(readability-identifier-naming)

  Commit take() {
    if (operations_ == 0) reject("the commit has no operation");
    if (commit_.since() && !commit_.id()) reject("'since' needs an 'id'");
    if (commit_.id() && !commit_.since()) {
      fail(Code::kInvalid,
           "an 'id' needs 'since', or a late resend could apply twice; give the version of any earlier "
           "reply, and keep both in each resend");
    }
    return std::move(commit_);
  }
  [[noreturn]] void reject(Bytes what) const {
    const std::string where = depth_ >= kInList ? fmt::format("operation {}: ", operations_ + 1) : "";
    fail(Code::kInvalid, "{}{}; {}", where, what, kJsonUsage);
  }

  bool on_object_begin(Status& /*status*/) {
    if (depth_ != kOutside && depth_ != kInList) reject("an object is out of place");
    ++depth_;
    return true;
  }
  bool on_object_end(size_t /*size*/, Status& /*status*/) {
    if (depth_-- == kInOperation) add_operation();
    return true;
  }
  bool on_array_begin(Status& /*status*/) {
    if (depth_ != kInCommit || name_ != "operations") reject("an array is out of place");
    ++depth_;
    return true;
  }
  bool on_array_end(size_t /*size*/, Status& /*status*/) {
    --depth_;
    return true;
  }
  bool on_key_part(Text part, size_t size, Status& status) { return on_string_part(part, size, status); }
  bool on_key(Text last, size_t /*size*/, Status& /*status*/) {
    name_ = finish_text(last).substr(0, 32);
    return true;
  }
  bool on_string_part(Text part, size_t /*size*/, Status& /*status*/) {
    text_.append(part);
    return true;
  }
  bool on_string(Text last, size_t /*size*/, Status& /*status*/) {
    if (depth_ == kInOperation) {
      add_field(decoded(finish_text(last)));
    } else if (depth_ == kInCommit && (name_ == "id" || name_ == "id_base64") && !commit_.id()) {
      commit_.set_id(decoded(finish_text(last)));
    } else if (at_since()) {
      not_a_string();
    } else {
      reject(depth_ == kInCommit ? fmt::format("'{}' is unknown, repeated or not a list", name_)
                                 : "a string is out of place");
    }
    return true;
  }

  bool on_null(Status& /*status*/) {
    return (depth_ == kInCommit && (name_ == "id" || name_ == "since")) || not_a_string();
  }
  bool on_bool(bool /*value*/, Status& /*status*/) { return not_a_string(); }
  bool on_number_part(Text /*text*/, Status& /*status*/) {
    return at_since() || at_integer() || not_a_string();
  }
  bool on_int64(int64_t value, Text text, Status& status) {
    if (at_integer()) {
      add_field(std::to_string(value));
      return true;
    }
    return value < 0 ? not_a_string() : on_uint64(static_cast<uint64_t>(value), text, status);
  }
  bool on_uint64(uint64_t value, Text /*text*/, Status& /*status*/) {
    if (!at_since() || commit_.since()) not_a_string();
    commit_.set_since(value);
    return true;
  }
  bool on_double(auto /*value*/, Text /*text*/, Status& /*status*/) { return not_a_string(); }
  static bool on_document_begin(Status& /*status*/) { return true; }
  static bool on_document_end(Status& /*status*/) { return true; }
  // The parser's options allow no comments.
  static bool on_comment_part(Text /*text*/, Status& /*status*/) { return true; }
  static bool on_comment(Text /*text*/, Status& /*status*/) { return true; }

 private:
  static constexpr int kOutside = 0;
  static constexpr int kInCommit = 1;
  static constexpr int kInList = 2;
  static constexpr int kInOperation = 3;

  std::string finish_text(Text last) { return std::exchange(text_.append(last), {}); }
  [[nodiscard]] bool at_since() const { return depth_ == kInCommit && name_ == "since"; }
  [[nodiscard]] bool at_integer() const {
    return depth_ == kInOperation && (name_ == "amount" || name_ == "version");
  }
  [[noreturn]] bool not_a_string() const {
    if (at_integer()) reject(fmt::format("'{}' must be an integer of 64 bits", name_));
    reject(at_since() ? "'since' must be one version, as a whole number"
                      : "keys, values and ids must be strings");
  }

  // The bytes that the field's text stands for. Its name loses any suffix.
  std::string decoded(std::string text) {
    constexpr Bytes kSuffix = "_base64";
    if (!name_.ends_with(kSuffix)) return text;
    std::string bytes;
    if (!decode_base64(text, bytes)) reject(fmt::format("'{}' is not padded base64", name_));
    name_.resize(name_.size() - kSuffix.size());
    return bytes;
  }

  void add_field(std::string text) {
    if (fields_.size() == 3) reject("it has too many fields");
    fields_.emplace_back(name_, std::move(text));
  }

  Bytes field(Bytes name) {
    const auto found = std::ranges::find(fields_, name, &decltype(fields_)::value_type::first);
    if (found == fields_.end()) reject(fmt::format("'{}' is missing", name));
    return found->second;
  }

  void add_operation() {
    const OperationSyntax* syntax = find_operation(field("op"));
    if (syntax == nullptr) reject("'op' must be put, del, delrange, add, if or ifabsent");
    const Operation operation{syntax->kind, field(syntax->first),
                              syntax->second.empty() ? "" : field(syntax->second)};
    if (fields_.size() != 1 + syntax->operands()) reject("it has a field that its 'op' does not take");
    commit_.add(operation);
    fields_.clear();
    ++operations_;
  }

  Commit commit_;
  int depth_ = kOutside;
  size_t operations_ = 0;
  std::string name_;
  std::string text_;  // the parts so far of a key or string
  std::vector<std::pair<std::string, std::string>> fields_;
};

}  // namespace

Commit parse_json_commit(Bytes body) {
  size_t taken = body.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
  boost::json::basic_parser<CommitBuilder> parser{boost::json::parse_options()};
  boost::json::error_code error;
  taken += parser.write_some(/*more=*/false, body.data() + taken, body.size() - taken, error);
  if (error || taken < body.size()) {
    parser.handler().reject(fmt::format("the body is not valid JSON in UTF-8 at byte {}", taken + 1));
  }
  return parser.handler().take();
}

}  // namespace tidemark::server

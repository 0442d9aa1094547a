#include "server/http/json_commit.h"

#include <nlohmann/json.hpp>

#include "server/operation_syntax.h"
#include "text/encodings.h"

namespace tidemark::server {
namespace {

constexpr Bytes kUsage = R"(write {"id":"optional","operations":[{"op":"put","key":"k","value":"v"}]})";

class CommitBuilder : public nlohmann::json::json_sax_t {
 public:
  Commit take() {
    if (operations_ == 0) reject("the commit has no operation");
    return std::move(commit_);
  }

  bool start_object(size_t /*size*/) override {
    if (depth_ != kOutside && depth_ != kInList) reject("an object is out of place");
    ++depth_;
    return true;
  }
  bool end_object() override {
    if (depth_-- == kInOperation) add_operation();
    return true;
  }
  bool start_array(size_t /*size*/) override {
    if (depth_ != kInCommit || name_ != "operations") reject("an array is out of place");
    ++depth_;
    return true;
  }
  bool end_array() override {
    --depth_;
    return true;
  }
  bool key(std::string& name) override {
    name_ = name.substr(0, 32);
    return true;
  }
  bool string(std::string& text) override {
    if (depth_ == kInOperation) {
      add_field(std::move(text));
    } else if (depth_ == kInCommit && name_ == "id" && !commit_.id()) {
      commit_.set_id(text);
    } else {
      reject(depth_ == kInCommit ? fmt::format("'{}' is unknown, repeated or not a list", name_)
                                 : "a string is out of place");
    }
    return true;
  }

  bool null() override { return (depth_ == kInCommit && name_ == "id") || not_a_string(); }
  bool boolean(bool /*value*/) override { return not_a_string(); }
  bool number_integer(number_integer_t /*value*/) override { return not_a_string(); }
  bool number_unsigned(number_unsigned_t /*value*/) override { return not_a_string(); }
  bool number_float(number_float_t /*value*/, const std::string& /*text*/) override { return not_a_string(); }
  bool binary(binary_t& /*value*/) override { return not_a_string(); }
  bool parse_error(size_t position, const std::string& /*token*/,
                   const nlohmann::json::exception& /*error*/) override {
    reject(fmt::format("the body is not valid JSON in UTF-8 at byte {}", position));
  }

 private:
  static constexpr int kOutside = 0;
  static constexpr int kInCommit = 1;
  static constexpr int kInList = 2;
  static constexpr int kInOperation = 3;

  [[noreturn]] void reject(Bytes what) const {
    const std::string where = depth_ >= kInList ? fmt::format("operation {}: ", operations_ + 1) : "";
    fail(Code::kInvalid, "{}{}; {}", where, what, kUsage);
  }
  [[noreturn]] bool not_a_string() const { reject("keys, values and ids must be strings"); }

  void add_field(std::string text) {
    constexpr Bytes kSuffix = "_base64";
    if (name_.ends_with(kSuffix)) {
      std::string bytes;
      if (!decode_base64(text, bytes)) reject(fmt::format("'{}' is not padded base64", name_));
      text = std::move(bytes);
      name_.resize(name_.size() - kSuffix.size());
    }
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
    if (syntax == nullptr) reject("'op' must be put, del, delrange, if or ifabsent");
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
  std::vector<std::pair<std::string, std::string>> fields_;
};

}  // namespace

Commit parse_json_commit(Bytes body) {
  CommitBuilder builder;
  nlohmann::json::sax_parse(body, &builder);
  return builder.take();
}

}  // namespace tidemark::server

#include "server/http/http_message.h"

#include <algorithm>
#include <boost/beast/http/status.hpp>
#include <charconv>

#include "server/epochs.h"
#include "server/json_text.h"

namespace tidemark::server {
namespace {

// Values are users' bytes: no browser may run, sniff, frame or cache them, or lend them to another origin.
constexpr Bytes kSafetyHeaders =
    "Cache-Control: no-store\r\n"
    "X-Content-Type-Options: nosniff\r\n"
    "Cross-Origin-Resource-Policy: same-origin\r\n";

HttpStatus status_of(const Error& error) {
  switch (error.code()) {
    case Code::kInvalid:
      return HttpStatus::kBadRequest;
    case Code::kNoAuth:
      return HttpStatus::kUnauthorized;
    case Code::kReadOnly:
    case Code::kOutside:
    case Code::kNoPerm:
      return HttpStatus::kForbidden;
    case Code::kConflict:
      return HttpStatus::kConflict;
    case Code::kIdReused:
      return HttpStatus::kUnprocessable;
    case Code::kUnknown:
      return HttpStatus::kPreconditionFailed;
    case Code::kExpired:
    case Code::kAbandoned:
      return HttpStatus::kGone;
    case Code::kLoading:
    case Code::kFenced:
    case Code::kOffline:
      return HttpStatus::kUnavailable;
    case Code::kTimeout:
      return HttpStatus::kGatewayTimeout;
    case Code::kNoSpace:
      return HttpStatus::kInsufficientStorage;
    case Code::kIo:
    case Code::kCorrupt:
      break;
  }
  return HttpStatus::kInternalError;
}

}  // namespace

void HttpResponse::add_version(Version version, uint64_t epoch) {
  headers += fmt::format("Tidemark-Version: {}\r\n", version);
  if (epoch != 0) headers += fmt::format("Tidemark-Epoch: {}\r\n", epoch_text(epoch));
}

void HttpResponse::add_label(const Label& label) {
  add_version(label.version, epoch_at(label, label.version));
  headers += fmt::format("Tidemark-Restore-Id: {}\r\n", label.restore_id);
}

std::string HttpResponse::serialize(HttpFraming framing) const {
  const auto reason = boost::beast::http::obsolete_reason(static_cast<boost::beast::http::status>(status));
  std::string out =
      fmt::format("HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: {}\r\n{}{}\r\n",
                  static_cast<int>(status), Bytes(reason), content_type, body.size(),
                  framing.keep_alive ? "keep-alive" : "close", kSafetyHeaders, headers);
  if (!framing.head_only) out += body;
  return out;
}

HttpResponse error_response(const Error& error, HttpFraming framing) {
  HttpResponse response{.status = status_of(error)};
  response.body = fmt::format(R"({{"error":"{}","message":{}}})"
                              "\n",
                              code_name(error.code()), json_string(error.what()));
  if (framing.for_a_person) {
    response.content_type = kTextType;
    response.body = fmt::format("Tidemark cannot show this page: {}.\n", error.what());
  }
  if (const auto* own = dynamic_cast<const HttpError*>(&error)) {
    response.status = own->status();
    response.headers = own->headers();
  } else if (response.status == HttpStatus::kUnauthorized) {
    response.headers = "WWW-Authenticate: Basic realm=\"Tidemark\", charset=\"UTF-8\"\r\n";
  }
  return response;
}

std::string percent_decode(Bytes text, bool in_query) {
  std::string decoded;
  for (size_t i = 0; i < text.size(); ++i) {
    if (text[i] != '%') {
      decoded.push_back(in_query && text[i] == '+' ? ' ' : text[i]);
      continue;
    }
    const Bytes digits = text.substr(i + 1, 2);
    uint8_t byte = 0;
    if (std::from_chars(digits.begin(), digits.end(), byte, 16).ptr - digits.begin() != 2) {
      fail(Code::kInvalid, "a % in the URL is not followed by two hex digits; write a percent sign as %25");
    }
    decoded.push_back(static_cast<char>(byte));
    i += 2;
  }
  return decoded;
}

HttpQuery::HttpQuery(Bytes target, std::initializer_list<Bytes> known, Bytes repeated) {
  for (size_t at = target.find('?'); at != Bytes::npos;) {
    const size_t end = target.find('&', at + 1);
    const Bytes pair = target.substr(at + 1, end - at - 1);
    at = end;
    if (pair.empty()) continue;
    const size_t equals = pair.find('=');
    const std::string name = percent_decode(pair.substr(0, equals), true);
    if (known.size() == 0) fail(Code::kInvalid, "unknown parameter '{}'; this path takes none", name);
    if (std::ranges::find(known, name) == known.end()) {
      fail(Code::kInvalid, "unknown parameter '{}'; this path takes {}", name, fmt::join(known, ", "));
    }
    const Bytes value = equals == Bytes::npos ? "" : pair.substr(equals + 1);
    if (name != repeated && values_.contains(name))
      fail(Code::kInvalid, "the parameter '{}' is given twice", name);
    values_.emplace(name, percent_decode(value, true));
  }
}

std::optional<Bytes> HttpQuery::get(Bytes name) const {
  const auto found = values_.find(name);
  return found == values_.end() ? std::nullopt : std::optional<Bytes>(found->second);
}

std::vector<std::string> HttpQuery::all(Bytes name) const {
  std::vector<std::string> values;
  for (auto [each, end] = values_.equal_range(name); each != end; ++each) values.push_back(each->second);
  return values;
}

bool HttpQuery::flag(Bytes name, bool otherwise) const {
  const auto value = get(name);
  if (!value) return otherwise;
  if (value->empty() || value == "true" || value == "1") return true;
  if (value != "false" && value != "0") fail(Code::kInvalid, "{} must be true or false", name);
  return false;
}

}  // namespace tidemark::server

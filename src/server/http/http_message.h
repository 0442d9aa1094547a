// HTTP requests and responses, as the API's handlers see them.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "store/snapshot.h"

namespace tidemark::server {

enum class HttpStatus : uint16_t {
  kOk = 200,
  kTemporaryRedirect = 307,
  kBadRequest = 400,
  kUnauthorized = 401,
  kForbidden = 403,
  kNotFound = 404,
  kMethodNotAllowed = 405,
  kRequestTimeout = 408,
  kConflict = 409,
  kGone = 410,
  kPreconditionFailed = 412,
  kPayloadTooLarge = 413,
  kUnsupportedMediaType = 415,
  kUnprocessable = 422,
  kHeadersTooLarge = 431,
  kInternalError = 500,
  kUnavailable = 503,
  kGatewayTimeout = 504,
  kInsufficientStorage = 507,
};

// An error whose status does not follow from its code.
class HttpError : public Error {
 public:
  // `headers` is a literal of whole lines.
  HttpError(HttpStatus status, Code code, const std::string& message, Bytes headers = "")
      : Error(code, message), status_(status), headers_(headers) {}
  [[nodiscard]] Bytes headers() const { return headers_; }
  [[nodiscard]] HttpStatus status() const { return status_; }

 private:
  HttpStatus status_;
  Bytes headers_;
};

// The parts of a request's head that matter here. A missing header is empty.
struct HttpHead {
  std::string method;
  std::string target;
  std::string host;
  std::string origin;
  std::string fetch_site;
  std::string authorization;
  std::string content_type;
  bool has_condition = false;  // such as If-Match
  bool takes_html = false;

  [[nodiscard]] Bytes path() const { return Bytes(target).substr(0, target.find('?')); }
};

// What of a request shapes its response, whatever that says.
struct HttpFraming {
  bool keep_alive = false;
  bool head_only = false;
  bool for_a_person = false;  // a browser has asked for a page
};

// What JSON has added to a record beyond the framing that a Reader counts for any.
inline size_t json_overhead(size_t json_bytes, Bytes key, Bytes value) {
  constexpr size_t kCounted = 20;
  return json_bytes - key.size() - value.size() - kCounted;
}

constexpr Bytes kJsonType = "application/json";
constexpr Bytes kTextType = "text/plain; charset=utf-8";

struct HttpResponse {
  HttpStatus status = HttpStatus::kOk;
  Bytes content_type = kJsonType;
  std::string headers;  // whole lines
  std::string body;

  // An epoch of 0 is left out.
  void add_version(Version version, uint64_t epoch);
  void add_label(const Label& label);
  [[nodiscard]] std::string serialize(HttpFraming framing) const;
};

HttpResponse error_response(const Error& error, HttpFraming framing = {});

// Throws Error(kInvalid) for a bad escape. A plus sign is a space only in a query.
std::string percent_decode(Bytes text, bool in_query);

class HttpQuery {
 public:
  // Throws Error(kInvalid) for a parameter that is not `known`, or is given twice and is not `repeated`.
  HttpQuery(Bytes target, std::initializer_list<Bytes> known, Bytes repeated = {});
  // In the order given.
  [[nodiscard]] std::vector<std::string> all(Bytes name) const;
  [[nodiscard]] std::optional<Bytes> get(Bytes name) const;
  // A parameter without a value is true.
  [[nodiscard]] bool flag(Bytes name, bool otherwise) const;

 private:
  std::multimap<std::string, std::string, std::less<>> values_;
};

}  // namespace tidemark::server

#include "etcd/gateway.h"

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "base/printable.h"
#include "io/address.h"

namespace tidemark::etcd {
namespace {

namespace http = boost::beast::http;
using namespace std::chrono_literals;

constexpr auto kConnectTime = 1s;
constexpr auto kLookAgain = 25ms;
constexpr size_t kLongestReply = size_t{4} << 20;

void wait(ClientSocket& socket, bool to_write, const std::function<bool()>& is_wanted) {
  if (!is_wanted()) fail(Code::kTimeout, "no answer in time");
  socket.wait(to_write, kLookAgain);
}

http::response<http::string_body> receive(ClientSocket& socket, const std::function<bool()>& is_wanted) {
  http::response_parser<http::string_body> parser;
  parser.body_limit(kLongestReply);
  parser.eager(true);
  std::string input;
  while (!parser.is_done()) {
    std::array<char, 4096> block{};
    const size_t size = socket.read_some(block);
    if (size == 0) {
      wait(socket, false, is_wanted);
      continue;
    }
    input.append(block.data(), size);
    boost::system::error_code error;
    input.erase(0, parser.put(boost::asio::buffer(input), error));
    if ((error && error != http::error::need_more) || input.size() > kLongestReply)
      fail(Code::kIo, "the reply is not HTTP; give etcd's client URL, with the right scheme");
  }
  return parser.release();
}

}  // namespace

Gateway::Gateway(std::string url, const Access& access)
    : url_(std::move(url)), user_(access.user), password_(access.password) {
  if (url_.contains('@'))
    fail(Code::kInvalid, "an etcd URL may hold no credentials; give --etcd-user and --etcd-password-file");
  const bool tls = url_.starts_with("https://");
  if (url_.ends_with('/')) url_.pop_back();
  if (tls || url_.starts_with("http://")) address_ = url_.substr(url_.find("//") + 2);
  if (!address_.contains(':') || address_.contains('/'))
    fail(Code::kInvalid, "'{}' is not an etcd URL, such as https://etcd1:2379", url_);
  Address::parse(address_);
  if (!tls && !(access.ca_file.empty() && access.cert_file.empty()))
    fail(Code::kInvalid, "{} would not use the certificates given; write https://", url_);
  connection_ = {.tls = tls,
                 .tls_ca_file = access.ca_file,
                 .tls_cert_file = access.cert_file,
                 .tls_key_file = access.key_file,
                 .timeout = kConnectTime,
                 .hint = "Is that etcd's client URL, and does it need https or a certificate?"};
}

boost::json::object Gateway::call(Bytes path, const boost::json::object& request,
                                  const std::function<bool()>& is_wanted) {
  if (user_.empty()) return post(path, request, "", is_wanted);
  std::string token = (std::scoped_lock(mutex_), token_);
  try {
    if (!token.empty()) return post(path, request, token, is_wanted);
  } catch (const Error& error) {
    // A token lapses with time, a restart of etcd, or a change to any of its users.
    // Not only after a refusal: an etcd that was restored from a backup never answers a later token.
    if (const std::scoped_lock lock(mutex_); token_ == token) token_.clear();
    if (error.code() != Code::kNoAuth) throw;
  }
  const auto granted =
      post("/v3/auth/authenticate", {{"name", user_}, {"password", password_}}, "", is_wanted);
  token = granted.at("token").as_string();
  {
    const std::scoped_lock lock(mutex_);
    token_ = token;
  }
  return post(path, request, token, is_wanted);
}

boost::json::object Gateway::post(Bytes path, const boost::json::object& request, const std::string& token,
                                  const std::function<bool()>& is_wanted) const {
  const std::string body = serialize(request);
  const std::string message = fmt::format(
      "POST {} HTTP/1.1\r\nHost: {}\r\nContent-Type: application/json\r\nContent-Length: {}\r\n{}\r\n{}",
      path, address_, body.size(), token.empty() ? "" : fmt::format("Authorization: {}\r\n", token), body);
  ClientSocket socket(address_, connection_);
  for (Bytes rest = message; !rest.empty();) {
    const size_t size = socket.write_some(rest);
    if (size == 0) wait(socket, true, is_wanted);
    rest.remove_prefix(size);
  }

  const auto response = receive(socket, is_wanted);
  boost::system::error_code malformed;
  const boost::json::value reply = boost::json::parse(response.body(), malformed);
  const boost::json::object* fields = reply.if_object();
  if (response.result() == http::status::ok && fields != nullptr && fields->contains("header"))
    return *fields;
  const boost::json::value* reason = fields != nullptr ? fields->if_contains("message") : nullptr;
  const Bytes words =
      reason != nullptr && reason->is_string() ? Bytes(reason->get_string()) : response.body();
  fail(response.result_int() / 100 == 4 ? Code::kNoAuth : Code::kIo, "HTTP {}: {}", response.result_int(),
       printable(words.substr(0, std::min<size_t>(words.find('\n'), 200))));
}

}  // namespace tidemark::etcd

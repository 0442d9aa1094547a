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

constexpr auto kLookAgain = 25ms;
constexpr size_t kLongestReply = size_t{4} << 20;

// kReadOnly stands for a refusal that no login mends, as over a quota or a permission.
Code code_of(http::status status) {
  if (status == http::status::unauthorized || status == http::status::bad_request) return Code::kNoAuth;
  return http::to_status_class(status) == http::status_class::client_error ? Code::kReadOnly : Code::kIo;
}

void require_wanted(bool wanted) {
  if (!wanted) fail(Code::kAbandoned, "the answer is no longer wanted");
}

// `check` throws to end the wait.
http::response<http::string_body> exchange(ClientSocket& socket, Bytes message,
                                           const std::function<void()>& check) {
  const auto wait = [&](bool to_write) {
    check();
    socket.wait(to_write, kLookAgain);
  };
  while (!message.empty()) {
    const size_t size = socket.write_some(message);
    if (size == 0) wait(true);
    message.remove_prefix(size);
  }
  http::response_parser<http::string_body> parser;
  parser.body_limit(kLongestReply);
  parser.eager(true);
  std::string input;
  while (!parser.is_done()) {
    std::array<char, 4096> block{};
    const size_t size = socket.read_some(block);
    if (size == 0) {
      wait(false);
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
                 .order = &order_,
                 .hint = "Is that etcd's client URL, and does it need https or a certificate?"};
}

boost::json::object Gateway::call(Bytes path, const boost::json::object& request, const IsWanted& is_wanted) {
  if (user_.empty()) return post(path, request, "", is_wanted);
  try {
    if (const Login login = (std::scoped_lock(mutex_), login_))
      return post_as(login, path, request, is_wanted);
  } catch (const Error& error) {
    // A token lapses with time, a restart of etcd, or a change to any of its users.
    if (error.code() != Code::kNoAuth) throw;
  }
  return post_as(log_in(), path, request, is_wanted);
}

Gateway::Login Gateway::log_in() {
  std::unique_lock lock(mutex_);
  if (login_) return login_;
  std::promise<std::expected<std::string, Error>> token;
  Login login = login_ = std::make_shared<Login::element_type>(token.get_future());
  lock.unlock();
  try {
    const auto granted =
        post("/v3/auth/authenticate", {{"name", user_}, {"password", password_}}, "", [] { return true; });
    token.set_value(std::string(granted.at("token").as_string()));
  } catch (const std::exception& error) {
    // As etcd's own client does. Once it is enabled, a request without a token is refused, and logs in again.
    if (Bytes(error.what()).contains("authentication is not enabled")) {
      token.set_value("");
    } else {
      token.set_value(std::unexpected(Error(Code::kIo, error.what())));
    }
  }
  return login;
}

boost::json::object Gateway::post_as(const Login& login, Bytes path, const boost::json::object& request,
                                     const IsWanted& is_wanted) try {
  while (login->wait_for(kLookAgain) == std::future_status::timeout) require_wanted(is_wanted());
  const auto& token = login->get();
  if (!token) throw Error(token.error());
  return post(path, request, *token, is_wanted);
} catch (const Error& error) {
  // After silence too: an etcd that was restored from a backup never answers a later token.
  // With no token, any refusal may mean that logins have been turned on.
  const bool token_stands =
      error.code() == Code::kAbandoned || (error.code() == Code::kReadOnly && login->get() != "");
  if (const std::scoped_lock lock(mutex_); login_ == login && !token_stands) login_.reset();
  throw;
}

boost::json::object Gateway::post(Bytes path, const boost::json::object& request, const std::string& token,
                                  const IsWanted& is_wanted) {
  const std::string body = serialize(request);
  // Only by Accept does etcd know a request from its gateway. It would take any other that has no token for
  // one of the user that its own certificate names, and so not ask for a login.
  const std::string message = fmt::format(
      "POST {} HTTP/1.1\r\nHost: {}\r\nAccept: application/json\r\nContent-Type: application/json\r\n"
      "Content-Length: {}\r\n{}\r\n{}",
      path, address_, body.size(), token.empty() ? "" : fmt::format("Authorization: {}\r\n", token), body);
  const auto check_wanted = [&] { require_wanted(!stopping_ && is_wanted()); };
  check_wanted();
  ClientOptions options = connection_;
  options.timeout = std::chrono::ceil<std::chrono::milliseconds>(patience_.limit());
  options.while_connecting = check_wanted;
  http::response<http::string_body> response;
  try {
    ClientSocket socket(address_, options);
    const Instant sent = Instant::clock::now();
    response = exchange(socket, message, [&] {
      check_wanted();
      if (Instant::clock::now() - sent > options.timeout) fail(Code::kTimeout, "no answer in time");
    });
    patience_.note(Instant::clock::now() - sent);
    if (response.result() == http::status::ok) socket.note_good_answer();
  } catch (const Error& error) {
    if (error.code() == Code::kTimeout) patience_.note(options.timeout);
    throw;
  }

  boost::system::error_code malformed;
  const boost::json::value reply = boost::json::parse(response.body(), malformed);
  const boost::json::object* fields = reply.if_object();
  if (response.result() == http::status::ok && fields != nullptr && fields->contains("header"))
    return *fields;
  const boost::json::value* reason = fields != nullptr ? fields->if_contains("message") : nullptr;
  const Bytes words =
      reason != nullptr && reason->is_string() ? Bytes(reason->get_string()) : response.body();
  fail(code_of(response.result()), "HTTP {}: {}", response.result_int(),
       printable(words.substr(0, std::min<size_t>(words.find('\n'), 200))));
}

}  // namespace tidemark::etcd

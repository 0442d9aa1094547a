// What each HTTP path does. docs/http.md describes them.
#include <boost/beast/core/string.hpp>

#include "server/http/fleet_page.h"
#include "server/http/http_connection.h"
#include "server/http/http_guard.h"
#include "server/http/json_commit.h"
#include "status/node_status.h"

#include "server/epochs.h"
#include "server/http/metrics.h"
#include "server/numbers.h"
#include "server/status_report.h"
#include "text/encodings.h"

namespace tidemark::server {
namespace {

constexpr Bytes kKeysPath = "/v1/keys/";
constexpr std::chrono::milliseconds kDefaultWait{5000};
// A longer body takes more than about a quarter of a millisecond to parse.
constexpr size_t kLoopBodyBytes = 32 * kKiB;

void refuse_parameters(Bytes target) { std::ignore = HttpQuery(target, {}); }

HttpResponse read_key(const Snapshot& snapshot, Reader& reader, Bytes key) {
  HttpResponse response{.content_type = "application/octet-stream"};
  if (!reader.append_value(snapshot, key, {}, response.body)) {
    response =
        error_response(HttpError(HttpStatus::kNotFound, Code::kInvalid, "this version has no such key"));
  }
  response.add_label(snapshot.label());
  return response;
}

HttpResponse begin_records(const Snapshot& snapshot) {
  HttpResponse response{.body = fmt::format(R"({{"version":{},"restore_id":{},"records":[)",
                                            snapshot.version(), snapshot.label().restore_id)};
  response.add_label(snapshot.label());
  return response;
}

void append_record(std::string& body, Reader& reader, Bytes key, Bytes value) {
  const size_t before = body.size();
  if (body.back() != '[') body += ',';
  append_json_record(body, key, value);
  reader.charge(json_overhead(body.size() - before, key, value));
}

HttpResponse read_keys(const Snapshot& snapshot, Reader& reader, const std::vector<std::string>& keys) {
  HttpResponse response = begin_records(snapshot);
  std::string& body = response.body;
  reader.read_ahead_of(snapshot, std::vector<Bytes>(keys.begin(), keys.end()), [&](Bytes key) {
    if (std::string value; reader.append_value(snapshot, key, {}, value)) {
      reader.charge(key.size());
      append_record(body, reader, key, value);
    } else {
      body += body.back() == '[' ? "null" : ",null";
    }
  });
  body += "]}\n";
  return response;
}

HttpResponse read_range(const Snapshot& snapshot, Reader& reader, const RangeQuery& query) {
  HttpResponse response = begin_records(snapshot);
  std::string& body = response.body;
  const bool more =
      reader.scan(snapshot, query, [&](Bytes key, Bytes value) { append_record(body, reader, key, value); });
  body += fmt::format("],\"more\":{}}}\n", more);
  return response;
}

}  // namespace

void HttpConnection::authorize(const HttpHead& head) {
  const Bytes path = head.path();
  const bool posts = path == "/v1/commit" || path == "/v1/pin" || path == "/v1/unpin";
  // Probes carry no password and any Host, and learn only the node's state.
  const bool probes = path == "/healthz" || path == "/readyz" || path == "/primaryz";
  if (is_guest()) {
    require_open_to_guests(head);
  } else if (!probes) {
    refuse_other_origins(head, context());
    const Passwords& passwords = context().passwords;
    std::optional<Login> login = passwords.without_password();
    if (const auto given = credentials_in(head)) {
      login = check_password(passwords.user_meant(given->user, given->password), given->password,
                             [this] { advance([this] { admit(); }); });
    }
    if (!login) return;
    if (!login->valid()) {
      if (!head.authorization.empty()) counters().add(Count::kWrongPasswords);
      fail(Code::kNoAuth,
           "give a user's name and password as Basic credentials, or the node's password as a Bearer token");
    }
    logged_in_ = true;
    end_with(std::move(*login));
    if (posts) user()->require(path == "/v1/commit" ? Right::kWrite : Right::kRead);
  } else {
    logged_in_ |= !context().passwords.required();
    allow_time_to_log_in();
  }
  if (head.method != (posts ? "POST" : "GET")) {
    throw HttpError(
        HttpStatus::kMethodNotAllowed, Code::kInvalid,
        posts ? "this path takes only POST" : "this path takes only GET; write with POST /v1/commit",
        posts ? "Allow: POST\r\n" : "Allow: GET, HEAD\r\n");
  }
  if (posts && head.has_condition) {
    fail(
        Code::kInvalid,
        "If-Match, If-None-Match, If-Unmodified-Since and Idempotency-Key are not supported; a commit's body "
        "takes the operations if and ifabsent, and an id");
  }
  // No form can send this type, and no script of another origin may without asking first.
  if (path == "/v1/commit" &&
      !boost::beast::iequals(Bytes(head.content_type).substr(0, head.content_type.find_first_of("; ")),
                             kJsonType)) {
    throw HttpError(HttpStatus::kUnsupportedMediaType, Code::kInvalid, "send Content-Type: application/json");
  }
}

void HttpConnection::route(const HttpHead& head, std::string body) {
  const Bytes path = head.path();
  Context& shared = context();
  const auto report = [this](auto work) {
    once_step_is_confirmed([this, work] { respond_from_pool(ReadTier::kShort, work); });
  };
  if (path.starts_with(kKeysPath)) {
    get_key(head);
  } else if (path == "/v1/read") {
    get_keys(head);
  } else if (path == "/v1/range") {
    get_range(head);
  } else if (path == "/v1/changes") {
    get_changes(head);
  } else if (path == "/v1/commit") {
    refuse_parameters(head.target);
    forwards_writes() ? send_to_primary(Errand::kWrite, head, body) : post_commit(std::move(body));
  } else if (path == "/v1/pin" || path == "/v1/unpin") {
    if (!body.empty() && body != "{}")
      fail(Code::kInvalid, "this path takes no body; write /v1/pin?ttl_ms=N or /v1/unpin?version=N");
    path == "/v1/pin" ? post_pin(head) : post_unpin(head);
  } else if (path == "/v1/status") {
    const bool with_fleet = HttpQuery(head.target, {"fleet"}).flag("fleet", user()->sees_fleet());
    if (with_fleet) user()->require_sight_of_fleet();
    report([&shared, with_fleet](Reader&) {
      return HttpResponse{.body = status_json(shared, with_fleet) + "\n"};
    });
  } else if (path == "/v1/lag") {
    refuse_parameters(head.target);
    user()->require_sight_of_fleet();
    respond({.body = shared.lag_history.to_json() + "\n"});
  } else if (path == "/metrics") {
    user()->require_sight_of_fleet();
    report(
        [&shared](Reader&) { return HttpResponse{.content_type = kMetricsType, .body = metrics(shared)}; });
  } else if (path == "/healthz") {
    respond({.content_type = kTextType, .body = "ok\n"});
  } else if (path == "/readyz") {
    refuse_parameters(head.target);
    get_readiness();
  } else if (path == "/primaryz") {
    refuse_parameters(head.target);
    get_primacy();
  } else if (const auto file = fleet_page_file(path)) {
    user()->require_sight_of_fleet();
    respond(*file);
  } else {
    throw HttpError(HttpStatus::kNotFound, Code::kInvalid,
                    "no such path; the API has /v1/keys/KEY, /v1/read, /v1/range, /v1/changes, /v1/commit, "
                    "/v1/pin, /v1/unpin and /v1/status");
  }
}

void HttpConnection::get_readiness() {
  const NodeStatus status = context().node.status(false);
  respond({.status = status.ready ? HttpStatus::kOk : HttpStatus::kUnavailable,
           .content_type = kTextType,
           .body = fmt::format("{}\n", state_name(status.state))});
}

void HttpConnection::get_key(const HttpHead& head) {
  const std::string key = percent_decode(head.path().substr(kKeysPath.size()), false);
  read_when_ready(
      head, HttpQuery(head.target, {"at", "latest", "min_version", "epoch", "timeout_ms"}),
      [&](const SliceRanges& held) { return held.contains(key); },
      [key](const Snapshot& snapshot, Reader& reader) { return read_key(snapshot, reader, key); });
}

void HttpConnection::get_keys(const HttpHead& head) {
  const HttpQuery query(head.target, {"key", "at", "latest", "min_version", "epoch", "timeout_ms"}, "key");
  const std::vector<std::string> keys = query.all("key");
  if (keys.empty()) fail(Code::kInvalid, "no key is given; write /v1/read?key=KEY&key=KEY");
  const auto is_enough = [&](const SliceRanges& held) {
    return std::ranges::all_of(keys, [&](Bytes key) { return held.contains(key); });
  };
  read_when_ready(head, query, is_enough, [keys](const Snapshot& snapshot, Reader& reader) {
    return read_keys(snapshot, reader, keys);
  });
}

void HttpConnection::get_range(const HttpHead& head) {
  const HttpQuery query(
      head.target, {"start", "end", "limit", "rev", "at", "latest", "min_version", "epoch", "timeout_ms"});
  RangeQuery range{
      .range = {std::string(query.get("start").value_or("")), std::string(query.get("end").value_or(""))},
      .direction = query.flag("rev", false) ? Direction::kBackward : Direction::kForward};
  if (const auto limit = query.get("limit")) range.limit = require_number(*limit, "limit");
  const auto is_enough = [&](const SliceRanges& held) { return held.covers(range.range); };
  read_when_ready(head, query, is_enough, [range](const Snapshot& snapshot, Reader& reader) {
    return read_range(snapshot, reader, range);
  });
}

void HttpConnection::once_reached(const HttpQuery& query, std::function<void()> then) {
  const auto version = query.get("min_version");
  if (version && query.get("at")) fail(Code::kInvalid, "give either at or min_version");
  const auto epoch = query.get("epoch");
  if (epoch && !version) fail(Code::kInvalid, "epoch needs min_version");
  const auto timeout = query.get("timeout_ms");
  const auto patience = timeout ? require_milliseconds(*timeout, "timeout_ms") : kDefaultWait;
  demand({epoch ? require_epoch(*epoch) : 0, version ? require_number(*version, "min_version") : 0});
  const Point own = on_follower() && !query.get("at") ? newest_own_write() : Point();
  if (!version && own.none()) return then();
  wait_for_version(own.version > least().version ? own : least(), patience,
                   [this, then = std::move(then)](const std::expected<Label, Error>& reached) {
                     or_error([&] {
                       if (!reached) throw Error(reached.error());
                       then();
                     });
                   });
}

void HttpConnection::read_when_ready(const HttpHead& head, const HttpQuery& query, const IsEnough& is_enough,
                                     Read read) {
  if (query.flag("latest", false) || is_guest()) return read_latest(head, query, std::move(read));
  const auto at = query.get("at");
  if (!at && lacks_own_writes()) return send_to_primary(Errand::kReadOfOwnWrite, head, {});
  const SnapshotPtr pinned = at && !query.get("min_version")
                                 ? context().node.replica().pinned(require_number(*at, "at"), is_enough)
                                 : nullptr;
  once_reached(query,
               [this, pinned, read = std::move(read)] { read_now(pinned ? pinned : current_view(), read); });
}

void HttpConnection::read_now(const SnapshotPtr& snapshot, Read read) {
  const auto tier = try_read_on_loop([&](Reader& reader) { respond(read(*snapshot, reader)); });
  if (!tier) return;
  respond_from_pool(*tier,
                    [snapshot, read = std::move(read)](Reader& reader) { return read(*snapshot, reader); });
}

void HttpConnection::post_commit(std::string body) {
  if (body.size() <= kLoopBodyBytes) {
    commit(parse_json_commit(body));
    return;
  }
  Claim claim(context().budget);
  claim.set(body.size());
  run_on_pool<Commit>(
      ReadTier::kLong,
      [body = std::move(body), claim = std::move(claim)](Reader& reader) {
        reader.charge(body.size());
        return parse_json_commit(body);
      },
      [this](std::expected<Commit, Error> parsed) {
        or_error([&] {
          if (!parsed) throw refusal_of_unread_commit(parsed.error());
          commit(std::move(*parsed));
        });
      });
}

void HttpConnection::reply_to_commit(const CommitResult& result) {
  if (result.error) {
    respond(refusal_of_commit(*result.error));
    return;
  }
  HttpResponse response{.body = fmt::format("{{\"version\":{}}}\n", result.version)};
  // The commit stands even if the node has been fenced since.
  const SnapshotPtr view = view_if_any(context().node.replica());
  response.add_version(result.version, view ? epoch_at(view->label(), result.version) : 0);
  respond(response);
}

void HttpConnection::post_pin(const HttpHead& head) {
  const HttpQuery query(head.target, {"ttl_ms", "min_version", "epoch", "timeout_ms"});
  const auto text = query.get("ttl_ms");
  once_reached(query, [this, ttl = text ? require_milliseconds(*text, "ttl_ms", 1) : kDefaultPin] {
    const Label label = current_view(ttl)->label();
    HttpResponse response{.body = fmt::format("{{\"version\":{},\"restore_id\":{},\"commit_time_ms\":{}}}\n",
                                              label.version, label.restore_id, label.commit_time_ms)};
    response.add_label(label);
    respond(response);
  });
}

void HttpConnection::post_unpin(const HttpHead& head) {
  const HttpQuery query(head.target, {"version"});
  const Version version = require_number(query.get("version").value_or(""), "version");
  const bool unpinned = context().node.replica().unpin(version, user()->pin_owner());
  respond({.body = fmt::format("{{\"unpinned\":{}}}\n", unpinned)});
}

}  // namespace tidemark::server

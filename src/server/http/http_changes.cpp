// GET /v1/changes. Its operations have the form that POST /v1/commit takes.
#include "server/http/http_connection.h"
#include "server/numbers.h"
#include "text/encodings.h"

namespace tidemark::server {
namespace {

HttpResponse read_changes(const Snapshot& snapshot, Reader& reader, const ChangesQuery& query) {
  // The list cannot be cut once it is made, and escapes can make it six times as large.
  const Changes changes = reader.changes(snapshot, query, kMaxRangeBytes / 2);
  HttpResponse response;
  response.add_label(snapshot.label());
  std::string& body = response.body;
  body = fmt::format(R"({{"version":{},"restore_id":{},"operations":[)", snapshot.version(),
                     snapshot.label().restore_id);
  for (const Change& change : changes.list) {
    const size_t before = body.size();
    const bool put = change.kind == Change::Kind::kPut;
    if (body.back() != '[') body += ',';
    body += put ? R"({"op":"put",)" : R"({"op":"delrange",)";
    append_json_member(body, put ? "key" : "start", change.key);
    body += ',';
    append_json_member(body, put ? "value" : "end", change.value);
    body += '}';
    reader.charge(json_overhead(body.size() - before, change.key, change.value));
  }
  body += "],";
  if (changes.next) {
    append_json_member(body, "next", *changes.next);
  } else {
    body += R"("next":null)";
  }
  body += "}\n";
  return response;
}

}  // namespace

void HttpConnection::get_changes(const HttpHead& head) {
  const HttpQuery query(head.target, {"since", "start", "end", "limit", "block_ms", "at", "min_version",
                                      "epoch", "timeout_ms"});
  ChangesRequest request{
      .query = {require_number(query.get("since").value_or(""), "since"),
                changes_range(query.get("start").value_or(""), query.get("end").value_or("")),
                kDefaultRangeLimit}};
  if (const auto limit = query.get("limit")) request.query.limit = require_number(*limit, "limit", 1);
  if (const auto block = query.get("block_ms")) request.block = require_milliseconds(*block, "block_ms");
  Read read = [asked = request.query](const Snapshot& snapshot, Reader& reader) {
    return read_changes(snapshot, reader, asked);
  };
  const auto is_enough = [&](const SliceRanges& held) { return held.covers(request.query.range); };
  if (query.get("at")) return read_when_ready(head, query, is_enough, std::move(read));
  once_reached(query, [this, request, read = std::move(read)] {
    wait_for_changes(request, [this, read](const std::expected<void, Error>& waited) {
      or_error([&] {
        if (!waited) throw Error(waited.error());
        read_now(current_view(), read);
      });
    });
  });
}

}  // namespace tidemark::server

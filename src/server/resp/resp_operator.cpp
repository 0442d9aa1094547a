// The RESP commands behind the operator's tools: status, backups, delta files and damage.
#include "base/attempt.h"
#include "base/printable.h"
#include "replica/primary/lost_page.h"
#include "server/resp/resp_connection.h"
#include "server/status_report.h"
#include "status/node_status.h"

namespace tidemark::server {
namespace {

// The chunks that are encoded ahead, and the encoder. A quarter of a small budget stands for it.
constexpr size_t kDownloadBytes = 10 * kMiB;

std::string as_bulk(Bytes bytes) {
  std::string reply;
  resp::put_bulk(reply, bytes);
  return reply;
}

// Nothing, unless it is a well-formed DELTA MAKE.
std::optional<TicketTerms> terms_of_delta(Arguments request) {
  if (request.size() < 3 || !is_word(request[1], "MAKE")) return std::nullopt;
  TicketTerms terms;
  size_t next = 3;
  const auto value_of = [&](Bytes word) -> std::optional<std::string> {
    if (next + 2 > request.size() || !is_word(request[next], word)) return std::nullopt;
    next += 2;
    return std::string(request[next - 1]);
  };
  const auto has = [&](Bytes word) {
    if (next == request.size() || !is_word(request[next], word)) return false;
    ++next;
    return true;
  };
  terms.slice = value_of("SLICE");
  terms.trusted = !terms.slice && has("TRUST");
  terms.token = value_of("FOR");
  terms.plain = has("PLAIN");
  return next == request.size() ? std::optional(terms) : std::nullopt;
}

}  // namespace

void RespConnection::info(Arguments /*request*/) {
  once_step_is_confirmed([this] {
    std::string lines = status_lines(context());
    // In Sentinel mode, ioredis drops a connection unless the last role in its first INFO is Redis's word.
    if (std::exchange(awaits_role_check_, false)) {
      const NodeStatus node = context().node.status(false);
      told_of_lead_ |= node.group && node.role == Role::kPrimary;
      if (node.group) lines += node.role == Role::kPrimary ? "role:master\r\n" : "role:slave\r\n";
    }
    resp::put_bulk(out(), lines);
  });
}

void RespConnection::status(Arguments request) {
  if (request.size() == 1)
    return once_step_is_confirmed([this] { resp::put_bulk(out(), status_json(context(), false)); });
  if (is_word(request[1], "MEMORY")) {
    reply_from_pool(ReadTier::kShort,
                    [&context = context()](Reader&) { return as_bulk(memory_json(context)); });
    return;
  }
  if (!is_word(request[1], "FLEET")) fail(Code::kInvalid, "syntax error; write STATUS [FLEET|MEMORY]");
  user()->require_sight_of_fleet();
  once_step_is_confirmed([this] {
    reply_from_pool(ReadTier::kShort,
                    [&context = context()](Reader&) { return as_bulk(status_json(context, true)); });
  });
}

void RespConnection::end_download() {
  download_.reset();
  download_claim_.set(0);
}

void RespConnection::start_download(const std::function<void(Done<std::unique_ptr<Download>>)>& start) {
  using Started = std::unique_ptr<Download>;
  end_download();
  download_claim_.require(std::min(kDownloadBytes, context().budget.limit() / 4));
  start(resume_with<Started>([this](std::expected<Started, Error> started) {
    if (!started) {
      end_download();
      return reply_with_error(started.error());
    }
    download_ = std::move(*started);
    resp::put_integer(out(), download_->version());
  }));
}

void RespConnection::backup(Arguments request) {
  Node& node = context().node;
  if (request.size() == 1) return start_download([&](auto done) { node.backup(std::move(done)); });
  if (!asks(request, "SLICE", 1)) fail(Code::kInvalid, "syntax error; write BACKUP [SLICE name]");
  start_download([&](auto done) { node.back_up_slice(std::string(request[2]), std::move(done)); });
}

void RespConnection::next(Arguments /*request*/) {
  if (!download_) fail(Code::kInvalid, "nothing is being downloaded; send BACKUP or DELTA MAKE first");
  download_->next(resume_with<Download::Piece>([this](const std::expected<Download::Piece, Error>& piece) {
    if (!piece || piece->last) end_download();
    if (!piece) {
      reply_with_error(piece.error());
      return;
    }
    resp::put_array(out(), 3);
    resp::put_bulk(out(), piece->bytes);
    resp::put_integer(out(), piece->permille);
    resp::put_integer(out(), piece->last ? 1 : 0);
  }));
}

// Damage that a ticket leaves out costs a whole trip, and listing much of it takes seconds.
void RespConnection::ticket(Arguments /*request*/) {
  context().node.replica().list_damage(resume_with<void>([this](const std::expected<void, Error>& listed) {
    if (!listed) return reply_with_error(listed.error());
    const auto made = attempt([&] { return context().node.ticket(); });
    if (!made) return reply_with_error(made.error());
    resp::put_bulk(out(), *made);
  }));
}

void RespConnection::delta(Arguments request) {
  if (const auto terms = terms_of_delta(request)) {
    start_download(
        [&](auto done) { context().node.make_delta(std::string(request[2]), *terms, std::move(done)); });
  } else if (asks(request, "BEGIN", 0)) {
    upload_.reset();
    upload_ = context().node.apply_delta();
    resp::put_status(out(), "OK");
  } else if (!asks(request, "WRITE", 1) && !asks(request, "FINISH", 0)) {
    fail(Code::kInvalid,
         "syntax error; write DELTA MAKE ticket [SLICE name | TRUST] [FOR token] [PLAIN], DELTA BEGIN, DELTA "
         "WRITE bytes or DELTA FINISH");
  } else if (!upload_) {
    fail(Code::kInvalid, "no delta is being applied; send DELTA BEGIN first");
  } else if (asks(request, "WRITE", 1)) {
    Claim claim(context().budget);
    claim.set(request[2].size());  // in place of the input's
    upload_->write(
        std::string(request[2]),
        resume_with<void>([this, claim = std::move(claim)](const std::expected<void, Error>& written) {
          if (written) {
            resp::put_status(out(), "OK");
          } else {
            upload_.reset();
            reply_with_error(written.error());
          }
        }));
  } else {
    upload_->finish(resume_with<Version>([this](std::expected<Version, Error> version) {
      upload_.reset();
      or_error<Version>([this](Version served) { resp::put_integer(out(), served); })(std::move(version));
    }));
  }
}

void RespConnection::forget(Arguments request) {
  auto reply = or_error<void>([this] { resp::put_status(out(), "OK"); });
  if (request.size() == 3 && is_word(request[1], "FOLLOWER")) {
    context().node.forget_follower(std::string(request[2]), resume_with<void>(std::move(reply)));
  } else if (request.size() == 2 && is_word(request[1], "OLD-PRIMARY")) {
    context().node.forget_old_primary(resume_with<void>(std::move(reply)));
  } else {
    fail(Code::kInvalid, "syntax error; write FORGET FOLLOWER name or FORGET OLD-PRIMARY");
  }
}

void RespConnection::damage(Arguments /*request*/) {
  const std::vector<Damage> pages = unreadable_parts(context().node.replica().damage());
  resp::put_array(out(), pages.size());
  for (const Damage& page : pages) {
    resp::put_array(out(), 4);
    for (const std::string& text : {page_name(page), page.range.low, page.range.high})
      resp::put_bulk(out(), text);
    resp::put_integer(out(), page.birth);
  }
}

void RespConnection::give_up(Arguments request) {
  const std::vector<Damage> pages = unreadable_parts(context().node.replica().damage());
  Commit commit;
  for (size_t i = 1; i < request.size(); ++i) {
    const auto page = std::ranges::find(pages, request[i], page_name);
    if (page == pages.end()) {
      fail(Code::kInvalid,
           "{} is no damaged page of this node, perhaps since it was mended; nothing was given up",
           printable(request[i].substr(0, 32)));
    }
    if (const std::string holders = context().node.replica().other_holders(*page); !holders.empty()) {
      fail(Code::kInvalid,
           "these members may still have page {}: {}; nothing was given up. Start any that is down, or "
           "remove it from the group",
           page_name(*page), printable(holders));
    }
    commit.clear_page(page->range, page->birth);
  }
  auto reply =
      resume_with<Version>(or_error<Version>([this](Version made) { resp::put_integer(out(), made); }));
  context().node.commit({std::move(commit)},
                        [reply = std::move(reply)](std::vector<CommitResult> results) mutable {
                          if (const auto& error = results.front().error)
                            return reply(std::unexpected(*error));
                          reply(results.front().version);
                        });
}

}  // namespace tidemark::server

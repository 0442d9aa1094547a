// The RESP commands that say who may follow, and which keys they get: tokens and slices.
#include <boost/json/serialize.hpp>

#include "node/rotation.h"
#include "server/resp/resp_connection.h"
#include "server/slice_report.h"
#include "status/node_status.h"

namespace tidemark::server {
namespace {

SliceRanges parse_ranges(Arguments words) {
  std::vector<KeyRange> ranges;
  while (!words.empty()) {
    if (is_word(words[0], "PREFIX") && words.size() >= 2) {
      ranges.push_back(prefix_range(words[1]));
      words = words.subspan(2);
    } else if (is_word(words[0], "RANGE") && words.size() >= 3) {
      ranges.push_back({std::string(words[1]), std::string(words[2])});
      words = words.subspan(3);
    } else {
      fail(Code::kInvalid, "syntax error at {}; write SLICE SET name [PREFIX prefix | RANGE start end] ...",
           shown(words[0]));
    }
  }
  return SliceRanges(ranges);
}

std::optional<TokenOrder> parse_token_order(Arguments request) {
  if (request.size() % 2 == 0 || !is_word(request[1], "ISSUE")) return std::nullopt;
  TokenOrder order{std::string(request[2])};
  for (size_t i = 3; i < request.size(); i += 2) {
    if (is_word(request[i], "WRITE")) {
      order.write_prefixes.emplace_back(request[i + 1]);
    } else if (is_word(request[i], "SLICE") && !order.slice) {
      order.slice = request[i + 1];
    } else {
      return std::nullopt;
    }
  }
  return order;
}

}  // namespace

void RespConnection::token(Arguments request) {
  Node& node = context().node;
  const auto reply_ok = [&] {
    return resume_with<void>(or_error<void>([this] { resp::put_status(out(), "OK"); }));
  };
  const auto reply_with_token = [&] {
    return resume_with<std::string>(
        or_error<std::string>([this](const std::string& token) { resp::put_bulk(out(), token); }));
  };
  if (auto order = parse_token_order(request)) {
    node.issue_token(std::move(*order), reply_with_token());
  } else if (asks(request, "REVOKE", 1)) {
    node.revoke_token(std::string(request[2]), reply_ok());
  } else if (asks(request, "CONFIRM", 0)) {
    node.confirm_tokens(reply_ok());
  } else if (asks(request, "LIST", 0)) {
    using Rows = std::vector<TokenRow>;
    node.list_tokens(resume_with<Rows>(
        or_error<Rows>([this](const Rows& tokens) { resp::put_bulk(out(), tokens_json(tokens)); })));
  } else {
    fail(Code::kInvalid,
         "syntax error; write TOKEN ISSUE name [SLICE slice] [WRITE prefix]..., TOKEN REVOKE name, TOKEN "
         "LIST or TOKEN CONFIRM");
  }
}

void RespConnection::key(Arguments request) {
  RotationStep step;
  if (asks(request, "STAGE", 1)) {
    step = {RotationStep::Kind::kStage, std::string(request[2])};
  } else if (asks(request, "SWITCH", 2)) {
    step = {RotationStep::Kind::kSwitch, std::string(request[2]), std::string(request[3])};
  } else if (asks(request, "PREPARE-TO-ABANDON", 0)) {
    step = {RotationStep::Kind::kPrepareToAbandon};
  } else if (!asks(request, "PREPARE", 0)) {
    fail(Code::kInvalid, "syntax error; use 'tidemark key rotate'");
  }
  context().node.rotate_key(step, resume_with<std::string>(or_error<std::string>(
                                      [this](const std::string& answer) { resp::put_bulk(out(), answer); })));
}

void RespConnection::slice(Arguments request) {
  Node& node = context().node;
  const auto reply_ok = [&] {
    return resume_with<void>(or_error<void>([this] { resp::put_status(out(), "OK"); }));
  };
  if (is_word(request[1], "SET") && request.size() > 2) {
    const SliceRanges ranges = parse_ranges(request.subspan(3));
    node.define_slice(std::string(request[2]), ranges, reply_ok());
  } else if (asks(request, "REMOVE", 1)) {
    node.remove_slice(std::string(request[2]), reply_ok());
  } else if (asks(request, "GET", 1)) {
    node.find_slice(std::string(request[2]),
                    resume_with<SlicePtr>(or_error<SlicePtr>([this](const SlicePtr& found) {
                      resp::put_bulk(out(), serialize(describe_slice(found)));
                    })));
  } else if (asks(request, "LIST", 0)) {
    using Slices = std::vector<SlicePtr>;
    node.list_slices(resume_with<Slices>(or_error<Slices>([this](Slices slices) {
      resp::put_bulk(out(), slices_json(std::move(slices), context().node.status(true).fleet));
    })));
  } else {
    fail(Code::kInvalid,
         "syntax error; write SLICE SET name ..., SLICE GET name, SLICE REMOVE name or SLICE LIST");
  }
}

}  // namespace tidemark::server

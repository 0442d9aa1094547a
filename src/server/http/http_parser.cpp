#include "server/http/http_parser.h"

namespace tidemark::server {

using boost::beast::iequals;
using Field = boost::beast::http::field;

void HttpParser::on_request_impl(boost::beast::http::verb /*verb*/, Text method, Text target, int /*version*/,
                                 Status& /*status*/) {
  head.method = std::string(method);
  head.target = std::string(target);
  head_bytes_ += method.size() + target.size();
}

void HttpParser::on_field_impl(Field field, Text name, Text value, Status& /*status*/) {
  if (is_header_done()) return;  // a trailer
  const auto keep_first = [&](std::string& kept) {
    if (!kept.empty()) return;
    kept = std::string(value);
    head_bytes_ += value.size();
  };
  if (field == Field::host) keep_first(head.host);
  if (field == Field::origin) keep_first(head.origin);
  if (field == Field::authorization) keep_first(head.authorization);
  if (field == Field::content_type) keep_first(head.content_type);
  if (iequals(name, "Sec-Fetch-Site")) keep_first(head.fetch_site);
  head.has_condition |= field == Field::if_match || field == Field::if_none_match ||
                        field == Field::if_unmodified_since || iequals(name, "Idempotency-Key");
  if (field == Field::accept) head.takes_html = value.starts_with("text/html");
  if (field == Field::expect) expects_continue = iequals(value, "100-continue");
  if (field == Field::transfer_encoding)
    has_unknown_coding |= std::exchange(has_coding_, true) || !iequals(value, "chunked");
}

void HttpParser::on_body_init_impl(const boost::optional<uint64_t>& length, Status& /*status*/) {
  body.reserve(length.value_or(0));
}

size_t HttpParser::on_body_impl(Text piece, Status& /*status*/) {
  body.append(piece.data(), piece.size());
  return piece.size();
}

}  // namespace tidemark::server

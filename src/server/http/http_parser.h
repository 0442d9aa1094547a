// Parses one HTTP request. It keeps the body, and of the head only what an HttpHead has.
#pragma once

#include <boost/beast/http/basic_parser.hpp>

#include "server/http/http_message.h"

namespace tidemark::server {

class HttpParser final : public boost::beast::http::basic_parser<true> {
 public:
  HttpHead head;
  std::string body;
  bool expects_continue = false;
  // Beast ignores codings other than chunked, and would take the body for the next request.
  bool has_unknown_coding = false;

  [[nodiscard]] size_t head_bytes() const { return head_bytes_; }

 private:
  using Text = boost::beast::string_view;
  using Status = boost::beast::error_code;

  void on_request_impl(boost::beast::http::verb verb, Text method, Text target, int version,
                       Status& status) override;
  void on_field_impl(boost::beast::http::field field, Text name, Text value, Status& status) override;
  void on_body_init_impl(const boost::optional<uint64_t>& length, Status& status) override;
  size_t on_body_impl(Text piece, Status& status) override;
  size_t on_chunk_body_impl(uint64_t /*left*/, Text piece, Status& status) override {
    return on_body_impl(piece, status);
  }
  void on_response_impl(int /*code*/, Text /*reason*/, int /*version*/, Status& /*status*/) override {}
  void on_header_impl(Status& /*status*/) override {}
  void on_chunk_header_impl(uint64_t /*size*/, Text /*extensions*/, Status& /*status*/) override {}
  void on_finish_impl(Status& /*status*/) override {}

  size_t head_bytes_ = 0;
  bool has_coding_ = false;
};

}  // namespace tidemark::server

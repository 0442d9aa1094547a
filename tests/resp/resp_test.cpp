#include <gmock/gmock.h>

#include "resp/reply_parser.h"
#include "resp/request_parser.h"
#include "resp/writer.h"

namespace tidemark::resp {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using Words = std::vector<std::string>;

constexpr RequestLimits kLimits{.max_bytes = 200, .max_arguments = 8, .max_argument_bytes = 80};

// Feeds the stream in pieces, each time from new memory. A skipped request shows as {"too large"}.
std::vector<Words> requests_in(Bytes stream, size_t piece) {
  RequestParser parser;
  std::vector<Words> requests;
  std::string buffered;
  for (size_t at = 0; at < stream.size(); at += piece) {
    buffered = buffered + std::string(stream.substr(at, piece));
    while (true) {
      try {
        const size_t size = parser.parse(buffered, kLimits);
        if (size == 0) break;
        if (!parser.arguments().empty())
          requests.emplace_back(parser.arguments().begin(), parser.arguments().end());
        buffered = buffered.substr(size);
      } catch (const Error&) {
        if (!parser.skipping()) throw;
        requests.push_back({"too large"});
      }
    }
  }
  return requests;
}

TEST(RequestParser, GivesTheSameRequestsHoweverTheStreamIsCut) {
  const std::string long_word(80, 'x');
  std::string stream = "\r\n\n*0\r\n*-1\r\nPING\n  set \"a b\\x00\\n\" 'it\\'s' \"\"\r\n";
  put_request(stream, {"PUT", "", "\r\n\0$"s});
  put_request(stream, {"PUT", long_word + "x", "after"});
  put_request(stream, {long_word, long_word, long_word, ""});
  put_request(stream, {"LAST"});
  for (size_t piece = 1; piece <= stream.size(); ++piece) {
    ASSERT_THAT(requests_in(stream, piece),
                ElementsAre(Words{"PING"}, Words{"set", "a b\0\n"s, "it's", ""}, Words{"PUT", "", "\r\n\0$"s},
                            Words{"too large"}, Words{"too large"}, Words{"LAST"}))
        << piece;
  }
}

TEST(RequestParser, RefusesWhatItCannotFollow) {
  for (const std::string& stream :
       {"*x\r\n"s, "*1\r\n:1\r\n"s, "*1\r\n$-1\r\n"s, "*1\r\n$1\r\nab\r\n"s, "*9\r\n"s, "*1\rx"s, "*\r\n"s,
        "*1\r\n$99999999999\r\n"s, "*" + std::string(40, '1'), "say \"open\n"s, "say \"a\"b\n"s,
        std::string(200, 'a'), "*2\r\n$81\r\n" + std::string(83, 'a') + "junk"}) {
    EXPECT_THROW(requests_in(stream, 1), Error) << stream;
    EXPECT_THROW(requests_in(stream, stream.size()), Error) << stream;
  }
}

TEST(ReplyParser, ReadsWhatTheWriterWrote) {
  std::string stream;
  put_array(stream, 5);
  put_integer(stream, 9007199254740991);
  put_nil(stream, Protocol::kResp2);
  put_nil(stream, Protocol::kResp3);
  put_map(stream, 1, Protocol::kResp3);
  put_status(stream, "OK");
  put_bulk(stream, "a\r\nb");
  put_error(stream, "ERR", "one\r\n+line");

  ReplyParser parser;
  Reply reply;
  for (size_t size = 0; size < stream.size(); ++size)
    ASSERT_EQ(parser.parse(stream.substr(0, size), reply), 0);
  ASSERT_EQ(parser.parse(stream, reply), stream.size());
  ASSERT_EQ(reply.elements.size(), 5);
  EXPECT_EQ(reply.elements[0].integer, 9007199254740991);
  EXPECT_EQ(reply.elements[1].type, Reply::Type::kNil);
  EXPECT_EQ(reply.elements[2].type, Reply::Type::kNil);
  EXPECT_EQ(reply.elements[3].elements.at(1).text, "a\r\nb");
  EXPECT_EQ(reply.elements[4].type, Reply::Type::kError);
  EXPECT_EQ(reply.elements[4].text, "ERR one  +line");
}

TEST(ReplyParser, TrustsNoStatedCountOrDepth) {
  Reply reply;
  EXPECT_EQ(ReplyParser().parse("*4000000000\r\n", reply), 0);
  EXPECT_THROW(ReplyParser().parse("HTTP/1.1 400\r\n", reply), Error);
  std::string deep;
  for (int i = 0; i < 100; ++i) put_array(deep, 1);
  EXPECT_THROW(ReplyParser().parse(deep + ":1\r\n", reply), Error);
}

}  // namespace
}  // namespace tidemark::resp

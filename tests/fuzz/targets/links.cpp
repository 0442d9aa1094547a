// What a link's transport takes from the other end, below its messages.
#include "fuzz/targets/target.h"
#include "net/gatherer.h"
#include "support/sim_environment.h"

namespace tidemark::fuzz {
namespace {

class Taker final : public MailboxLink {
 public:
  using MailboxLink::MailboxLink;

 private:
  void transmit(Message /*message*/) override {}
};

// The input is notes. Whatever their order, what comes out must be the messages of the segments in theirs.
void reassemble(Bytes input) {
  SimEnvironment world;
  const auto executor = world.scheduler.make_executor("link", 1);
  const auto mailbox = std::make_shared<Mailbox>(*executor, "peer:1");
  Samples received;
  Taker taker(mailbox);
  taker.start({.received = [&](const Message& message) { received.push_back(*message); }});

  ConnectionContext context{asio::ssl::context(asio::ssl::context::tls)};
  asio::io_context never_run;  // so that no side connection is dialled
  const auto main = std::make_shared<TlsConnection>(Tcp::socket(never_run), context,
                                                    std::make_shared<Patience>(Duration()));
  const auto gatherer = std::make_shared<Gatherer>(*main, mailbox, std::make_shared<LinkMeter>(mailbox));
  std::map<uint64_t, std::string> segments;
  FrameReader notes;
  while (const Message message = notes.take(input)) {
    const Note note = Note::decode(*message);
    gatherer->take(*main, note);
    if (note.kind == Note::Kind::kSegment) segments.emplace(note.number, note.bytes);
  }
  world.scheduler.run_for(std::chrono::seconds(1));

  std::string stream;
  for (uint64_t number = 0; segments.contains(number); ++number) stream += segments.at(number);
  Samples expected;
  FrameReader reader;
  Bytes rest = stream;
  while (const Message message = reader.take(rest)) expected.push_back(*message);
  TIDEMARK_CHECK(received == expected);
}

Samples spread_streams() {
  FrameWriter writer;
  for (const char* text : {"a", "", "a longer message"})
    writer.add(std::make_shared<const std::string>(text));
  std::string stream;
  writer.fill(stream, 1000);
  std::string notes;
  Note{Note::Kind::kInvite, 7, "\2"}.append_to(notes);
  for (const uint64_t number : {2, 0, 3, 1})
    Note{Note::Kind::kSegment, number, Bytes(stream).substr(8 * number, 8)}.append_to(notes);
  Note{Note::Kind::kSegment, 4}.append_to(notes);
  return {notes};
}

void take_proxy_reply(Bytes input) {
  const size_t end = input.find("\r\n\r\n");
  if (end == Bytes::npos) fail(Code::kIo, "the reply has no end");
  const auto refusal = tunnel_refusal(input, end + 4);
  if (!refusal) return;
  TIDEMARK_CHECK(Bytes(refusal->what()).find_first_of("\r\n") == Bytes::npos);  // it goes into the log
  throw Error(*refusal);
}

Samples proxy_replies() { return {"HTTP/1.1 200 Connection established\r\nVia: port\r\n\r\n"}; }

}  // namespace

Targets link_targets() {
  return {{"spread", {spread_streams, reassemble}}, {"proxy_reply", {proxy_replies, take_proxy_reply}}};
}

}  // namespace tidemark::fuzz

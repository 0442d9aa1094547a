#include "replica/carried/ticket.h"

namespace tidemark {
namespace {

constexpr Envelope kTicketEnvelope{"TIDETCKT"};
// A release that would answer it with the whole database refuses it.
constexpr Envelope kSliceTicketEnvelope{kTicketEnvelope.magic, 2, 1};
constexpr std::string_view kPurpose = "ticket";

}  // namespace

std::string Ticket::encode(const DatabaseId& database, const Token* token) const {
  std::string content(bytes_of(database));
  want.encode(content);
  if (slice != kWholeDatabase) put_fixed(content, slice);
  if (archived) put_fixed(content, *archived);
  if (token != nullptr) content += token->attest(kPurpose, content);
  return (slice == kWholeDatabase ? kTicketEnvelope : kSliceTicketEnvelope).wrap(content);
}

Ticket Ticket::decode(Bytes file, const PublicKey& key) {
  if (!file.starts_with(kTicketEnvelope.magic)) fail(Code::kInvalid, "this file is not a Tidemark ticket");
  const auto content = kSliceTicketEnvelope.open(file, "the ticket");
  if (!content) fail(Code::kCorrupt, "the ticket is damaged; copy it again");
  ByteReader reader(content->content);
  if (reader.fixed<DatabaseId>() != database_id_of(key)) {
    fail(Code::kInvalid, "the ticket is from a follower of another database");
  }
  Ticket ticket{Want::decode(reader)};
  if (const auto& base = ticket.want.base; base && !base->authentic(key))
    fail(Code::kInvalid, "the ticket's base is not signed");
  if (content->format == kSliceTicketEnvelope.format) ticket.slice = reader.fixed<SliceId>();
  if (const Bytes rest = reader.rest(); rest.size() == sizeof(Digest)) {
    ticket.archived = ByteReader(rest).fixed<Digest>();
  } else if (!rest.empty()) {
    ticket.signer =
        signer_of(rest, kPurpose, content->content.substr(0, content->content.size() - rest.size()), key);
    if (!ticket.signer) fail(Code::kInvalid, "the ticket was changed after its follower had signed it");
    if (ticket.signer->slice != ticket.slice)
      fail(Code::kInvalid, "the ticket asks for other keys than its token may have");
  }
  if (const auto& base = ticket.want.base; base && slice_id_of(base->slice) != ticket.slice)
    fail(Code::kInvalid, "the ticket asks for other keys than its follower holds");
  return ticket;
}

}  // namespace tidemark

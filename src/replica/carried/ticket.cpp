#include "replica/carried/ticket.h"

namespace tidemark {
namespace {

constexpr Envelope kTicketEnvelope{"TIDETCKT"};
// A release that would answer it with the whole database refuses it.
constexpr Envelope kSliceTicketEnvelope{kTicketEnvelope.magic, 2, 1};

}  // namespace

std::string Ticket::encode(const DatabaseId& database) const {
  std::string content(bytes_of(database));
  want.encode(content);
  if (slice != kWholeDatabase) return kSliceTicketEnvelope.wrap(content.append(bytes_of(slice)));
  if (archived) put_fixed(content, *archived);
  return kTicketEnvelope.wrap(content);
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
  if (content->format == kSliceTicketEnvelope.format) {
    ticket.slice = reader.fixed<SliceId>();
  } else if (!reader.done()) {
    ticket.archived = reader.fixed<Digest>();
  }
  if (const auto& base = ticket.want.base; base && slice_id_of(base->slice) != ticket.slice)
    fail(Code::kInvalid, "the ticket asks for other keys than its follower holds");
  return ticket;
}

}  // namespace tidemark

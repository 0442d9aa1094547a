#include "replica/carried/ticket.h"

#include "base/printable.h"

namespace tidemark {
namespace {

constexpr Envelope kTicketEnvelope{"TIDETCKT"};
// A release that would answer it with the whole database refuses it.
constexpr Envelope kSliceTicketEnvelope{kTicketEnvelope.magic, 2, 1};
constexpr std::string_view kTicketPurpose = "ticket";
// Revocations follow the signer's certificate, where release 0.4.0 passes over them. Each is signed by
// itself.
constexpr Bytes kEndOfCertificate = "-----END CERTIFICATE-----\n";
// A line before that certificate, where release 0.5.0 passes over it.
constexpr Bytes kEncryptLine = "encrypt\n";
// A ticket must stay below a megabyte.
constexpr size_t kMostRevocationBytes = size_t{256} << 10;

}  // namespace

std::string Ticket::encode(const DatabaseId& database, const Token* token) const {
  std::string content(bytes_of(database));
  want.encode(content);
  if (slice != kWholeDatabase) put_fixed(content, slice);
  if (archived) put_fixed(content, *archived);
  if (token != nullptr)
    content += token->attest(kTicketPurpose, content).insert(sizeof(Signature), encrypt ? kEncryptLine : "");
  if (token != nullptr && revocations.size() <= kMostRevocationBytes) content += revocations;
  return (slice == kWholeDatabase ? kTicketEnvelope : kSliceTicketEnvelope).wrap(content);
}

Ticket Ticket::decode(Bytes file, const KeyRing& keys) {
  if (!file.starts_with(kTicketEnvelope.magic)) fail(Code::kInvalid, "this file is not a Tidemark ticket");
  const auto content = kSliceTicketEnvelope.open(file, "the ticket");
  if (!content) fail(Code::kCorrupt, "the ticket is damaged; copy it again");
  ByteReader reader(content->content);
  if (reader.fixed<DatabaseId>() != database_id_of(keys.database_key())) {
    fail(Code::kInvalid, "the ticket is from a follower of another database");
  }
  Ticket ticket{Want::decode(reader)};
  if (const auto& base = ticket.want.base; base && !base->authentic(keys.for_hints()))
    fail(Code::kInvalid, "the ticket's base is not signed");
  if (content->format == kSliceTicketEnvelope.format) ticket.slice = reader.fixed<SliceId>();
  if (const Bytes rest = reader.rest(); rest.size() == sizeof(Digest)) {
    ticket.archived = ByteReader(rest).fixed<Digest>();
  } else if (!rest.empty()) {
    ticket.signer = signer_of(rest, kTicketPurpose,
                              content->content.substr(0, content->content.size() - rest.size()), keys);
    if (!ticket.signer)
      fail(Code::kInvalid,
           "the ticket was changed after its follower had signed it, or its token is of a key that this node "
           "has not heard of or has retired");
    if (ticket.signer->slice != ticket.slice)
      fail(Code::kInvalid, "the ticket asks for other keys than its token may have");
    ticket.encrypt = rest.substr(sizeof(Signature)).starts_with(kEncryptLine);
    if (const size_t end = rest.find(kEndOfCertificate); end != Bytes::npos)
      ticket.revocations = rest.substr(end + kEndOfCertificate.size());
  }
  if (const auto& base = ticket.want.base; base && slice_id_of(base->slice) != ticket.slice)
    fail(Code::kInvalid, "the ticket asks for other keys than its follower holds");
  return ticket;
}

void require_terms(const Ticket& ticket, const TicketTerms& terms, const SliceCatalog& slices,
                   const Revocations& revoked) {
  if (terms.token && (!ticket.signer || ticket.signer->name != *terms.token)) {
    fail(Code::kInvalid, "the ticket was not signed with the token {}, and may be a copy of another's",
         printable(*terms.token));
  }
  if (terms.trusted) return;
  const SlicePtr asked = slices.find(ticket.slice);
  if (terms.slice) {
    // The holder of a slice has only the token to go by.
    const bool fits = ticket.slice == kWholeDatabase
                          ? *terms.slice == "everything" && slices.named(*terms.slice).empty()
                          : ticket.signer && ticket.signer->slice_name == *terms.slice;
    if (!fits)
      fail(Code::kInvalid, "the ticket asks for other keys than those of the slice {}", *terms.slice);
  }
  const bool others_differ = slices.all().size() > (asked ? 1 : 0) || revoked.removes_any();
  // Holds are names that begin with a dot.
  const bool any_revoked =
      std::ranges::any_of(revoked.names(), [](const std::string& name) { return !name.starts_with('.'); });
  if (!ticket.signer && (others_differ || any_revoked || ticket.slice != kWholeDatabase)) {
    fail(Code::kInvalid,
         "the ticket is not signed, so the holder of a slice or of a revoked token could have written it. If "
         "you "
         "know that it is from a follower of release 0.3.0 or older, give --trust");
  }
  // A node that does not know the slice either holds only that, or has nothing to send.
  if (!terms.slice && others_differ && (asked || ticket.slice == kWholeDatabase)) {
    fail(Code::kInvalid,
         "the ticket may be a copy of another follower's, so say what its bearer may have: give --slice with "
         "the name of that ship's slice, or --slice everything");
  }
  // Whoever has lost a token, or a slice whose name was used again, can fit the same --slice.
  if (!terms.token && (any_revoked || revoked.removes_any())) {
    fail(Code::kInvalid,
         "the ticket may be a copy in the hands of one whose token was revoked, so say who gets the file: "
         "give "
         "--for with the name of that follower's token");
  }
}

}  // namespace tidemark

// What the maker of a delta file needs to know of its receiver.
#pragma once

#include "history/slice_catalog.h"
#include "replica/offer.h"

namespace tidemark {

struct Ticket {
  Want want;
  // Only in an archive's: the hash of the FileLists that it holds, as they were encoded. The file's header
  // then has the node's list, as a backup's does, unless that is the same and the body is a delta.
  std::optional<Digest> archived;
  SliceId slice = kWholeDatabase;  // of its token
  std::optional<Identity> signer;  // after decode(), unless it is an archive's or from before release 0.4.0
  std::string revocations;         // that a signer knows, as Revocations::encode() gave them, or empty
  bool encrypt =
      false;  // the answer, to the signer's token. A follower before release 0.6.0 could not open it.

  [[nodiscard]] std::string encode(const DatabaseId& database, const Token* token = nullptr) const;
  // Throws kCorrupt if it is damaged, and kInvalid unless it is a ticket of that database.
  static Ticket decode(Bytes file, const KeyRing& keys);
};

// What the operator says of a ticket, since anyone can hand in a copy of another's.
struct TicketTerms {
  std::optional<std::string> slice;  // of whoever gets the file, or "everything"
  bool trusted = false;              // that one may have whatever it asks for, signed or not
  std::optional<std::string> token;  // the name of that one's
  bool plain = false;                // the file is not to be encrypted
};

// Throws kInvalid unless they fit the ticket, and say enough where followers have different rights.
void require_terms(const Ticket& ticket, const TicketTerms& terms, const SliceCatalog& slices,
                   const Revocations& revoked);

}  // namespace tidemark

// Who may sign versions, and who may join the fleet. A KeyRing says which key is the authority. Nothing here
// expires or reads a clock. All of it is cheap to copy, and thread-safe while unchanged.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "io/environment.h"

namespace tidemark {

using Signature = std::array<uint8_t, 64>;

// The Ed25519 public key of a database.
struct PublicKey {
  std::array<uint8_t, 32> bytes{};

  // `purpose` is a fixed word for each kind of message, so that no signature serves for another kind.
  [[nodiscard]] bool verify(std::string_view purpose, Bytes message, const Signature& signature) const;
  bool operator==(const PublicKey&) const = default;
};

constexpr size_t kLongestTokenName = 64;
// They keep a certificate within the 4 KiB that every release takes in a handshake.
constexpr size_t kMostWritePrefixes = 64;
constexpr size_t kMostWritePrefixBytes = 2048;  // of all together

struct KeyList;
using KeyListPtr = std::shared_ptr<const KeyList>;
class KeyRing;
class Slice;

// Throws kInvalid unless it is 1 to 64 letters, digits, dots, dashes or underscores. `kind` is what it names.
void require_valid_name(std::string_view name, std::string_view kind = "token");

// What a link has proved about a node.
struct Identity {
  std::string name;         // of its token, which a group of followers may share
  uint64_t token_id = 0;    // tells apart tokens of one name
  bool is_primary = false;  // it holds the primary's key itself, or once did. No token can claim that.
  uint64_t slice = 0;       // the id of the slice that is all it may hold, or 0 for the whole database
  std::string slice_name;
  // It may forward writes to the keys that begin with one of these, and to no others.
  std::vector<std::string> write_prefixes;
  PublicKey key;       // of which it has the private half
  PublicKey issuer;    // of its certificate
  std::string record;  // the name under which a rotated primary notes a token among the revocations
};

// The content of a token file: a certificate from the primary, its private key, and the database's key.
class Token {
 public:
  // Throws kInvalid, with the cause, unless the parts are whole and belong together.
  static Token parse(Bytes text);

  // Secret. PEM blocks: this node's certificate, the authority's certificate, this node's key, and any list
  // of keys.
  [[nodiscard]] const std::string& text() const { return text_; }
  [[nodiscard]] const PublicKey& database_key() const { return database_key_; }
  // Null if it was issued before the first rotation.
  [[nodiscard]] const KeyListPtr& list() const { return list_; }
  [[nodiscard]] const Identity& identity() const { return identity_; }
  // Its certificate and a signature, for signer_of().
  [[nodiscard]] std::string attest(std::string_view purpose, Bytes message) const;

 private:
  Token() = default;

  std::string text_;
  PublicKey database_key_;
  KeyListPtr list_;
  Identity identity_;
};

// The holder of a token of that database who attested the message, if one did.
std::optional<Identity> signer_of(Bytes attestation, std::string_view purpose, Bytes message,
                                  const KeyRing& keys);

// The content of primary.key.
class PrimaryKey {
 public:
  using Secret = std::array<uint8_t, 32>;

  // Throws kInvalid unless the list, if any, names it as the current key.
  explicit PrimaryKey(const Secret& secret, KeyListPtr list = {});
  static PrimaryKey generate(Random& random);
  // Throws kInvalid.
  static PrimaryKey parse(Bytes text);

  // Secret.
  [[nodiscard]] std::string text() const;
  [[nodiscard]] const Secret& secret() const { return secret_; }
  [[nodiscard]] const PublicKey& public_key() const { return public_key_; }
  // The same, until the first rotation.
  [[nodiscard]] const PublicKey& database_key() const;
  [[nodiscard]] const KeyListPtr& list() const { return list_; }
  [[nodiscard]] Signature sign(std::string_view purpose, Bytes message) const;

  // Throws as require_valid_name(). With a slice, the token is good for nothing else.
  // Throws kInvalid for prefixes beyond the limits. An empty one stands for every key.
  [[nodiscard]] Token issue(std::string_view name, Random& random, const Slice* slice = nullptr,
                            std::span<const std::string> write_prefixes = {}) const;
  // What the primary itself shows on fleet links. It holds this key, so it is never written anywhere.
  [[nodiscard]] Token own_token() const;

 private:
  Secret secret_;
  PublicKey public_key_;
  KeyListPtr list_;
};

// The name whose revocation removes the slice with that id, and so covers all its tokens.
std::string removal_of(uint64_t slice);

constexpr std::string_view kRevocationPurpose = "revocation";
// Begins each Identity::record, which goes on with the token's name, a dot and its certificate's hash.
constexpr std::string_view kRecordPrefix = ".issued.";

// The token names that may no longer join. Each entry is signed by itself and the list only grows, so lists
// merge in any order, and neither a relay nor a primary restored from an old backup can take an entry back.
class Revocations {
 public:
  // Covers every token of that name, for good. Throws kInvalid for a name that no token can have.
  void revoke(std::string_view name, const PrimaryKey& key);
  // Takes in another list's encode(), and returns whether this one grew. Throws kCorrupt, having changed
  // nothing, if any entry is malformed or not signed by the primary. After a rotation it passes over those.
  bool merge(Bytes encoded, const KeyRing& keys);
  // Replaces the signatures that no peer would take, but for those of records.
  void sign_again(const PrimaryKey& key, const KeyRing& keys);
  // Those whose entries a peer would take.
  [[nodiscard]] std::vector<std::string> names_in_force(const KeyRing& keys) const;
  // Those entries of a saved list that are still sound.
  static Revocations salvage(Bytes encoded, const KeyRing& keys);

  [[nodiscard]] bool covers(const Identity& identity) const;
  [[nodiscard]] bool removes(uint64_t slice) const;
  [[nodiscard]] bool removes_any() const;
  [[nodiscard]] const std::set<std::string, std::less<>>& names() const { return names_; }
  [[nodiscard]] std::string encode() const;
  // In the order in which they came here. Each ends with its signature, and lasts until the list changes.
  [[nodiscard]] std::vector<Bytes> entries() const;
  // As encode(), for a list of only those.
  static std::string encode(std::span<const Bytes> entries);

 private:
  std::set<std::string, std::less<>> names_;
  std::string entries_;
};

}  // namespace tidemark

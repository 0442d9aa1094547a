// The engine of a node that keeps a copy. It trusts nothing that it is given but the database's key.
#pragma once

#include "history/voucher.h"
#include "replica/follower/proofs.h"
#include "replica/offer.h"
#include "replica/replica.h"
#include "replica/signed_patches.h"
#include "transfer/chunk.h"

namespace tidemark {

using OfferPtr = std::shared_ptr<const Offer>;

// A whole body, as its source sent it.
struct PackedStep {
  OfferPtr offer;
  std::vector<std::string> chunks;
  bool shows_base = false;  // so it is not composed with the step before
  std::optional<SignedPatches> patches{};
  Instant arrived{};  // the engine sets it
};

struct ArrivedChunk {
  std::string raw;
  std::string packed{};           // as it came, if that is at hand: only then can its body stay in memory
  std::vector<Outline> coming{};  // the next chunks of its body, as far as they are waiting already
};

// Offers from one source at a time are taken: a file that is being applied comes before the network.
enum class Channel : uint8_t { kNetwork, kFile };

// Only a directory that is being promoted may hold the primary's key.
enum class Purpose : uint8_t { kFollowing, kPromotion };

// What lay in the way of the body that a full disk has stopped.
enum class Obstacle : uint8_t {
  kOwnSize,
  kEarlierParts,   // staged pages of earlier bodies, which it may supersede
  kYieldingParts,  // the same, but it has used the room that they last gave back
};

class Follower : public Replica {
 public:
  // Creates the directory if it is missing. Throws if it cannot be used, or holds another database.
  static std::unique_ptr<Follower> open(Environment environment, Scheduler& scheduler, ReplicaOptions options,
                                        const PublicKey& database_key, std::string name,
                                        Purpose purpose = Purpose::kFollowing);
  // The same in two parts. If recover() has a long log to replay, it first calls `may_ask`, from when on
  // other threads can ask a source for what follows that log. What they hand over is applied after the
  // replay.
  static std::unique_ptr<Follower> prepare(Environment environment, Scheduler& scheduler,
                                           ReplicaOptions options, const PublicKey& database_key,
                                           std::string name, Purpose purpose = Purpose::kFollowing);
  virtual void recover(std::function<void()> may_ask) = 0;

  // What to ask a source for, once every earlier receive() has had its outcome. Makes a partial body durable.
  virtual void want(std::move_only_function<void(Want)> done) = 0;
  // Takes chunk `index` of a body: a live step, a catch-up, a repair or a snapshot. Pass the same
  // pointer for each chunk of a body. Chunks and whole bodies can be queued without waiting, each on the
  // target of the one before, and have their outcomes in order. The caller bounds what is outstanding.
  // A body that starts, at index 0, ends any other.
  virtual void receive(OfferPtr offer, uint64_t index, ArrivedChunk chunk,
                       std::move_only_function<void(Outcome)> done, Channel channel = Channel::kNetwork) = 0;
  // As receive() for each of a live step's chunks, with one outcome. Steps that have to wait are applied as
  // one, and the versions between them are never shown.
  virtual void receive_step(PackedStep step, std::move_only_function<void(Outcome)> done) = 0;
  // Whether steps should come with their leaf patches, since it would have to read too many leaves.
  [[nodiscard]] virtual bool cold() const = 0;
  // A source's estimate of the disk that a body from that version, or from 0, will take. One that clearly
  // would not fit stops as on a full disk, for at most ReplicaTuning::size_trusted.
  virtual void expect_size(Version base, uint64_t stored_bytes) = 0;
  // A source says that two other nodes have that version. If it serves nothing and needs the room, it may
  // erase its own copy in the next few seconds.
  virtual void allow_erasing(const Point& held) = 0;
  // On a full disk: gives up the body that does not fit, keeping most of its pages, and takes data again so
  // that a newer target can be tried.
  virtual void make_way() = 0;
  // kOwnSize after make_way(), until a body is stopped again.
  [[nodiscard]] virtual Obstacle obstacle() const = 0;
  // While the result is held, chunks from the network are kSkipped. Null if another file has the turn.
  virtual std::shared_ptr<void> reserve_for_file() = 0;

  // While there is one, get it to the primary on every new link, and again now and then. Until the voucher
  // comes, a follower without a witness stays loading, and any other for ReplicaTuning::ask_patience.
  virtual std::optional<Challenge> challenge() = 0;
  // Ignores one that is not authentic or not for its challenge.
  virtual void take_voucher(const Voucher& voucher) = 0;
  // Between two links, which is when it may have been resumed from an image. It then has a challenge again.
  virtual void ask_again() = 0;
  // Its clock has missed that much, in which it may have shown later versions. It takes a new restore id.
  virtual void report_lost_time(Duration lost) = 0;
  // Ends the patience early, when no source can be reached.
  virtual void give_up_asking() = 0;

  // For a clone, which has another follower's. It then has a challenge again.
  virtual void take_new_id(Done<uint64_t> done) = 0;

  // The newest header that this node ever showed, if its data lacks that version. For Primary::confront.
  virtual std::optional<SignedHeader> evidence() = 0;
  // The last version that it made as a primary, until it has a signed one. Also for Primary::confront.
  virtual std::optional<SignedHeader> attested() = 0;
  // It takes no version that the jump among them abandons.
  virtual Proofs& proofs() = 0;
  // Takes the position among the proofs, durably. Returns whether it tells of a new jump.
  virtual bool hear_of(const Position& position) = 0;
  // That it holds or has shown, signed or not.
  virtual Point furthest() = 0;
  // Random, and lasts as long as its witness.
  virtual uint64_t secret() = 0;
  // For Primary::hear. It is up to date when on_sealed's listener or an outcome's callback runs.
  virtual FollowerProgress progress() = 0;

 protected:
  using Replica::Replica;
};

}  // namespace tidemark

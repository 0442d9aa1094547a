#include "fleet/source/repair.h"

#include <spdlog/spdlog.h>

#include "base/attempt.h"
#include "fleet/source/encoding.h"
#include "replica/primary/lost_page.h"
#include "replica/repair_body.h"
#include "store/disk/failed_reads.h"

namespace tidemark {
namespace {

// Both ends hold a repair in memory.
constexpr size_t kMaxRepairBytes = size_t{256} << 20;
// A larger subtree is sent a level at a time, and each answer then comes before the asker's patience ends.
constexpr size_t kLargestWholeBytes = size_t{32} << 20;
constexpr size_t kProofPieceBytes = size_t{1} << 20;

struct Found {
  std::vector<std::string> chunks;
  bool older = false;
};

std::vector<std::string> find_same_page(Replica& replica, const SnapshotPtr& snapshot, const Damage& damage) {
  if (auto value = encode_value(*snapshot, damage)) return {std::move(*value)};
  auto encoder = Encoder::for_damage(snapshot, damage);
  if (!encoder) return {};
  return pack_whole(*encoder, replica, {kLargestWholeBytes}).value_or(std::vector<std::string>());
}

// Damage of its own does not keep it from offering the rest.
Found find_repair(Replica& replica, const RepairRequest& request) {
  const SealedPtr newest = replica.newest();
  if (!newest) return {};
  auto same = attempt([&] { return find_same_page(replica, newest->snapshot, request.damage); });
  if (same && !same->empty()) return {std::move(*same)};
  auto outline = attempt([&] { return encode_outline(*newest->snapshot, request.damage); });
  if (outline && *outline) return {{std::move(**outline)}};
  if (!request.older_will_do) return {};
  if (newest->position.version() >= request.damage.birth) return same ? Found() : throw Error(same.error());
  const std::string proof =
      prove_older_records(*newest->snapshot, newest->position, request.damage, kLargestWholeBytes);
  Found found{.older = true};
  for (size_t at = 0; at < proof.size(); at += kProofPieceBytes)
    found.chunks.push_back(proof.substr(at, kProofPieceBytes));
  return found;
}

// What a commit that rebuilds a value puts.
Bytes value_in(const Commit& commit) {
  Bytes value;
  for (ByteReader reader(commit.encoded()); !reader.done();) value = read_operation(reader).value;
  return value;
}

KeyRange part_in(const Commit& commit) {
  ByteReader reader(commit.encoded());
  return read_operation(reader).range();
}

}  // namespace

void check_repair_size(size_t bytes) {
  if (bytes > kMaxRepairBytes) fail(Code::kCorrupt, "a repair is larger than {} bytes", kMaxRepairBytes);
}

std::vector<std::string> unpack_repair(std::vector<std::string> chunks) {
  size_t bytes = 0;
  for (std::string& chunk : chunks) {
    if (!stands_alone(chunk)) chunk = unpack(chunk);
    check_repair_size(bytes += chunk.size());
  }
  return chunks;
}

void answer_repair(const FleetContext& context, RepairRequest request,
                   std::function<void(RepairReply)> reply) {
  context.offload(
      context.workers, [&context, request] { return find_repair(context.replica, request); },
      [serial = request.serial, reply = std::move(reply)](std::expected<Found, Error> result) {
        if (!result)
          spdlog::warn("cannot supply a page that the primary has lost: {}", result.error().what());
        Found found = std::move(result).value_or(Found());
        for (std::string& chunk : found.chunks) reply({serial, std::move(chunk)});
        reply({serial, {}, found.older});
      });
}

void Mender::tick() {
  const bool newcomer = !asked_ && last_round_.first > 0 && others() > last_round_.second;
  if (grafting_ || (context_.now() < due_ && !newcomer)) return;
  if (asked_) ++failures_;
  ask();
}

void Mender::ask() {
  asked_.reset();
  chunks_.clear();
  bytes_ = 0;
  due_ = context_.now() + context_.tuning.report_interval;
  const std::vector<Damage> damage = unreadable_parts(context_.replica.damage());
  if (damage.empty()) {
    last_round_ = {};
    unread_since_.clear();
    return;
  }
  const size_t holders = 1 + others();
  if (const std::pair round(damage.size(), others()); std::exchange(last_round_, round) != round)
    round_began_ = failures_;
  // Each page is tried on every holder before the next page is, so that a lost one holds up no other.
  const Damage& chosen = damage[failures_ / holders % damage.size()];
  const RepairRequest request{++serial_, chosen, true};
  if (const size_t turn = failures_ % holders; turn == 0) {
    answer_repair(context_, {serial_, chosen, false}, [this](RepairReply reply) { take(std::move(reply)); });
  } else if (turn <= members_.count()) {
    members_.ask(request, turn - 1);
  } else if (!source_.send_to_one(request, turn)) {
    return;
  }
  asked_ = chosen;
  due_ = context_.now() + 4 * context_.tuning.silence_limit;
}

void Mender::take(RepairReply reply) {
  if (!asked_ || grafting_ || reply.serial != serial_) return;
  if (reply.chunk.empty()) return chunks_.empty() ? give_up() : reply.older ? rebuild() : graft();
  check_repair_size(bytes_ += reply.chunk.size());
  chunks_.push_back(std::move(reply.chunk));
  due_ = context_.now() + context_.tuning.drop_limit;
}

// Mending a page in parts gives up its stored bytes, and with them any part that no other node has.
bool Mender::may_take_parts(const Damage& page) {
  if (!page.read_failed) return true;
  const Instant since = unread_since_.try_emplace(page.where, context_.now()).first->second;
  return context_.now() - since >= kPatienceWithDisk;
}

void Mender::graft() {
  if (is_outline(chunks_.front()) && !may_take_parts(*asked_)) return give_up();
  grafting_ = true;
  const auto finish = [this](const std::expected<void, Error>& result) {
    grafting_ = false;
    if (result) return ask();
    spdlog::warn("another node's copy did not mend a damaged page: {}", result.error().what());
    give_up();
  };
  context_.offload(
      context_.workers, [chunks = std::move(chunks_)]() mutable { return unpack_repair(std::move(chunks)); },
      [this, finish, damage = *asked_](std::expected<std::vector<std::string>, Error> chunks) {
        if (!chunks) return finish(std::unexpected(chunks.error()));
        context_.replica.repair(
            damage, std::move(*chunks), [this, finish](std::expected<void, Error> result) {
              context_.loop.post([finish, result = std::move(result)] { finish(result); });
            });
      });
}

void Mender::rebuild() {
  grafting_ = true;
  std::string proof;
  for (const std::string& piece : std::exchange(chunks_, {})) proof += piece;
  context_.offload(
      context_.workers,
      [this, page = *asked_, proof = std::move(proof)] { return primary_.rebuild(page, proof); },
      [this, page = *asked_](std::expected<Commit, Error> commit) {
        // A value's hash does not depend on the version, so it needs no commit.
        if (commit && page.is_value) {
          chunks_ = {value_chunk(value_in(*commit))};
          return graft();
        }
        grafting_ = false;
        const bool usable = commit && (part_in(*commit) == page.range || may_take_parts(page));
        if (usable) round_began_ = failures_;
        give_up();
        if (usable) write_again(page, std::move(*commit));
        if (commit) return;
        if (std::exchange(last_failure_, commit.error().what()) != commit.error().what())
          spdlog::warn("cannot rebuild a damaged page from a follower's older copy: {}",
                       commit.error().what());
      });
}

void Mender::write_again(const Damage& page, Commit commit) {
  const KeyRange part = part_in(commit);
  primary_.commit({std::move(commit)}, [this, page, part](const std::vector<CommitResult>& results) {
    if (const auto& error = results.front().error) {
      return spdlog::warn("cannot write a damaged page's records again: {}", error->what());
    }
    spdlog::info(
        "version {} wrote {} records of damaged page {} again, from a follower's older copy and the log",
        results.front().version, part == page.range ? "the" : "some", page_name(page));
    if (part.high != page.range.high) primary_.suspect(part.high);
    primary_.suspect(page.range.low);
  });
}

// A page that nobody has is asked for less and less often, since each try costs a link and a search of the
// log.
void Mender::give_up() {
  ++failures_;
  asked_.reset();
  const size_t rounds =
      (failures_ - round_began_) / (std::max<size_t>(last_round_.first, 1) * (1 + last_round_.second));
  due_ = context_.now() +
         std::min(context_.tuning.redial * (1 << std::min<size_t>(rounds, 8)), context_.tuning.drop_limit);
}

}  // namespace tidemark

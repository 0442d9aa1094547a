#include "bench/scenarios/own_deltas.h"

#include "client/download_reader.h"
#include "history/credentials.h"
#include "history/key_ring.h"
#include "io/environment.h"
#include "replica/body_header.h"
#include "replica/carried/ticket.h"
#include "replica/file_lists.h"
#include "transfer/body_file.h"
#include "transfer/chunk.h"

namespace tidemark::bench {
namespace {

// Ships whose absences are this alike go by the delta of the one that left first.
constexpr double kAlikeAbsences = 0.9;
constexpr size_t kChunksPackedAtOnce = 4;

// A ship's own ticket would get the best packing, which takes thirty times as long. An archive's does not.
std::string as_an_archives(const std::string& ticket, const Token& token) {
  const KeyRing keys(token.database_key(), token.list());
  return Ticket{.want = Ticket::decode(ticket, keys).want, .archived = Digest()}.encode(
      database_id_of(token.database_key()));
}

// Of the download, packed as for a link.
double bytes_on_a_link(Client& client) {
  BodyFileReader file(DownloadReader(client), BodyFileKind::kDelta);
  ByteReader header(file.header());
  BodyHeader::decode(header);
  for (uint64_t definitions = FileLists::decode(header.rest()).slices; definitions > 0; --definitions)
    file.next();
  std::deque<std::future<size_t>> packing;
  size_t bytes = 0;
  const auto leave_at_most = [&](size_t chunks) {
    for (; packing.size() > chunks; packing.pop_front()) bytes += packing.front().get();
  };
  while (auto chunk = file.next()) {
    leave_at_most(kChunksPackedAtOnce - 1);
    packing.push_back(std::async(std::launch::async, [packed = std::move(*chunk)] {
      return pack(unpack(packed), Effort::kNormal, Packing::kColumns).size();
    }));
  }
  leave_at_most(0);
  return static_cast<double>(bytes);
}

}  // namespace

// The deltas end at a later version than the ships' did, so each is cut down by its commits. Later commits
// overwrite earlier ones, so that errs low.
void measure_own_deltas(Rig& rig, std::vector<Returner>& ships) {
  const Token token = Token::parse(read_file(system_environment().disk, rig.deployment.token_file()));
  std::vector<Returner*> by_absence;
  for (Returner& each : ships) {
    if (!each.ticket.empty()) by_absence.push_back(&each);
  }
  std::ranges::sort(by_absence, std::greater(), &Returner::shifts);
  double measured_shifts = INFINITY;
  double bytes_per_shift = 0;
  for (Returner* each : by_absence) {
    if (each->shifts < kAlikeAbsences * measured_shifts) {
      Client client = rig.leader().connect();
      client.call({"DELTA", "MAKE", as_an_archives(each->ticket, token), "TRUST"});
      const auto commits = static_cast<double>(rig.committer.steps() - each->left_at_step);
      bytes_per_shift = bytes_on_a_link(client) * rig.shift_commits() / std::max(commits, 1.0);
      measured_shifts = each->shifts;
    }
    each->own_bytes = bytes_per_shift * each->shifts;
  }
}

}  // namespace tidemark::bench

#include "fleet/source/copy_feed.h"

namespace tidemark {
namespace {

// A request that waits is kept, and looked at again and again. Only a signature bounds a lineage.
bool is_authentic(const CopyRequest& request, const KeyRing& keys) {
  return (!request.base || request.base->authentic(keys)) &&
         (!request.resumed || request.resumed->target.authentic(keys)) &&
         (!request.rest || request.rest->offer.target.authentic(keys));
}

}  // namespace

void CopyFeed::take(CopyRequest request) {
  if (link_.unsent_bytes() > kMaxMessageBytes) fail(Code::kIo, "the relay asks but does not read");
  if (copies_.size() >= kMostCopies || !is_authentic(request, context_.replica.keys().for_hints()))
    return link_.send(encode_frame(CopyEnd{request.serial}));
  // A relay of 0.5.0 would weigh it again, and turn it down.
  request.takes_a_wide_one &= link_.speaks_0_6();
  copies_.push_back({std::move(request)});
  pump();
}

void CopyFeed::take(ColumnCopyRequest columns) {
  columns.request.packing = Packing::kColumns;
  take(std::move(columns.request));
}

void CopyFeed::take(BlindCopyRequest blind) {
  CopyRequest& asked = blind.request;
  take({.serial = asked.serial,
        .base = std::move(asked.base),
        .held = asked.held,
        .round_trip_ms = asked.round_trip_ms,
        .blind = true,
        .packing = Packing::kColumns});
}

void CopyFeed::take(const CopyCredit& credit) {
  for (Copy& copy : copies_) {
    if (copy.request.serial == credit.serial) copy.until = credit.until;
  }
  pump();
}

void CopyFeed::take(const CopyEnd& end) {
  copies_.remove_if([&](const Copy& copy) {
    if (copy.request.serial != end.serial) return false;
    if (copy.reader) copy.reader->give_up();
    return true;
  });
}

void CopyFeed::pump() {
  for (Copy& copy : copies_) {
    if (!copy.reader) begin(copy);
  }
  const size_t low_water = context_.tuning.piece_bytes;
  for (size_t idle = 0; idle < copies_.size();) {
    if (link_.unsent_bytes() > low_water) {
      link_.notify_when_drained(low_water);
      break;
    }
    idle = send_piece(copies_.front()) ? 0 : idle + 1;
    copies_.splice(copies_.end(), copies_, copies_.begin());
  }
  copies_.remove_if([](const Copy& copy) { return copy.ended; });
}

void CopyFeed::begin(Copy& copy) {
  const CopyRequest& request = copy.request;
  const Plan plan = plan_copy(request, copy.wait, spools_.catalog(chain_.head(), request.packing));
  copy.wait = plan.settled.next_body;
  auto body = spools_.carry_out(plan, copy.wait);
  if (!body && (plan.action == Plan::Action::kGiveUp || plan.action == Plan::Action::kEncode)) end(copy);
  if (!body) return;

  const Transfer& sent = body->transfer();
  if (sent.packing > request.packing) return end(copy);
  const uint64_t first = request.resumed ? request.chunk : 0;
  const Body::Part* part = body->part(first);
  CopyStart start{request.serial,       sent.target, sent.id,
                  sent.floors.lowest(), first,       part != nullptr ? part->bytes_before : 0};
  if (request.rest) start.builds_on = {request.rest->offer, sent.rest_of.chunks, sent.floors};
  if (!request.rest && !sent.floors.uniform()) start.builds_on = {{.target = sent.target}, 0, sent.floors};
  link_.send(sent.last_base ? encode_frame(BlindCopyStart{start, *sent.last_base}) : encode_frame(start));
  copy.reader = std::make_unique<BodyReader>(context_, std::move(body), relay_, first, request.narrow);
}

bool CopyFeed::send_piece(Copy& copy) {
  if (copy.ended || !copy.reader || copy.reader->chunk() >= copy.until) return false;
  const uint64_t chunk = copy.reader->chunk();
  std::optional<Piece> piece = copy.reader->next(context_.tuning.piece_bytes, true);
  if (!piece) {
    if (copy.reader->lost()) end(copy);
    return false;
  }
  if (piece->ends_chunk) copy.reader->pass(chunk);
  copy.ended = piece->ends_body;
  link_.send(encode_frame(CopyPiece{copy.request.serial, std::move(*piece)}));
  return true;
}

void CopyFeed::end(Copy& copy) {
  if (copy.reader) copy.reader->give_up();
  copy.ended = true;
  link_.send(encode_frame(CopyEnd{copy.request.serial}));
}

}  // namespace tidemark

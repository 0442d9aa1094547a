#include "group/page_exchange.h"

#include <spdlog/spdlog.h>

namespace tidemark::group {

void PageExchange::ask(const Contact& member, const RepairRequest& request) {
  const Damage& page = request.damage;
  asked_ = request;
  core_.send(member.fleet_address, PageRequest{request.serial, page.range.low, page.range.high, page.birth,
                                               std::string(bytes_of(page.hash))});
}

void PageExchange::take(const Contact& from, const PageRequest& request, bool needs_refill) {
  if (request.hash.size() != sizeof(Digest)) return;
  const SealedPtr newest = core_.engine.newest();
  // Entries may yet bring it the page. A refill cannot, since the primary has to read the page for that.
  const bool final = (newest && newest->position.version() >= request.birth) || needs_refill;
  const Damage page{.range = {request.low, request.high},
                    .birth = request.birth,
                    .hash = load_fixed<Digest>(request.hash.data())};
  answer_repair(core_.context.fleet, {request.serial, page},
                [this, address = from.fleet_address,
                 reply = PageReply{.serial = request.serial, .final = final}](RepairReply part) mutable {
                  if (!part.chunk.empty()) return reply.chunks.push_back(std::move(part.chunk));
                  core_.send(address, std::move(reply), Route::kSide);
                });
}

void PageExchange::take(const Contact& from, PageReply reply) try {
  if (reply.serial != asked_.serial) return;
  if (reply.chunks.empty() && reply.final) {
    // One that replaces a member speaks for its seat, which it cannot take without that page.
    const Member* replaced = core_.log.config().has(from.id) ? nullptr : core_.log.config().namesake(from);
    core_.engine.page_holders().note_lack(asked_.damage, replaced != nullptr ? replaced->id : from.id);
  }
  for (std::string& chunk : reply.chunks) root_.mender().take({reply.serial, std::move(chunk)});
  root_.mender().take({reply.serial});
} catch (const Error& error) {
  spdlog::warn("ignored a member's copy of a damaged page: {}", error.what());
}

}  // namespace tidemark::group

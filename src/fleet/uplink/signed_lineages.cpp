#include "fleet/uplink/signed_lineages.h"

namespace tidemark {

LineagePtr SignedLineages::share(const SignedHeader& header, LineagePtr lineage) {
  if (const auto found = kept_.find(lineage->hash()); found != kept_.end()) {
    if (LineagePtr same = found->second.lock()) return same;
  }
  if (header.lineage_hash != lineage->hash() || !header.signed_by(keys_))
    fail(Code::kCorrupt, "it sent a history that is not signed by this database's key");
  std::erase_if(kept_, [](const auto& each) { return each.second.expired(); });
  kept_[lineage->hash()] = lineage;
  return lineage;
}

}  // namespace tidemark

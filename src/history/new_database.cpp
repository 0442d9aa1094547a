#include "history/new_database.h"

#include "base/hash.h"

namespace tidemark {
namespace {

std::string flag_of(const PrimaryKey& key) {
  return "/tidemark-new-" + to_hex(bytes_of(sha256({bytes_of(key.database_key())})).substr(0, 16));
}

}  // namespace

void mark_as_new(Disk& disk, const PrimaryKey& key) { disk.raise_flag(flag_of(key)); }

bool claim_as_new(Disk& disk, const PrimaryKey& key) { return disk.lower_flag(flag_of(key)); }

}  // namespace tidemark

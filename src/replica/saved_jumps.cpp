#include "replica/saved_jumps.h"

#include "replica/node_files.h"

namespace tidemark {
namespace {

constexpr Envelope kJumpsEnvelope{"TIDEERAS"};

}  // namespace

SavedJumps::SavedJumps(Disk& disk, const ReplicaOptions& options, const PublicKey& key)
    : disk_(disk),
      key_(key),
      file_(both_copies(disk, options, key, "jumps").back()),
      left_by_0_5_(options.directory / "erased-history") {}

Lineage SavedJumps::read() const {
  const auto content = read_wrapped(disk_, disk_.exists(file_) ? file_ : left_by_0_5_, kJumpsEnvelope);
  if (!content) return {};
  ByteReader reader(*content);
  return reader.fixed<decltype(key_.bytes)>() == key_.bytes ? Lineage::decode(reader) : Lineage();
}

void SavedJumps::add(const Lineage& lineage) const {
  const Version jump = lineage.latest_jump();
  if (jump == 0 || read().contains(lineage.point_at(jump))) return;
  std::string content(bytes_of(key_.bytes));
  lineage.up_to(jump).encode(content);
  replace_file(disk_, file_, kJumpsEnvelope.wrap(content));
  disk_.remove(left_by_0_5_);
}

}  // namespace tidemark

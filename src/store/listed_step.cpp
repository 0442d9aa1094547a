#include "store/listed_step.h"

#include "base/byte_patch.h"
#include "store/logged_commits.h"

namespace tidemark {
namespace {

constexpr size_t kLongestHistory = size_t{64} << 20;

uint64_t start_of_root_hash(const Snapshot& tree) {
  return load_fixed<uint64_t>(bytes_of(tree.root_hash()).data());
}

}  // namespace

bool holds_listed_step(Bytes record) { return record.starts_with(bytes_of(LogKind::kListedStep)); }

std::optional<std::string> ListedStep::encode(const Snapshot& base, const Target& target,
                                              const StepLister& lister) {
  const Label& label = target.label;
  // A history can be long, and a step changes only its signed header.
  std::string history;
  if (label.history->size() > kLongestHistory ||
      !make_byte_patch(*base.label().history, *label.history, kLongestHistory, history))
    return std::nullopt;
  std::string record(bytes_of(LogKind::kListedStep));
  put_fixed(record, start_of_root_hash(base));
  for (const uint64_t number : {base.version(), label.version, label.commit_time_ms, label.restore_id})
    put_varint(record, number);
  put_sized(record, history);
  return lister.write(target, record) ? std::optional(std::move(record)) : std::nullopt;
}

ListedStep ListedStep::decode(const Snapshot& base, Bytes record) {
  ByteReader reader(record.substr(sizeof(LogKind)));
  if (reader.fixed<uint64_t>() != start_of_root_hash(base) || reader.varint() != base.version())
    fail(Code::kCorrupt, "a step in the log does not follow version {}", base.version());
  Label label{reader.varint(), reader.varint(), reader.varint()};
  std::string history;
  if (!apply_byte_patch(*base.label().history, reader.sized(), kLongestHistory, history))
    fail(Code::kCorrupt, "a step in the log does not fit the history of version {}", base.version());
  label.history = std::make_shared<const std::string>(std::move(history));
  return {std::move(label), reader.rest()};
}

}  // namespace tidemark

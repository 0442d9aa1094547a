#include "replica/id_batch.h"

#include "history/format.h"

namespace tidemark {
namespace {

constexpr uint8_t kFormat = 1;
constexpr std::string_view kPurpose = "ids";
constexpr size_t kIdBytes = 11;

Bytes signed_part(Bytes batch) {
  if (batch.size() < sizeof(Signature) || batch.size() > IdBatch::kMostBytes)
    fail(Code::kCorrupt, "a batch of commit IDs has {} bytes", batch.size());
  return batch.substr(0, batch.size() - sizeof(Signature));
}

IdBatch read_head(ByteReader& reader) {
  expect_format(reader, kFormat, "a batch of commit IDs");
  return {.mark = {reader.varint(), reader.varint()},
          .previous = {reader.varint(), reader.varint()},
          .epoch = reader.fixed<uint64_t>(),
          .first = reader.varint()};
}

}  // namespace

std::string IdBatch::sign(std::span<const IdOutcomes::value_type> outcomes, const PrimaryKey& key) const {
  std::string out;
  put_fixed(out, kFormat);
  for (const uint64_t number : {mark.version, mark.serial, previous.version, previous.serial})
    put_varint(out, number);
  put_fixed(out, epoch);
  put_varint(out, first);
  Version version = first;
  for (const auto& [id, outcome] : outcomes) {
    out += bytes_of(id).substr(0, kIdBytes);
    put_fixed(out, outcome.operations);
    const Version step = outcome.version - std::exchange(version, outcome.version);
    put_varint(out, 2 * step + (outcome.kind == IdOutcome::Kind::kConflict ? 1 : 0));
  }
  put_fixed(out, key.sign(kPurpose, out));
  return out;
}

std::vector<std::string> IdBatch::sign_all(std::span<const IdOutcomes::value_type> outcomes, IdMark last,
                                           const Lineage& lineage, const PrimaryKey& key) {
  const auto epoch_of = [&](const auto& each) { return lineage.point_at(each.second.version).epoch; };
  std::vector<std::string> batches;
  while (!outcomes.empty()) {
    const uint64_t epoch = epoch_of(outcomes.front());
    size_t count = 1;
    while (count < std::min(outcomes.size(), kMostOutcomes) && epoch_of(outcomes[count]) == epoch) ++count;
    const Version version = outcomes[count - 1].second.version;
    const IdBatch head{.mark = {version, version == last.version ? last.serial + 1 : 1},
                       .previous = last,
                       .epoch = epoch,
                       .first = outcomes.front().second.version};
    batches.push_back(head.sign(outcomes.first(count), key));
    outcomes = outcomes.subspan(count);
    last = head.mark;
  }
  return batches;
}

bool IdBatch::signed_by(Bytes batch, const PublicKey& key) {
  const Bytes message = signed_part(batch);
  return key.verify(kPurpose, message, load_fixed<Signature>(batch.data() + message.size()));
}

IdBatch IdBatch::head_of(Bytes batch) {
  ByteReader reader(signed_part(batch));
  return read_head(reader);
}

IdOutcomes IdBatch::outcomes_of(Bytes batch) {
  ByteReader reader(signed_part(batch));
  IdOutcomes outcomes;
  for (Version version = read_head(reader).first; !reader.done();) {
    CommitId id{};
    std::memcpy(id.data(), reader.take(kIdBytes).data(), kIdBytes);
    const auto operations = reader.fixed<uint32_t>();
    const uint64_t step_and_kind = reader.varint();
    version += step_and_kind / 2;
    const auto kind = step_and_kind % 2 == 0 ? IdOutcome::Kind::kCommitted : IdOutcome::Kind::kConflict;
    outcomes.emplace_back(id, IdOutcome{kind, version, operations});
  }
  return outcomes;
}

}  // namespace tidemark

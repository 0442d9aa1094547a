#include "transfer/pack/blind_chunk.h"

#include "transfer/pack/patch_columns.h"

namespace tidemark {

// No other leaf is closed as soon as it is opened, since an empty one says how old it is.
std::string pack_blind_chunk(const ChunkParts& parts, Effort effort) {
  InstructionWriter rest;
  std::vector<PatchRecord> leaves;
  for (InstructionReader reader(parts); !reader.done();) {
    const Instruction instruction = reader.next();
    if (instruction.op == Op::kPatchLeaf) leaves.push_back(PatchRecord::of(instruction.record));
    rest.add(instruction.op == Op::kPatchLeaf ? Instruction{Op::kClose} : instruction);
  }
  std::string packed;
  put_header(packed, parts.header);
  packed.append(parts.signature);
  put_sized(packed, pack(rest.take(parts.header), effort, Packing::kColumns));
  put_patch_columns(packed, leaves, parts.header.target, effort);
  return packed;
}

std::string unpack_blind_chunk(const ChunkHeader& header, ByteReader rest) {
  const Bytes signature = rest.take(kChunkSignatureBytes);
  const Bytes packed = rest.sized();
  if (describe_chunk(packed).patched != 0) fail(Code::kCorrupt, "a chunk is packed within itself");
  const std::string others = unpack(packed);
  PatchColumnReader leaves(rest, header.patched, header.target);
  InstructionWriter out;
  std::string buffer;
  bool opened = false;
  for (InstructionReader reader(ChunkParts::split(others)); !reader.done();) {
    const Instruction instruction = reader.next();
    if (std::exchange(opened, opens_page(instruction.op)) && instruction.op == Op::kClose) {
      out.add({.op = Op::kPatchLeaf, .record = leaves.next().to_record(buffer)});
    } else {
      out.add(instruction);
    }
    if (out.bytes() > kMaxChunkBytes) fail(Code::kCorrupt, "a chunk is too large");
  }
  std::string raw = out.take(header);
  if (describe_chunk(raw).patched != header.patched)
    fail(Code::kCorrupt, "a chunk has other patched leaves than it claims");
  return raw.replace(raw.size() - signature.size(), signature.size(), signature);
}

}  // namespace tidemark

// Compares columns with tables on files of records, each of which is a sized key and a sized value.
#include <malloc.h>

#include <ctime>

#include "io/posix_disk.h"
#include "transfer/encoder.h"
#include "transfer/instruction.h"

namespace tidemark {
namespace {

constexpr size_t kLeafBytes = 3500;
constexpr unsigned kRounds = 7;

std::vector<std::string> chunks_of(Bytes records) {
  std::vector<std::string> chunks;
  InstructionWriter out;
  for (ByteReader reader(records); !reader.done();) {
    out.add({.op = Op::kOpen});
    for (const size_t end = out.bytes() + kLeafBytes; !reader.done() && out.bytes() < end;) {
      const Bytes key = reader.sized();
      out.add({.op = Op::kLiteral, .record = {1 + chunks.size(), key, reader.sized()}});
    }
    out.add({Op::kClose});
    if (reader.done() || out.bytes() >= ChunkLimits().bytes) chunks.push_back(out.take({}));
  }
  return chunks;
}

// The times are the least of any round.
struct Cost {
  double bytes = 0;
  double pack = INFINITY;
  double unpack = INFINITY;

  void measure(const std::vector<std::string>& chunks, Packing packing) {
    std::array<std::clock_t, 2> spent{};
    bytes = 0;
    for (const std::string& raw : chunks) {
      const std::clock_t start = std::clock();
      const std::string packed = tidemark::pack(raw, Effort::kNormal, packing);
      const std::clock_t middle = std::clock();
      TIDEMARK_CHECK(tidemark::unpack(packed) == raw);
      spent = {spent[0] + middle - start, spent[1] + std::clock() - middle};
      bytes += static_cast<double>(packed.size());
    }
    pack = std::min(pack, static_cast<double>(spent[0]) / CLOCKS_PER_SEC);
    unpack = std::min(unpack, static_cast<double>(spent[1]) / CLOCKS_PER_SEC);
  }
};

}  // namespace
}  // namespace tidemark

int main(int argc, char** argv) {
  mallopt(M_MMAP_THRESHOLD, 2 << 20);  // as in the program, since fresh pages are a tenth of the time
  mallopt(M_TRIM_THRESHOLD, 512 << 10);
  using namespace tidemark;
  fmt::print(
      "| Columns over tables | Bytes | Pack | Unpack | Columns: kB | ns a byte to pack | To unpack |\n");
  for (const Path path : std::span(argv, argc).subspan(1)) {
    const std::string records = read_file(posix_disk(), path);
    const std::vector<std::string> chunks = chunks_of(records);
    Cost tables;
    Cost columns;
    for (unsigned round = 0; round < kRounds; ++round) {
      tables.measure(chunks, Packing::kTables);
      columns.measure(chunks, Packing::kColumns);
    }
    const double per_byte = 1e9 / static_cast<double>(records.size());
    fmt::print("| {:19} | {:.3f} | {:.2f} | {:.2f} | {:.0f} | {:.1f} | {:.1f} |\n", path.filename().string(),
               columns.bytes / tables.bytes, columns.pack / tables.pack, columns.unpack / tables.unpack,
               columns.bytes / 1e3, columns.pack * per_byte, columns.unpack * per_byte);
  }
}

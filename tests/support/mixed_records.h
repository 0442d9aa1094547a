// Records of many syntaxes, for the tests and the fuzzer of the packer.
#pragma once

#include <functional>

#include "transfer/instruction.h"
#include "workload/random.h"

namespace tidemark {

using RecordMaker = std::function<std::pair<std::string, std::string>(uint64_t row)>;

inline std::string chunk_of(size_t rows, const RecordMaker& make) {
  InstructionWriter writer;
  for (uint64_t row = 0; row < rows; ++row) {
    const auto [key, value] = make(row);
    writer.add({.op = Op::kLiteral, .record = {1000 + row, key, value}});
  }
  return writer.take({});
}

inline std::string mixed_value(uint64_t table, uint64_t row) {
  workload::SplitMix random{row};
  const std::array<uint64_t, 3> n{random.next(), random.next() % 1000, random.next() % 20};
  std::string value;
  switch (table) {
    case 0:
      return fmt::format(R"({{"at":"2031-02-{:02}T07:{:02}:09.{:03}Z","who":{{"name":"firm {:c}","zip":{}}},)"
                         R"("ids":["{:08x}-{:04X}"{}],"kg":-{}.{:02},"ms":{}{}}})",
                         1 + n[2], n[1] % 60, n[1], static_cast<char>('a' + n[2]), n[2] * 7919, n[0] >> 32,
                         n[0] & 0xffff, row % 3 == 0 ? R"(,"b")" : "", n[1], n[2],
                         1'900'000'000'000 + 40 * row, n[1] < 300 ? R"(,"note":"a \"b\"")" : "");
    case 1:
      return fmt::format("2031-03-04 05:06:{:02} level=warn took={}ms,{:06},,\"x, y\";2031-03-{:02}", n[2],
                         n[1], row, 1 + n[2]);
    case 2:
      return fmt::format("Name: part {}\nBin: {:c}{:04X}\nSee: {:o} {}", row / 7 % 3,
                         static_cast<char>('k' + row / 9 % 9), n[0] & 0xffff, n[0] >> 58, 100 + n[1]);
    case 3:
      put_varint(value += '\x08', n[0] >> n[2]);
      put_sized(value += '\x12', std::string("\x09").append(bytes_of(n[0])));
      put_sized(value += '\x1a', std::string(1 + n[2], 'z'));
      return value;
    case 4:
      return std::string(
          bytes_of(std::array<uint32_t, 3>{static_cast<uint32_t>(row), static_cast<uint32_t>(n[1]), 7}));
    default:
      return std::string(bytes_of(n[0])).substr(n[2] % 9);
  }
}

inline std::string mixed_key(uint64_t table, uint64_t row) {
  workload::SplitMix random{row};
  std::string key =
      table < 4 ? std::string{static_cast<char>('a' + table)} : std::string(table == 4 ? 60 : 2, 'x');
  if (table < 4) return key + fmt::format("/{:05}/{}", row / 4, row % 4);
  for (key += ':'; key.size() % 9 != 0;) key += static_cast<char>('g' + random.below(20));
  return table == 4 ? key : key + std::to_string(100 + random.below(9000));
}

// It uses every way that a packed chunk has to hold a field. A golden file depends on its bytes.
inline std::string mixed_chunk(uint64_t rows_per_table) {
  InstructionWriter writer;
  writer.add({.op = Op::kOpen, .bound = {0, "z"}});
  for (uint64_t row = 0; row < 6 * rows_per_table; ++row) {
    const std::string key = mixed_key(row / rows_per_table, row);
    const std::string value = row % 23 == 0 ? "" : mixed_value(row / rows_per_table, row);
    if (row % 11 == 0) writer.add({.op = Op::kCopyCells, .number = 1 + row % 5});
    if (row % 13 == 0) writer.add({.op = Op::kWritten, .number = row});
    const Op op = row % 23 == 0 ? Op::kRestamp : row % 29 == 0 ? Op::kPatchBytes : Op::kLiteral;
    const Version written = row % 4 == 0 ? 1000 + 9 * row : 50'000 + 600 * row;
    writer.add({.op = op, .record = {written + (row % 13 == 0 ? row : 0), key, value}});
  }
  return writer.take({});
}

}  // namespace tidemark

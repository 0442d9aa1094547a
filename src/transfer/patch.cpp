#include "transfer/patch.h"

#include "base/byte_patch.h"
#include "page/geometry.h"

namespace tidemark {
namespace {

constexpr Bytes kUnchanged = "~";

[[noreturn]] void does_not_fit() { fail(Code::kCorrupt, "a body patches a value that is not held here"); }

}  // namespace

bool FieldPatcher::split_alike(Bytes first, Bytes second) {
  old_.split(first);
  other_.split(second);
  return old_.outline() == other_.outline();
}

bool FieldPatcher::make(Bytes old_value, Bytes new_value, std::string& patch) {
  if (!split_alike(old_value, new_value)) return false;
  patch.clear();
  size_t index = 0;
  size_t sent = 0;
  for (const char symbol : other_.outline()) {
    if (symbol != kFieldMark) {
      patch.push_back(symbol);
      continue;
    }
    const Bytes field = other_.fields()[index];
    const bool same = field == old_.fields()[index++];
    if (!same && field == kUnchanged) return false;
    patch.append(same ? kUnchanged : field);
    if (!same) sent += field.size();
  }
  return sent <= new_value.size() / 2;
}

std::string FieldPatcher::apply(Bytes old_value, Bytes patch) {
  if (!split_alike(old_value, patch)) does_not_fit();
  std::string value;
  value.reserve(old_value.size() + patch.size());
  size_t index = 0;
  for (const char symbol : other_.outline()) {
    if (symbol != kFieldMark) {
      value.push_back(symbol);
    } else {
      value.append((other_.fields()[index] == kUnchanged ? old_ : other_).fields()[index]);
      ++index;
    }
  }
  return value;
}

std::string patched_value(Bytes old_value, Bytes byte_patch) {
  if (byte_patch.empty()) return std::string(old_value);
  std::string value;
  if (!apply_byte_patch(old_value, byte_patch, kMaxValueBytes, value)) does_not_fit();
  return value;
}

}  // namespace tidemark

#include "workload/batch.h"

namespace tidemark::workload {
namespace {

void append_header(std::string& out, char type, size_t number) {
  const fmt::format_int digits(number);
  out.push_back(type);
  out.append(digits.data(), digits.size()).append("\r\n");
}

void append_word(std::string& out, Bytes word) {
  append_header(out, '$', word.size());
  out.append(word).append("\r\n");
}

}  // namespace

void Batch::clear() {
  payload_.clear();
  slots_.clear();
}

void Batch::add(Action action, Bytes key, Bytes value) {
  slots_.push_back({action, payload_.size(), key.size(), value.size()});
  payload_.append(key).append(value);
}

Change Batch::operator[](size_t index) const {
  const Slot& slot = slots_[index];
  return {slot.action, payload().substr(slot.offset, slot.key_size),
          payload().substr(slot.offset + slot.key_size, slot.value_size)};
}

void Batch::append_request(std::string& out) const {
  static constexpr std::array<Bytes, 3> kNames{"PUT", "DEL", "DELRANGE"};
  size_t words = 1;
  for (const Slot& slot : slots_) words += slot.action == Action::kDelete ? 2 : 3;
  append_header(out, '*', words);
  append_word(out, "COMMIT");
  for (size_t index = 0; index < size(); ++index) {
    const Change change = (*this)[index];
    append_word(out, kNames.at(static_cast<size_t>(change.action)));
    append_word(out, change.key);
    if (change.action != Action::kDelete) append_word(out, change.value);
  }
}

}  // namespace tidemark::workload

#include "workload/batch.h"

#include "resp/writer.h"

namespace tidemark::workload {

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

void Batch::append_request(std::string& out, Bytes id, uint64_t since) const {
  static constexpr std::array<Bytes, 3> kNames{"PUT", "DEL", "DELRANGE"};
  size_t words = id.empty() ? 1 : 5;
  for (const Slot& slot : slots_) words += slot.action == Action::kDelete ? 2 : 3;
  resp::put_array(out, words);
  resp::put_bulk(out, "COMMIT");
  if (!id.empty()) {
    resp::put_bulk(out, "ID");
    resp::put_bulk(out, id);
    resp::put_bulk(out, "SINCE");
    resp::put_bulk(out, std::to_string(since));
  }
  for (size_t index = 0; index < size(); ++index) {
    const Change change = (*this)[index];
    resp::put_bulk(out, kNames.at(static_cast<size_t>(change.action)));
    resp::put_bulk(out, change.key);
    if (change.action != Action::kDelete) resp::put_bulk(out, change.value);
  }
}

}  // namespace tidemark::workload

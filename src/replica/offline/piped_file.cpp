#include "replica/offline/piped_file.h"

namespace tidemark {

ByteSource PipedFile::from_start() {
  TIDEMARK_CHECK(copy_ || head_.size() == bytes_read_);
  return [this, offset = uint64_t{0}](std::span<char> into) mutable {
    const size_t size = read(offset, into);
    offset += size;
    return size;
  };
}

size_t PipedFile::read(uint64_t offset, std::span<char> into) {
  const std::span again = into.first(std::min<uint64_t>(into.size(), bytes_read_ - offset));
  if (!again.empty()) {
    const size_t size = copy_ ? copy_->read(offset, again) : head_.copy(again.data(), again.size(), offset);
    if (size < again.size()) return size;
  }
  const std::span rest = into.subspan(again.size());
  const Bytes fresh(rest.data(), rest.empty() ? 0 : pipe_(rest));
  if (copy_) {
    copy_->write(bytes_read_, fresh);
  } else if (!last_pass_) {
    head_ += fresh;
  }
  bytes_read_ += fresh.size();
  return again.size() + fresh.size();
}

}  // namespace tidemark

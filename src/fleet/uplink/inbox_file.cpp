#include "fleet/uplink/inbox_file.h"

#include "transfer/chunk.h"

namespace tidemark {
namespace {

constexpr Envelope kInboxEnvelope{"TIDEINBX"};

struct Head {
  uint64_t first_part;
  uint64_t offer_bytes;
};

struct PartHead {
  uint32_t checksum;  // of all that follows it
  uint32_t bytes;
  uint64_t chunk;
  uint32_t offset;
  uint16_t ends_chunk;
  uint16_t ends_body;
};

uint32_t checksum_of(const PartHead& head, Bytes bytes, uint32_t seed) {
  return crc32c(bytes, crc32c(bytes_of(head).substr(sizeof head.checksum), seed));
}

uint32_t seed_of(const Offer& offer) { return crc32c(bytes_of(offer.body_id)); }

std::optional<std::string> read_exactly(File& file, uint64_t offset, uint64_t size) {
  if (size > kMaxChunkBytes) return std::nullopt;
  std::string bytes(size, '\0');
  return file.read(offset, bytes) == size ? std::optional(std::move(bytes)) : std::nullopt;
}

}  // namespace

InboxFile::InboxFile(Disk& disk, const Path& path, const Offer& offer) : seed_(seed_of(offer)) {
  std::string encoded;
  offer.encode(encoded);
  encoded = kInboxEnvelope.wrap(encoded);
  first_ = end_ = given_back_ = sizeof(Head) + encoded.size();
  disk.remove(path);
  file_ = disk.open(path, Open::kCreate);
  file_->write(0, encoded.insert(0, bytes_of(Head{first_, encoded.size()})));
  disk.sync_directory(path.parent_path());
}

InboxFile::InboxFile(Disk& disk, const Path& path, Found& found) : file_(disk.open(path, Open::kExisting)) {
  const auto head = ByteReader(read_exactly(*file_, 0, sizeof(Head)).value_or("")).fixed<Head>();
  const std::string wrapped = read_exactly(*file_, sizeof head, head.offer_bytes).value_or("");
  ByteReader offer(kInboxEnvelope.unwrap(wrapped, "what had arrived of a transfer").value_or(""));
  found.offer = Offer::decode(offer);
  seed_ = seed_of(found.offer);
  given_back_ = sizeof head + wrapped.size();
  if (head.first_part < given_back_ || head.first_part > file_->size())
    fail(Code::kCorrupt, "its head is damaged");
  first_ = end_ = head.first_part;

  auto& chunks = found.chunks;
  for (uint64_t at = end_; auto part = read_part(at); end_ = at) {
    const bool unfinished = !chunks.empty() && !chunks.back().first.ends_chunk;
    if (part->offset == 0) {
      if (unfinished) chunks.pop_back();
      // Those between were staged before they could be written.
      if (!chunks.empty() && (chunks.back().first.chunk + 1 != part->chunk || chunks.back().first.ends_body))
        chunks.clear();
      chunks.push_back({{.chunk = part->chunk}, {end_}});
    } else if (!unfinished) {
      break;
    }
    auto& [chunk, extent] = chunks.back();
    if (chunk.chunk != part->chunk || chunk.bytes.size() != part->offset) break;
    extent.end = at;
    chunk.ends_chunk = part->ends_chunk;
    chunk.ends_body = part->ends_body;
    if (part->ends_chunk) {
      std::string().swap(chunk.bytes);  // an assignment would keep its memory
    } else {
      chunk.bytes += part->bytes;
    }
  }
  file_->truncate(end_);
}

InboxFile::Extent InboxFile::append(const Part& part) {
  PartHead head{0,
                static_cast<uint32_t>(part.bytes.size()),
                part.chunk,
                static_cast<uint32_t>(part.offset),
                static_cast<uint16_t>(part.ends_chunk),
                static_cast<uint16_t>(part.ends_body)};
  head.checksum = checksum_of(head, part.bytes, seed_);
  file_->write(end_, bytes_of(head));
  file_->write(end_ + sizeof head, part.bytes);
  const uint64_t begin = std::exchange(end_, end_ + sizeof head + part.bytes.size());
  return {begin, end_};
}

std::optional<InboxFile::Part> InboxFile::read_part(uint64_t& at) {
  const auto head_bytes = read_exactly(*file_, at, sizeof(PartHead));
  if (!head_bytes) return std::nullopt;
  const auto head = load_fixed<PartHead>(head_bytes->data());
  auto bytes = read_exactly(*file_, at + sizeof head, head.bytes);
  if (!bytes || head.offset > kMaxChunkBytes || checksum_of(head, *bytes, seed_) != head.checksum)
    return std::nullopt;
  at += sizeof head + head.bytes;
  return Part{head.chunk, head.offset, head.ends_chunk != 0, head.ends_body != 0, std::move(*bytes)};
}

std::string InboxFile::read(Extent extent) try {
  std::string bytes;
  for (uint64_t at = extent.begin; at < extent.end;) {
    const auto part = read_part(at);
    if (!part) fail(Code::kIo, "it is damaged at {}", at);
    bytes += part->bytes;
  }
  return bytes;
} catch (const Error& error) {
  failed_a_read_ = true;
  fail(Code::kIo, "cannot read back what had arrived of a transfer: {}", error.what());
}

void InboxFile::save(std::optional<uint64_t> needed) {
  if (std::exchange(first_, needed.value_or(end_)) != needed.value_or(end_))
    file_->write(0, bytes_of(first_));
  file_->sync();
  // A file system frees only whole blocks.
  const uint64_t until = first_ / 4096 * 4096;
  if (until > given_back_ && file_->discard(given_back_, until - given_back_)) given_back_ = until;
}

}  // namespace tidemark

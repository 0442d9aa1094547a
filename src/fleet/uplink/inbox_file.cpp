#include "fleet/uplink/inbox_file.h"

#include "transfer/chunk.h"

namespace tidemark {
namespace {

constexpr Envelope kInboxEnvelope{.magic = "TIDEINBX", .format = 2, .oldest = 1};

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

static_assert(sizeof(PartHead) == InboxFile::kPartOverhead);

uint32_t checksum_of(const PartHead& head, Bytes bytes, uint32_t seed) {
  return crc32c(bytes, crc32c(bytes_of(head).substr(sizeof head.checksum), seed));
}

uint32_t seed_of(const Offer& offer) { return crc32c(bytes_of(offer.body_id)); }

}  // namespace

InboxFile::InboxFile(Disk& disk, const Path& path, const Offer& offer) : seed_(seed_of(offer)) {
  std::string encoded;
  offer.encode(encoded);
  encoded = kInboxEnvelope.wrap(encoded);
  ring_note_ = sizeof(Head) + encoded.size();
  first_ = end_ = given_back_ = ring_note_ + sizeof(Ring);
  disk.remove(path);
  file_ = disk.open(path, Open::kCreate);
  file_->write(0, encoded.insert(0, bytes_of(Head{first_, encoded.size()})).append(bytes_of(Ring{})));
  disk.sync_directory(path.parent_path());
}

InboxFile::InboxFile(Disk& disk, const Path& path, Found& found) : file_(disk.open(path, Open::kExisting)) {
  const auto head = ByteReader(read_at(0, sizeof(Head)).value_or("")).fixed<Head>();
  const std::string wrapped = read_at(sizeof head, head.offer_bytes).value_or("");
  const auto opened = kInboxEnvelope.open(wrapped, "what had arrived of a transfer");
  ByteReader offer(opened ? opened->content : Bytes());
  found.offer = Offer::decode(offer);
  seed_ = seed_of(found.offer);
  given_back_ = sizeof head + wrapped.size();
  if (opened && opened->format > 1) {
    ring_note_ = std::exchange(given_back_, given_back_ + sizeof(Ring));
    ring_ = ByteReader(read_at(ring_note_, sizeof(Ring)).value_or("")).fixed<Ring>();
  }
  const Ring ring = ring_;
  if (std::min(head.first_part, ring.begin()) < given_back_ ||
      std::min(head.first_part, ring.end()) > file_->size() || head.first_part > INT64_MAX)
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
  if (end_ < ring.end()) file_->truncate(end_);
}

void InboxFile::become_ring(uint64_t bytes) {
  if (ring_.load().blocks != 0 || ring_note_ == 0) return;
  const Ring ring{static_cast<uint32_t>(end_ / kBlockBytes + 1),
                  static_cast<uint32_t>(bytes / kBlockBytes + 1)};
  file_->write(ring_note_, bytes_of(ring));
  ring_ = ring;
}

uint64_t InboxFile::room(std::optional<uint64_t> needed) const {
  const Ring ring = ring_;
  if (ring.blocks == 0) return UINT64_MAX;
  const uint64_t limit = std::max(needed.value_or(end_), ring.begin()) + ring.bytes();
  return limit - std::min(limit, end_);
}

void InboxFile::pass(std::optional<uint64_t> needed) {
  move_first(needed);
  give_back();
}

template <class Run>
void InboxFile::for_each_run(uint64_t at, size_t size, Run run) const {
  const Ring ring = ring_;
  for (size_t done = 0; done < size;) {
    const uint64_t next = at + done;
    const uint64_t place = next < ring.end() ? next : ring.begin() + (next - ring.begin()) % ring.bytes();
    const size_t count = std::min<uint64_t>(size - done, ring.end() - place);
    run(place, done, count);
    done += count;
  }
}

void InboxFile::write_at(uint64_t at, Bytes bytes) {
  for_each_run(at, bytes.size(), [&](uint64_t place, size_t from, size_t count) {
    file_->write(place, bytes.substr(from, count));
  });
}

std::optional<std::string> InboxFile::read_at(uint64_t at, uint64_t size) {
  if (size > kMaxChunkBytes) return std::nullopt;
  std::string bytes(size, '\0');
  size_t found = 0;
  for_each_run(at, size, [&](uint64_t place, size_t from, size_t count) {
    found += file_->read(place, std::span(bytes).subspan(from, count));
  });
  return found == size ? std::optional(std::move(bytes)) : std::nullopt;
}

// So that a part of an earlier lap is not taken for the next.
uint32_t InboxFile::seed_at(uint64_t at) const {
  return at < ring_.load().begin() ? seed_ : crc32c(bytes_of(at), seed_);
}

InboxFile::Extent InboxFile::append(const Part& part) {
  PartHead head{0,
                static_cast<uint32_t>(part.bytes.size()),
                part.chunk,
                static_cast<uint32_t>(part.offset),
                static_cast<uint16_t>(part.ends_chunk),
                static_cast<uint16_t>(part.ends_body)};
  head.checksum = checksum_of(head, part.bytes, seed_at(end_));
  write_at(end_, bytes_of(head));
  write_at(end_ + sizeof head, part.bytes);
  const uint64_t begin = std::exchange(end_, end_ + sizeof head + part.bytes.size());
  return {begin, end_};
}

std::optional<InboxFile::Part> InboxFile::read_part(uint64_t& at) {
  const auto head_bytes = read_at(at, sizeof(PartHead));
  if (!head_bytes) return std::nullopt;
  const auto head = load_fixed<PartHead>(head_bytes->data());
  auto bytes = read_at(at + sizeof head, head.bytes);
  if (!bytes || head.offset > kMaxChunkBytes || checksum_of(head, *bytes, seed_at(at)) != head.checksum)
    return std::nullopt;
  at += sizeof head + head.bytes;
  return Part{head.chunk, head.offset, head.ends_chunk != 0, head.ends_body != 0, std::move(*bytes)};
}

std::string InboxFile::read(Extent extent) try {
  std::string bytes;
  for (uint64_t at = extent.begin; at < extent.end;) {
    auto part = read_part(at);
    if (!part) fail(Code::kIo, "it is damaged at {}", at);
    bytes.empty() ? bytes = std::move(part->bytes) : bytes += part->bytes;
  }
  return bytes;
} catch (const Error& error) {
  failed_a_read_ = true;
  fail(Code::kIo, "cannot read back what had arrived of a transfer: {}", error.what());
}

void InboxFile::save(std::optional<uint64_t> needed) {
  move_first(needed);
  file_->sync();
  give_back();
}

void InboxFile::move_first(std::optional<uint64_t> needed) {
  if (std::exchange(first_, needed.value_or(end_)) != needed.value_or(end_))
    file_->write(0, bytes_of(first_));
}

void InboxFile::give_back() {
  // A file system frees only whole blocks.
  const uint64_t until = std::min(first_, ring_.load().begin()) / kBlockBytes * kBlockBytes;
  if (until > given_back_ && file_->discard(given_back_, until - given_back_)) given_back_ = until;
}

}  // namespace tidemark

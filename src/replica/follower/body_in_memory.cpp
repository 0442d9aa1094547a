#include "replica/follower/body_in_memory.h"

#include <spdlog/spdlog.h>

#include "replica/node_files.h"

namespace tidemark {
namespace {

std::unique_ptr<File> empty_file(Disk& disk, const Path& directory) {
  disk.remove(directory / kReceivedFile);
  auto file = disk.open(directory / kReceivedFile, Open::kCreate);
  disk.sync_directory(directory);
  return file;
}

std::string encoded(const Offer& offer) {
  std::string bytes;
  offer.encode(bytes);
  return bytes;
}

}  // namespace

std::optional<ReceivedChunks> read_received_chunks(Disk& disk, const Path& directory) {
  std::optional<ReceivedChunks> received;
  try {
    if (!disk.exists(directory / kReceivedFile)) return std::nullopt;
    const auto file = disk.open(directory / kReceivedFile, Open::kRead);
    BodyFileReader reader(source_from(*file), BodyFileKind::kDelta);
    ByteReader header(reader.header());
    received.emplace(Offer::decode(header));
    while (auto chunk = reader.next()) received->packed.push_back(std::move(*chunk));
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it has no end mark, so reading always ends here
  }
  return received;
}

void remove_received_chunks(Disk& disk, const Path& directory) try {
  disk.remove(directory / kReceivedFile);
} catch (const Error& error) {
  spdlog::warn("cannot remove the chunks of a finished transfer: {}", error.what());
}

BodyInMemory::BodyInMemory(Disk& disk, const Path& directory, Store& store, const Offer& offer)
    : store_(store),
      target_(offer.target.header),
      file_(empty_file(disk, directory)),
      writer_(sink_into(*file_), BodyFileKind::kDelta, encoded(offer)),
      rebuilder_(store.open_step()) {}

void BodyInMemory::apply(Bytes raw, std::string& packed) {
  const ChunkInfo info = describe_chunk(raw);
  store_.reserve_for_step(pages_ += info.pages);
  rebuilder_.apply(raw);
  // The log is about to have them all.
  if (!info.last) writer_.append(packed);
  unsaved_bytes_ += raw.size();
  packed_bytes_ += packed.size();
  chunks_.push_back(std::move(packed));
}

void BodyInMemory::save(uint64_t unsaved_bytes) {
  if (unsaved_bytes_ <= unsaved_bytes) return;
  file_->sync();
  unsaved_bytes_ = 0;
}

void BodyInMemory::finish(const std::function<std::string(const LoggedChunks&)>& encode, const Label& label) {
  require_signed_root(rebuilder_.root(), target_);
  store_.finish_step(encode({{chunks_.begin(), chunks_.end()}, true}), {rebuilder_.root(), label});
}

}  // namespace tidemark

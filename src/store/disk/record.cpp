#include "store/disk/record.h"

#include <boost/container/small_vector.hpp>

#include "base/byte_patch.h"
#include "base/per_thread.h"
#include "page/geometry.h"
#include "page/page_image.h"

namespace tidemark {
namespace {

using Checksum = uint32_t;
constexpr size_t kWholeHeader = sizeof(Checksum) + sizeof(PageCodec::Method);
static_assert(kPatchHeaderBytes == sizeof(Checksum) + sizeof(uint64_t));

Checksum checksum_of(Bytes record, Place place, Salt salt) {
  return crc32c(record.substr(sizeof(Checksum)), crc32c(bytes_of(place), salt));
}

ByteReader after_checksum(Bytes record) {
  ByteReader reader(record);
  reader.take(sizeof(Checksum));
  return reader;
}

// Between two flat forms that differ only in some pointers, from `start` on. That needs no search.
std::string patch_of_pointers(Bytes earlier, Bytes flat, size_t start) {
  boost::container::small_vector<ByteCopy, 16> copies;
  size_t same_from = 0;
  for (size_t at = start; at < flat.size(); at += sizeof(Ref)) {
    if (std::memcmp(&earlier[at], &flat[at], sizeof(Ref)) == 0) continue;
    // Of a child that has only moved, just the place differs.
    const size_t same_until = at + common_prefix(earlier.substr(at, sizeof(Ref)), flat.substr(at));
    if (same_until > same_from) copies.push_back({same_from, same_from, same_until - same_from});
    for (same_from = at + sizeof(Ref); earlier[same_from - 1] == flat[same_from - 1];) --same_from;
  }
  if (same_from < flat.size()) copies.push_back({same_from, same_from, flat.size() - same_from});
  return byte_patch_with({copies.data(), copies.size()}, flat);
}

}  // namespace

std::string whole_record(PageCodec& codec, const Page& page, Bytes flat) {
  std::string record(kWholeHeader, '\0');
  const PageCodec::Method method = codec.compress(page, flat, record);
  store_fixed(&record[sizeof(Checksum)], method);
  return record;
}

std::string whole_record(PageCodec::Method method, Bytes content) {
  std::string record;
  record.reserve(kWholeHeader + content.size());
  put_fixed(record, Checksum());
  put_fixed(record, method);
  record.append(content);
  return record;
}

void expand_whole(const PageCodec& codec, Bytes record, std::string& flat) {
  ByteReader reader = after_checksum(record);
  const auto method = reader.fixed<PageCodec::Method>();
  if (!codec.expand(method, reader.rest(), flat))
    fail(Code::kCorrupt, "a record of the data file cannot be unpacked");
}

std::optional<std::string> patch_record(uint64_t earlier_where, Bytes earlier_flat, Bytes flat,
                                        size_t most_bytes) {
  std::string patch;
  if (most_bytes <= kPatchHeaderBytes ||
      !make_byte_patch(earlier_flat, flat, most_bytes - kPatchHeaderBytes, patch))
    return std::nullopt;
  return patch_record(earlier_where, patch);
}

std::string patch_record(uint64_t earlier_where, Bytes byte_patch) {
  std::string record;
  record.reserve(kPatchHeaderBytes + byte_patch.size());
  put_fixed(record, Checksum());
  put_fixed(record, earlier_where);
  record.append(byte_patch);
  return record;
}

std::optional<std::string> patch_record(uint64_t earlier_where, const Page& earlier, Bytes flat,
                                        size_t most_bytes) {
  std::string& earlier_flat = per_thread<std::string, struct Earlier>();
  PageImage::flatten(earlier, earlier_flat);
  const size_t keys_end = earlier_flat.size() - earlier.ref_count() * sizeof(Ref);
  if (earlier.is_interior() && flat.size() == earlier_flat.size() &&
      flat.starts_with(Bytes(earlier_flat).substr(0, keys_end))) {
    std::string record = patch_record(earlier_where, patch_of_pointers(earlier_flat, flat, keys_end));
    return record.size() <= most_bytes ? std::optional(std::move(record)) : std::nullopt;
  }
  return patch_record(earlier_where, earlier_flat, flat, most_bytes);
}

std::optional<std::string> repointing_record(uint64_t earlier_where, const Page& page, Bytes flat,
                                             size_t most_bytes) {
  boost::container::small_vector<ByteCopy, 16> copies;
  size_t same_from = 0;
  for (size_t i = 0, at = flat.size() - page.ref_count() * sizeof(Ref); at < flat.size();
       ++i, at += sizeof(Ref)) {
    if ((page.where(i) & Ref::kInMemory) == 0) continue;
    copies.push_back({same_from, same_from, at - same_from});
    same_from = at + sizeof(Ref);
  }
  copies.push_back({same_from, same_from, flat.size() - same_from});
  std::string record = patch_record(earlier_where, byte_patch_with({copies.data(), copies.size()}, flat));
  return record.size() <= most_bytes ? std::optional(std::move(record)) : std::nullopt;
}

std::string joined_patch_record(Bytes earlier, Bytes later) {
  std::string record(earlier.substr(0, kPatchHeaderBytes));
  record += join_byte_patches(earlier.substr(kPatchHeaderBytes), later.substr(kPatchHeaderBytes));
  return record;
}

uint64_t earlier_record(Bytes patch) { return after_checksum(patch).fixed<uint64_t>(); }

void set_earlier_record(std::string& patch, uint64_t where) { store_fixed(&patch[sizeof(Checksum)], where); }

void expand_patch(Bytes patch, Bytes earlier_flat, std::string& flat) {
  ByteReader reader(patch);
  reader.take(kPatchHeaderBytes);
  if (!apply_byte_patch(earlier_flat, reader.rest(), Geometry::kLargestPage, flat))
    fail(Code::kCorrupt, "a patch in the data file does not fit its page");
}

void seal_record(std::span<char> record, Place place, Salt salt) {
  store_fixed(record.data(), checksum_of({record.data(), record.size()}, place, salt));
}

bool is_sealed(Bytes record, Place place, Salt salt) {
  return record.size() >= kWholeHeader &&
         load_fixed<Checksum>(record.data()) == checksum_of(record, place, salt);
}

}  // namespace tidemark

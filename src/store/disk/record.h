// A page as the data file holds it: whole and compressed, or as a patch on an earlier record.
// Both are made from the page's flat form: see page/page_image.h. Thread-safe.
#pragma once

#include <optional>
#include <span>

#include "store/disk/file_layout.h"
#include "store/disk/page_codec.h"

namespace tidemark {

// The start of a patch, which is enough for earlier_record().
constexpr size_t kPatchHeaderBytes = 12;

// Never larger than a page.
std::string whole_record(PageCodec& codec, const Page& page, Bytes flat);
// Of content that has been compressed that way.
std::string whole_record(PageCodec::Method method, Bytes content);
// Nothing if it would have more than `most_bytes`.
std::optional<std::string> patch_record(uint64_t earlier_where, Bytes earlier_flat, Bytes flat,
                                        size_t most_bytes);
std::optional<std::string> patch_record(uint64_t earlier_where, const Page& earlier, Bytes flat,
                                        size_t most_bytes);
// The same without the earlier page, where Page::only_repointed holds.
std::optional<std::string> repointing_record(uint64_t earlier_where, const Page& page, Bytes flat,
                                             size_t most_bytes);

// Of a byte patch on the flat form of that record's page.
std::string patch_record(uint64_t earlier_where, Bytes byte_patch);

// One patch that does the work of two in a row.
std::string joined_patch_record(Bytes earlier, Bytes later);

// For a patch whose earlier record has been copied there.
void set_earlier_record(std::string& patch, uint64_t where);

// Sets the checksum, which ties the record to its place and to the salt of its segment.
void seal_record(std::span<char> record, Place place, Salt salt);
bool is_sealed(Bytes record, Place place, Salt salt);

// These throw kCorrupt if the record makes no sense.
void expand_whole(const PageCodec& codec, Bytes record, std::string& flat);
uint64_t earlier_record(Bytes patch);
void expand_patch(Bytes patch, Bytes earlier_flat, std::string& flat);

}  // namespace tidemark

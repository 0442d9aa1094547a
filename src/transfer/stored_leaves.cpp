#include "transfer/stored_leaves.h"

#include "page/page_image.h"

namespace tidemark {

std::string StoredLeafWriter::record_of(const Page& leaf) {
  std::string flat;
  PageImage::flatten(leaf, flat);
  std::string record(sizeof(PageCodec::Method), '\0');
  const PageCodec::Method method = codec_.compress(leaf, flat, record);
  store_fixed(record.data(), method);
  return record;
}

std::string StoredLeafWriter::take_dictionaries() {
  std::vector<std::string> needed;
  for (size_t method = PageCodec::kFirstDictionary; method < used_.size(); ++method) {
    if (!used_[method]) continue;
    needed.resize(method - PageCodec::kFirstDictionary);
    needed.emplace_back(codec_.dictionary_for(static_cast<PageCodec::Method>(method)));
  }
  used_.reset();
  std::string out;
  write_dictionaries(out, needed);
  return out;
}

StoredLeafReader::StoredLeafReader(Geometry geometry, Bytes dictionaries) : codec_(geometry) {
  ByteReader reader(dictionaries);
  const std::vector<std::string> all = read_dictionaries(reader);
  // The receiver may keep them in every header from now on.
  if (std::ranges::any_of(all, [](Bytes each) { return each.size() > PageCodec::kLargestDictionary; }))
    fail(Code::kCorrupt, "a body has an oversized dictionary");
  codec_.learn(all);
}

StoredLeaf StoredLeafReader::read(Bytes record, std::string& flat, Cells& cells) const {
  ByteReader reader(record);
  const auto method = reader.fixed<PageCodec::Method>();
  if (!codec_.expand(method, reader.rest(), flat) || !PageImage::append_leaf_cells(flat, cells))
    fail(Code::kCorrupt, "a body has a leaf that cannot be unpacked");
  return {flat, reader.rest(), codec_.dictionary_for(method)};
}

}  // namespace tidemark

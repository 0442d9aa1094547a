#include "fleet/slice_news.h"

namespace tidemark {
namespace {

// Catalogs of two histories can add up to more than a primary allows.
constexpr size_t kMostRanks = 16 * kMostSlices;

uint64_t read_up_to(ByteReader& reader, uint64_t most) {
  const uint64_t number = reader.varint();
  if (number > most) fail(Code::kCorrupt, "a number in the news of slices is out of range");
  return number;
}

}  // namespace

void SliceNews::encode(std::string& out) const {
  put_fixed(out, digest);
  put_fixed(out, saved);
  put_varint(out, asks ? asks->size() + 1 : 0);
  if (asks) {
    for (const auto& [id, rank] : *asks) {
      put_fixed(out, id);
      put_varint(out, rank.first);
      put_fixed(out, rank.second);
    }
  }
  put_varint(out, definitions.size());
  for (const std::string& definition : definitions) put_sized(out, definition);
  put_varint(out, std::to_underlying(answer));
}

SliceNews SliceNews::decode(ByteReader& reader) {
  SliceNews news{reader.fixed<uint64_t>(), reader.fixed<uint64_t>()};
  if (uint64_t left = read_up_to(reader, kMostRanks); left > 0) {
    for (auto& asks = news.asks.emplace(); left > 1; --left) {
      const auto id = reader.fixed<SliceId>();
      asks[id] = {reader.varint(), reader.fixed<uint64_t>()};
    }
  }
  for (uint64_t left = read_up_to(reader, kMostDefinitions); left > 0; --left)
    news.definitions.emplace_back(reader.sized());
  news.answer = static_cast<Answer>(read_up_to(reader, std::to_underlying(Answer::kAll)));
  return news;
}

}  // namespace tidemark

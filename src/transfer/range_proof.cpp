// A proof is the pages that a walk of the range loads, in that order.
#include "transfer/range_proof.h"

#include "base/attempt.h"
#include "page/page_pool.h"
#include "page/page_writer.h"
#include "store/tree/tree_builder.h"

namespace tidemark {
namespace {

// Any place will do, since no hash covers it.
constexpr uint64_t kNowhere = 1;

// In the place of a page's level.
constexpr unsigned kLeftOut = 254;
struct LeftOut {};

struct Walk {
  const PageSource& pages;
  const KeyRange& range;
  std::function<void(const Cell& cell, Bytes value)> visit;
  std::vector<KeyRange> gaps{};

  void below(const Ref& ref, const KeyRange& bounds) try {
    const PageHandle page = pages.load(ref, Access::kOnce);
    const size_t first = page->is_leaf() ? page->lower_bound(range.low) : page->child_for(range.low);
    for (size_t i = first; i < page->count() && (range.high.empty() || page->key(i).compare(range.high) < 0);
         ++i)
      page->is_leaf() ? take(page->cell(i)) : below(page->ref(i), page->child_range(i, bounds));
  } catch (const LeftOut&) {
    gaps.push_back(bounds);
  }

  void take(const Cell& cell) try {
    std::string buffer;
    visit(cell, pages.value(cell, buffer, Access::kOnce));
  } catch (const LeftOut&) {
    gaps.push_back(range_of_key(cell.key.str(), pages.geometry()));
  }
};

void put_ref(std::string& out, const Ref& ref) {
  put_varint(out, ref.birth);
  put_fixed(out, hash_of(ref));
}

Ref take_ref(ByteReader& reader) { return {reader.varint(), reader.fixed<Digest>(), kNowhere}; }

class ProofWriter final : public PageSource {
 public:
  ProofWriter(const PageSource& pages, size_t most_bytes, std::string& out)
      : pages_(pages), most_bytes_(most_bytes), out_(out) {}

  [[nodiscard]] PageHandle load(const Ref& ref, Access access) const override {
    PageHandle page;
    if (out_.size() < most_bytes_)
      page = attempt([&] { return pages_.load(ref, access); }).value_or(PageHandle());
    if (!page) {
      put_varint(out_, kLeftOut);
      throw LeftOut();
    }
    put_page(*page);
    return page;
  }
  void put_page(const Page& page) const {
    put_varint(out_, page.level());
    put_varint(out_, page.count());
    for (size_t i = 0; i < page.count(); ++i) put_entry(page, i);
    if (page.level() == Page::kValueLevel) put_sized(out_, page.value_bytes());
  }
  void prefetch(const Ref& ref) const override { pages_.prefetch(ref); }
  [[nodiscard]] Geometry geometry() const override { return pages_.geometry(); }

 private:
  void put_entry(const Page& page, size_t index) const {
    if (page.level() != Page::kValueLevel) put_sized(out_, page.key(index).str());
    if (!page.is_leaf()) return put_ref(out_, page.ref(index));
    const Cell cell = page.cell(index);
    put_varint(out_, cell.stamp);
    put_varint(out_, cell.large_size);
    if (cell.large()) return put_ref(out_, cell.ref);
    put_varint(out_, cell.written);
    put_sized(out_, cell.value);
  }

  const PageSource& pages_;
  size_t most_bytes_;
  std::string& out_;
};

class ProofReader final : public PageSource {
 public:
  ProofReader(ByteReader& reader, Geometry geometry) : reader_(reader), geometry_(geometry) {}

  [[nodiscard]] PageHandle load(const Ref& ref, Access /*access*/) const override {
    const auto level = static_cast<unsigned>(reader_.varint());
    if (level == kLeftOut) throw LeftOut();
    const uint64_t count = reader_.varint();
    if (count > geometry_.page_size) fail(Code::kCorrupt, "a page of a proof has too many entries");
    Cells cells(count);
    for (Cell& cell : cells) cell = take_entry(level);
    Page* page = PagePool::take(geometry_.page_size);
    PageHandle handle = PageHandle::adopt(page);
    fill(*page, level, cells);
    if (page->hash() != ref.hash) fail(Code::kCorrupt, "a page of a proof does not have its parent's hash");
    return handle;
  }
  void prefetch(const Ref& /*ref*/) const override {}
  [[nodiscard]] Geometry geometry() const override { return geometry_; }

 private:
  [[nodiscard]] Cell take_entry(unsigned level) const {
    Cell cell;
    if (level != Page::kValueLevel) cell.key.head = reader_.sized();
    if (level == 0) {
      cell.stamp = reader_.varint();
      cell.large_size = static_cast<uint32_t>(reader_.varint());
    }
    if (level > 0 || cell.large()) {
      cell.ref = take_ref(reader_);
    } else {
      cell.written = reader_.varint();
      cell.value = reader_.sized();
    }
    return cell;
  }

  void fill(Page& page, unsigned level, const Cells& cells) const {
    if (level != Page::kValueLevel) {
      TreeBuilder checked(*this, [&](const auto& write, Version /*birth*/) {
        write(page);
        return Ref();
      });
      checked.add_page(level, cells, 0, nullptr);
      return;
    }
    std::vector<Ref> parts(cells.size());
    std::ranges::transform(cells, parts.begin(), &Cell::ref);
    const Bytes rest = reader_.sized();
    if (parts.size() * sizeof(Ref) + rest.size() > PageWriter::value_capacity(geometry_.page_size))
      fail(Code::kCorrupt, "a page of a proof is too large");
    PageWriter(page).fill_value(parts, rest);
  }

  ByteReader& reader_;
  Geometry geometry_;
};

}  // namespace

void prove_range(const Snapshot& snapshot, const KeyRange& range, size_t most_bytes, std::string& out) {
  const ProofWriter writer(snapshot.pages(), most_bytes, out);
  Walk{writer, range, [](const Cell&, Bytes) {}}.below(snapshot.root(), {});
}

void prove_page(const PageSource& pages, const Ref& ref, std::string& out) {
  ProofWriter(pages, SIZE_MAX, out).put_page(*pages.load(ref, Access::kOnce));
}

PageHandle read_proven_page(Bytes proof, const Digest& hash, Geometry geometry) try {
  ByteReader reader(proof);
  return ProofReader(reader, geometry).load({0, hash, kNowhere}, Access::kOnce);
} catch (const LeftOut&) {
  fail(Code::kCorrupt, "the proof of a page leaves it out");
}

ProvenRange read_proven_range(Bytes proof, const KeyRange& range, const Digest& root, Geometry geometry) {
  ByteReader bytes(proof);
  const ProofReader reader(bytes, geometry);
  ProvenRange proven;
  const auto take = [&](const Cell& cell, Bytes value) {
    if (proven.records.emplace(cell.key.str(), value).second) proven.written.push_back(cell.value_version());
  };
  Walk walk{reader, range, take};
  walk.below({0, root, kNowhere}, {});
  proven.gaps = std::move(walk.gaps);
  return proven;
}

KeyRange range_of_key(const std::string& key, Geometry geometry) {
  if (key.size() < geometry.max_key()) return {key, key + '\0'};
  std::string next = key.substr(0, key.find_last_not_of('\xff') + 1);
  if (!next.empty()) next.back() = static_cast<char>(static_cast<uint8_t>(next.back()) + 1);
  return {key, next};
}

}  // namespace tidemark

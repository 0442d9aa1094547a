#include "transfer/row_prints.h"

#include "base/hash.h"
#include "transfer/row_sketch.h"

namespace tidemark {
namespace {

constexpr size_t kMostRowsInRange = size_t{1} << 18;
constexpr uint64_t kMostBytesInRange = uint64_t{64} << 20;
constexpr uint64_t kMostRowSamples = 64;
constexpr uint64_t kRowReadingPerCall = uint64_t{16} << 20;

class RowHasher {
 public:
  RowHasher(const PageSource& pages, const KeyRange& range) : pages_(pages), range_(range) {}

  // False once there are too many.
  bool visit(const Ref& ref, const Key& low) {
    const PageHandle page = load_on_path(pages_, ref, Access::kOnce, low);
    rows.read_bytes += pages_.geometry().page_size;
    if (page->is_leaf()) add_cells(*page);
    if (rows.hashes.size() > kMostRowsInRange || rows.read_bytes > kMostBytesInRange) return false;
    if (page->is_leaf()) return true;
    size_t first = 0;
    while (first + 1 < page->count() && page->key(first + 1).compare(range_.low) <= 0) ++first;
    std::vector<Ref> children{page->ref(first)};
    for (size_t i = first + 1; i < page->count() && precedes_end(page->key(i)); ++i)
      children.push_back(page->ref(i));
    if (children.size() > 1) pages_.prefetch_all(children);
    for (size_t i = first; const Ref& child : children) {
      if (!visit(child, i == 0 ? low : page->key(i))) return false;
      ++i;
    }
    return true;
  }

  HashedRows rows;

 private:
  [[nodiscard]] bool precedes_end(const Key& key) const {
    return range_.high.empty() || key.compare(range_.high) < 0;
  }

  void add_cells(const Page& leaf) {
    for (size_t i = leaf.lower_bound(range_.low); i < leaf.count() && precedes_end(leaf.key(i)); ++i) {
      const Cell cell = leaf.cell(i);
      row_.clear();
      put_sized(row_, key_);
      assign(key_, cell.key);
      put_sized(row_, key_);
      if (!cell.large()) put_sized(row_, cell.value);
      rows.hashes.push_back(row_hash(crc64(row_)));
      rows.key_checksums.push_back(crc32c(key_));
    }
  }

  const PageSource& pages_;
  const KeyRange& range_;
  std::string key_;
  std::string row_;
};

}  // namespace

std::optional<HashedRows> HashedRows::of(const TargetTree& tree, const KeyRange& range) {
  RowHasher hasher(*tree.pages, range);
  if (!hasher.visit(tree.root, {})) return std::nullopt;
  return std::move(hasher.rows);
}

void RowQuestion::encode(std::string& out) const {
  const size_t shared = common_prefix(range.low, range.high);
  put_sized(out, range.low);
  put_varint(out, shared);
  put_sized(out, Bytes(range.high).substr(shared));
  for (const uint64_t number : {samples, first_sum, end_sum}) put_varint(out, number);
}

RowQuestion RowQuestion::decode(ByteReader& reader) {
  const Bytes low = reader.sized();
  const uint64_t shared = reader.varint();
  RowQuestion question{{std::string(low), std::string(low.substr(0, shared)).append(reader.sized())},
                       reader.varint(),
                       reader.varint(),
                       reader.varint()};
  if (shared > low.size() || question.samples > kMostRowSamples || question.first_sum > question.end_sum ||
      question.end_sum > kMostRowSums)
    fail(Code::kCorrupt, "a question about rows is malformed");
  return question;
}

RowPrint RowPrint::of(std::span<const uint64_t> hashes, const RowQuestion& question) {
  if (hashes.empty()) return {};
  RowPrint print{
      static_cast<uint32_t>(hashes.size()), {}, row_sums(hashes, question.first_sum, question.end_sum)};
  for (size_t i = 0; i < question.samples; ++i)
    print.samples.push_back(sample_of(hashes[(2 * i + 1) * hashes.size() / (2 * question.samples)]));
  return print;
}

void RowPrint::encode(std::string& out) const {
  put_fixed(out, rows);
  for (const uint32_t sample : samples) put_fixed(out, sample);
  for (const uint64_t sum : sums) put_fixed(out, sum);
}

std::optional<RowPrint> RowPrint::take(Bytes& bytes, const RowQuestion& question) {
  if (bytes.size() < sizeof(rows)) return std::nullopt;
  ByteReader reader(bytes);
  RowPrint print{reader.fixed<uint32_t>(), {}, {}};
  if (print.rows > kMostRowsInRange) fail(Code::kCorrupt, "a print of rows is malformed");
  if (print.rows > 0) {
    const size_t count = question.end_sum - question.first_sum;
    if (reader.rest().size() < question.samples * sizeof(uint32_t) + count * sizeof(uint64_t))
      return std::nullopt;
    while (print.samples.size() < question.samples) print.samples.push_back(reader.fixed<uint32_t>());
    while (print.sums.size() < count) print.sums.push_back(reader.fixed<uint64_t>());
  }
  bytes = reader.rest();
  return print;
}

std::string RowPrinter::next(size_t bytes) {
  for (uint64_t read = 0; !reader_.done() && unsent_.size() < bytes && read < kRowReadingPerCall;) {
    const RowQuestion question = RowQuestion::decode(reader_);
    const HashedRows rows =
        HashedRows::of(tree_, question.range).value_or(HashedRows{.read_bytes = UINT32_MAX});
    RowPrint::of(rows.hashes, question).encode(unsent_);
    read += rows.read_bytes;
  }
  std::string out = unsent_.substr(0, bytes);
  unsent_.erase(0, bytes);
  return out;
}

}  // namespace tidemark

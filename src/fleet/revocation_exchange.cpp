#include "fleet/revocation_exchange.h"

#include "fleet/frames.h"

namespace tidemark {
namespace {

constexpr size_t kLeastRun = 16;
constexpr size_t kMostRuns = 256;

// A signature is as good as a hash of its entry, and is the same on every node.
uint64_t word_of(Bytes entry, size_t index) {
  return load_fixed<uint64_t>(
      entry.substr(entry.size() - sizeof(Signature) + index * sizeof(uint64_t)).data());
}

uint64_t place_of(Bytes entry) { return word_of(entry, 0); }

uint64_t sum_of(std::span<const Bytes> entries) {
  uint64_t sum = 0;
  for (const Bytes entry : entries) sum += word_of(entry, 1);
  return sum;
}

std::vector<Bytes> sorted_entries(const Revocations& list) {
  std::vector<Bytes> entries = list.entries();
  std::ranges::sort(entries, {}, place_of);
  return entries;
}

void send_entries(Link& link, std::span<const Bytes> entries) {
  constexpr size_t kFrameBytes = affordable_to_lose(0, kMaxMessageBytes);
  while (!entries.empty()) {
    size_t count = 1;
    for (size_t bytes = entries.front().size(); count < entries.size(); ++count) {
      bytes += entries[count].size();
      if (bytes > kFrameBytes) break;
    }
    link.send(encode_frame(Revoked{Revocations::encode(entries.first(count))}));
    entries = entries.subspan(count);
  }
}

}  // namespace

RevokedSummary summarize(const Revocations& list) {
  const std::vector<Bytes> entries = sorted_entries(list);
  const size_t length = std::max(kLeastRun, entries.size() / kMostRuns + 1);
  RevokedSummary summary;
  for (size_t first = 0; first < entries.size(); first += length) {
    const auto run = std::span(entries).subspan(first, std::min(length, entries.size() - first));
    summary.push_back({place_of(run.back()), sum_of(run)});
  }
  return summary;
}

void RevocationExchange::begin(Link& link, const RevokedSummary& theirs) {
  const std::vector<Bytes> entries = sorted_entries(*list_);
  std::vector<Bytes> lacked;
  auto first = entries.begin();
  for (const RevokedRun& run : theirs) {
    const auto end = std::ranges::upper_bound(first, entries.end(), run.last, {}, place_of);
    if (sum_of({first, end}) != run.sum) lacked.insert(lacked.end(), first, end);
    first = end;
  }
  lacked.insert(lacked.end(), first, entries.end());
  send_entries(link, lacked);
  told_ = entries.size();
}

void RevocationExchange::tell(Link& link) {
  // A list shrinks only at a rotation, which closes the link.
  if (told_ >= list_->names().size()) return;
  const std::vector<Bytes> entries = list_->entries();
  send_entries(link, std::span(entries).subspan(std::exchange(told_, entries.size())));
}

void RevocationExchange::take(const std::function<void()>& merge) {
  const bool had_all = told_ == list_->names().size();
  merge();
  if (had_all) told_ = list_->names().size();
}

}  // namespace tidemark

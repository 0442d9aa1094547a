#include "cli/data/record_sorter.h"

#include <algorithm>
#include <queue>

#include "io/environment.h"

namespace tidemark::cli {
namespace {

constexpr size_t kSpillThreads = 3;
constexpr size_t kWriteBytes = size_t{1} << 20;
constexpr size_t kMostReadBytes = size_t{64} << 10;
constexpr size_t kLeastReadBytes = size_t{8} << 10;

// A record is its sizes, its key and its value.
struct Sizes {
  uint16_t key;
  uint16_t deleted;
  uint32_t value;

  [[nodiscard]] size_t of_record() const { return sizeof(Sizes) + key + value; }
};

Bytes key_of(const char* record) { return {record + sizeof(Sizes), load_fixed<Sizes>(record).key}; }
Bytes whole(const char* record) { return {record, load_fixed<Sizes>(record).of_record()}; }
RecordValue value_of(const char* record) {
  const auto sizes = load_fixed<Sizes>(record);
  return sizes.deleted != 0 ? std::nullopt : RecordValue({record + sizeof(Sizes) + sizes.key, sizes.value});
}

void append_record(std::string& out, Bytes key, RecordValue value) {
  const Bytes bytes = value.value_or("");
  put_fixed(out, Sizes{static_cast<uint16_t>(key.size()), static_cast<uint16_t>(!value),
                       static_cast<uint32_t>(bytes.size())});
  out.append(key).append(bytes);
}

// Holds the start of the key, so that most comparisons need not fetch the record from memory.
struct Entry {
  explicit Entry(const char* record) : record(record) {
    key_of(record).copy(reinterpret_cast<char*>(head.data()), sizeof head);
    for (uint64_t& word : head) word = std::byteswap(word);
  }

  bool operator<(const Entry& other) const {
    for (size_t index = 0; index < head.size(); ++index) {
      if (head[index] != other.head[index]) return head[index] < other.head[index];
    }
    return std::pair(key_of(record), record) < std::pair(key_of(other.record), other.record);
  }

  std::array<uint64_t, 3> head{};
  const char* record;
};

// The records in key order. Those of one key stay in the order in which they came.
std::vector<Entry> sorted(Bytes records, size_t count) {
  std::vector<Entry> order;
  order.reserve(count);
  for (; !records.empty(); records.remove_prefix(whole(records.data()).size())) {
    order.emplace_back(records.data());
  }
  std::sort(order.begin(), order.end());
  return order;
}

}  // namespace

// Reads a run. Only the key has to be in the buffer, so that many runs of large values take little memory.
class RecordSorter::Cursor {
 public:
  Cursor(File& file, Run run, size_t read_bytes) : file_(file), rest_(run), read_bytes_(read_bytes) {
    fill();
  }

  [[nodiscard]] bool done() const { return rest_.begin == rest_.end; }
  [[nodiscard]] Bytes key() const { return key_of(head()); }

  RecordValue copy_value(std::string& value) const {
    const auto sizes = load_fixed<Sizes>(head());
    if (sizes.deleted != 0) return std::nullopt;
    const size_t skipped = sizeof(Sizes) + sizes.key;
    if (at_ + sizes.of_record() <= buffer_.size()) {
      value.assign(head() + skipped, sizes.value);
    } else {
      value.resize(sizes.value);
      file_.read(rest_.begin + skipped, value);
    }
    return value;
  }

  void advance() {
    const size_t size = load_fixed<Sizes>(head()).of_record();
    rest_.begin += size;
    at_ += size;
    const size_t needed = std::min<uint64_t>(sizeof(Sizes) + kMaxKeyBytes, rest_.end - rest_.begin);
    if (at_ + needed > buffer_.size()) fill();
  }

 private:
  [[nodiscard]] const char* head() const { return buffer_.data() + at_; }

  void fill() {
    buffer_.resize(std::min<uint64_t>(read_bytes_, rest_.end - rest_.begin));
    file_.read(rest_.begin, buffer_);
    file_.prefetch(rest_.begin + buffer_.size(), read_bytes_);
    at_ = 0;
  }

  File& file_;
  Run rest_;
  size_t read_bytes_;
  std::string buffer_;
  size_t at_ = 0;
};

RecordSorter::RecordSorter(Path temp_directory, size_t memory_bytes)
    : temp_directory_(std::move(temp_directory)),
      memory_bytes_(memory_bytes),
      run_bytes_(memory_bytes / (kSpillThreads + 1)) {}

void RecordSorter::add(Bytes key, RecordValue value) {
  const size_t size = sizeof(Sizes) + key.size() + value.value_or("").size();
  if (unsorted_.size() + size + sizeof(Entry) * unsorted_count_ > run_bytes_) spill();
  unsorted_.reserve(run_bytes_);
  append_record(unsorted_, key, value);
  ++unsorted_count_;
  ++added_;
}

void RecordSorter::spill() {
  if (unsorted_.empty()) return;
  wait_for_spills(kSpillThreads - 1);
  if (!file_) {
    const Environment environment = system_environment();
    const Path path = temp_directory_ / fmt::format("tidemark-sort-{:016x}", environment.random.next());
    file_ = environment.disk.open(path, Open::kCreate);
    environment.disk.remove(path);
  }
  const uint64_t begin = runs_.empty() ? 0 : runs_.back().end;
  runs_.push_back({begin, begin + unsorted_.size()});
  spills_.push_back(
      system_spare_threads().start([&file = *file_, at = begin, count = std::exchange(unsorted_count_, 0),
                                    records = std::exchange(unsorted_, {})]() mutable {
        std::string block;
        for (const Entry& entry : sorted(records, count)) {
          if (block.append(whole(entry.record)).size() < kWriteBytes) continue;
          file.write(std::exchange(at, at + block.size()), block);
          block.clear();
        }
        file.write(at, block);
        // Runs have no checksum, and a write that failed late would otherwise be read back as zeros.
        file.sync();
      }));
}

void RecordSorter::wait_for_spills(size_t left_running) {
  for (; spills_.size() > left_running; spills_.pop_front()) spills_.front().finish();
}

void RecordSorter::finish() {
  if (file_) spill();
  wait_for_spills(0);
  const size_t most_runs = std::max<size_t>(memory_bytes_ / kLeastReadBytes, 2);
  while (runs_.size() > most_runs) {
    const std::vector<Run> runs = std::exchange(runs_, {});
    uint64_t end = runs.back().end;
    for (size_t first = 0; first < runs.size(); first += most_runs) {
      runs_.push_back(join(std::span(runs).subspan(first, std::min(most_runs, runs.size() - first)), end));
      end = runs_.back().end;
    }
  }
}

RecordSorter::Run RecordSorter::join(std::span<const Run> runs, uint64_t at) {
  Run joined{at, at};
  std::string block;
  const auto write_block = [&] {
    file_->write(joined.end, block);
    joined.end += block.size();
    block.clear();
  };
  uint64_t kept = 0;
  merge(runs, [&](Bytes key, RecordValue value) {
    ++kept;
    append_record(block, key, value);
    if (block.size() >= kWriteBytes) write_block();
  });
  write_block();
  file_->sync();
  file_->discard(runs.front().begin, runs.back().end - runs.front().begin);
  added_ -= std::exchange(drained_, 0) - kept;
  return joined;
}

void RecordSorter::drain(const Sink& sink) {
  if (file_) return merge(runs_, sink);
  const std::vector<Entry> order = sorted(unsorted_, unsorted_count_);
  for (const Entry& entry : order) {
    const Bytes key = key_of(entry.record);
    const bool is_replaced = ++drained_ < order.size() && key_of(order[drained_].record) == key;
    if (!is_replaced) sink(key, value_of(entry.record));
  }
}

void RecordSorter::merge(std::span<const Run> runs, const Sink& sink) {
  const size_t read_bytes = std::clamp(memory_bytes_ / runs.size(), kLeastReadBytes, kMostReadBytes);
  std::vector<Cursor> cursors;
  cursors.reserve(runs.size());
  const auto comes_later = [](const Cursor* a, const Cursor* b) {
    return std::pair(a->key(), a) > std::pair(b->key(), b);
  };
  std::priority_queue<Cursor*, std::vector<Cursor*>, decltype(comes_later)> heads;
  for (const Run& run : runs) heads.push(&cursors.emplace_back(*file_, run, read_bytes));

  std::string key;
  std::string buffer;
  while (!heads.empty()) {
    Cursor& cursor = *heads.top();
    heads.pop();
    key = cursor.key();
    const RecordValue value = cursor.copy_value(buffer);
    cursor.advance();
    if (!cursor.done()) heads.push(&cursor);
    ++drained_;
    if (heads.empty() || heads.top()->key() != key) sink(key, value);
  }
}

}  // namespace tidemark::cli

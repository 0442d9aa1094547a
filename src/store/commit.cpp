#include "store/commit.h"

#include <atomic>
#include <charconv>

#include "page/geometry.h"

namespace tidemark {

std::optional<int64_t> to_integer(Bytes text) {
  if (text != "0" && (text.starts_with('0') || text.starts_with("-0"))) return std::nullopt;
  int64_t number = 0;
  const auto [stop, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && stop == text.end() ? std::optional(number) : std::nullopt;
}

void Commit::add(const Operation& operation) {
  using Kind = Operation::Kind;
  if (operation.kind == Kind::kEraseRange) {
    const size_t longest = std::max(operation.key.size(), operation.value.size());
    // One byte more than a key, so that a bound can lie just past any key.
    if (longest > kMaxKeyBytes + 1) {
      fail(Code::kInvalid, "a range's bound has {} bytes; the limit is {}", longest, kMaxKeyBytes + 1);
    }
  } else if ((operation.key.empty() && operation.kind != Kind::kClearPage) ||
             operation.key.size() > kMaxKeyBytes) {
    fail(Code::kInvalid, "a key has {} bytes; it must have 1 to {}", operation.key.size(), kMaxKeyBytes);
  } else if (operation.value.size() > kMaxValueBytes) {
    fail(Code::kInvalid, "a value has {} bytes; the limit is 16 MiB", operation.value.size());
  } else if (operation.kind == Kind::kAdd && !to_integer(operation.value)) {
    fail(Code::kInvalid, "the amount to add must be an integer of 64 bits, such as 5 or -12");
  } else if (operation.kind == Kind::kRequireUnwritten && to_integer(operation.value).value_or(-1) < 0) {
    fail(Code::kInvalid, "a condition's version must be a whole number");
  }
  encode(operation);
  Kind counted = operation.kind;
  if (counted == Kind::kAdd || counted == Kind::kAppend) counted = Kind::kPut;
  if (counted == Kind::kRequireUnwritten) counted = Kind::kRequire;
  computed_ |= counted != operation.kind;
  ++counts_[static_cast<size_t>(counted)];
}

void Commit::encode(const Operation& operation) {
  const size_t bytes = std::max<size_t>(operation.key.size() + operation.value.size(), 1);
  if (payload_bytes_ + bytes > kMaxCommitBytes) {
    fail(Code::kInvalid, "the commit is over the limit of 64 MiB; split it");
  }
  payload_bytes_ += bytes;
  constexpr size_t kFraming = 8;
  if (const size_t needed = encoded_.size() + bytes + kFraming; encoded_.capacity() < needed) {
    // Doubling the largest commit holds up its thread for most of a second, and pages not yet used cost
    // nothing.
    constexpr size_t kManyOperations = size_t{1} << 21;
    // It would also be in memory twice meanwhile.
    constexpr size_t kManyBytes = kMaxCommitBytes / 8;
    const size_t ample = size() > kManyOperations       ? 3 * kMaxCommitBytes + kFraming
                         : encoded_.size() > kManyBytes ? kMaxCommitBytes + kManyBytes
                                                        : 0;
    encoded_.reserve(std::max(needed, ample));
  }
  put_fixed(encoded_, operation.kind);
  put_sized(encoded_, operation.key);
  put_sized(encoded_, operation.value);
}

void Commit::clear_page(const KeyRange& range, Version birth) {
  add({Operation::Kind::kClearPage, range.low, std::string(bytes_of(birth)).append(range.high)});
}

void Commit::put_back(Bytes key, Bytes value, Version written) {
  encode({Operation::Kind::kWrittenAt, {}, bytes_of(written)});
  put(key, value);
}

Commit Commit::kept_apart() const {
  std::string first;
  put_fixed(first, Operation::Kind::kKeepApart);
  put_sized(first, {});
  put_sized(first, {});
  Commit apart = *this;
  apart.encoded_.insert(0, first);
  return apart;
}

KeyRange Operation::range() const {
  ByteReader end(value);
  if (kind == Kind::kClearPage) end.take(sizeof(Version));
  return {std::string(key), std::string(end.rest())};
}

void Commit::set_id(Bytes token) {
  CommitId id = load_fixed<CommitId>(bytes_of(sha256({token})).data());
  // No more is remembered, and a group's links would have to carry the rest.
  id[1] &= 0xff'ffff;
  id_ = id;
}

Sender new_sender() {
  static std::atomic<Sender> last = 0;
  return ++last;
}

Error may_have_happened(const Error& why) {
  return {
      Code::kTimeout,
      fmt::format("this commit may or may not survive, so send it again with the same ID: {}", why.what())};
}

Operation read_operation(ByteReader& reader) {
  const auto kind = reader.fixed<Operation::Kind>();
  if (kind > Operation::Kind::kWrittenAt) fail(Code::kCorrupt, "a commit has an unknown operation");
  const Bytes key = reader.sized();
  return {kind, key, reader.sized()};
}

}  // namespace tidemark

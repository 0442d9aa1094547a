// Encodes a group's records, for links and files. A record lists its members in a static fields().
// One that ends a file or a message may list more in added_fields(), which earlier releases lack.
#pragma once

#include <memory>
#include <optional>
#include <tuple>
#include <variant>
#include <vector>

#include "base/bytes.h"

namespace tidemark::group {

// Long strings that an encoding leaves where they lie, each with the offset at which it belongs.
using LongStrings = std::vector<std::pair<size_t, Bytes>>;

template <class T>
void put(std::string& out, const T& value, LongStrings* left_out = nullptr) {
  [[maybe_unused]] const auto put_each = [&](const auto&... each) { (put(out, each, left_out), ...); };
  if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    put_varint(out, static_cast<uint64_t>(value));
  } else if constexpr (std::same_as<T, std::string>) {
    constexpr size_t kLongString = 1024;
    if (left_out == nullptr || value.size() < kLongString) return put_sized(out, value);
    put_varint(out, value.size());
    left_out->emplace_back(out.size(), value);
  } else if constexpr (requires { value.encode(out); }) {
    value.encode(out);
  } else if constexpr (requires { value.has_value(); }) {
    put_each(value.has_value());
    if (value) put_each(*value);
  } else if constexpr (requires { value.use_count(); }) {
    put_each(*value);
  } else if constexpr (requires { value.index(); }) {
    put_each(value.index());
    std::visit(put_each, value);
  } else if constexpr (requires { value.size(); }) {
    put_each(value.size());
    for (const auto& item : value) put_each(item);
  } else {
    std::apply(put_each, T::fields(value));
    if constexpr (requires { T::added_fields(value); }) std::apply(put_each, T::added_fields(value));
  }
}

// Throws Error(kCorrupt).
template <class T>
T get(ByteReader& in);

// It stays as it is if the bytes have ended.
template <class T>
void get_added(ByteReader& in, T& field) {
  if (!in.done()) field = get<T>(in);
}

template <class T>
T get(ByteReader& in) {
  if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    return static_cast<T>(in.varint());
  } else if constexpr (std::same_as<T, std::string>) {
    return T(in.sized());
  } else if constexpr (requires { T::decode(in); }) {
    return T::decode(in);
  } else if constexpr (requires(T value) { value.has_value(); }) {
    return get<bool>(in) ? T(get<typename T::value_type>(in)) : T();
  } else if constexpr (requires(T value) { value.use_count(); }) {
    return std::make_shared<typename T::element_type>(get<std::remove_const_t<typename T::element_type>>(in));
  } else if constexpr (requires(T value) { value.index(); }) {
    return [&]<size_t... Kind>(uint64_t kind, std::index_sequence<Kind...>) {
      T value;
      if (kind >= sizeof...(Kind)) fail(Code::kCorrupt, "a member sent a message of an unknown kind");
      ((kind == Kind ? void(value = get<std::variant_alternative_t<Kind, T>>(in)) : void()), ...);
      return value;
    }(in.varint(), std::make_index_sequence<std::variant_size_v<T>>());
  } else if constexpr (requires(T value) { value.size(); }) {
    T list;
    for (uint64_t left = in.varint(); left > 0; --left) list.push_back(get<typename T::value_type>(in));
    return list;
  } else {
    T value;
    std::apply([&]<class... Field>(Field&... field) { ((field = get<Field>(in)), ...); }, T::fields(value));
    if constexpr (requires { T::added_fields(value); }) {
      std::apply([&](auto&... field) { (get_added(in, field), ...); }, T::added_fields(value));
    }
    return value;
  }
}

template <class T>
std::string encoded(const T& value) {
  std::string out;
  put(out, value);
  return out;
}

// The same bytes for some values in a row, with no copy of a large commit. The values must outlive it.
class EncodedParts {
 public:
  template <class... T>
  explicit EncodedParts(const T&... values) {
    LongStrings left_out;
    (put(rest_, values, &left_out), ...);
    size_t from = 0;
    for (const auto& [offset, bytes] : left_out) {
      parts_.push_back(Bytes(rest_).substr(from, offset - from));
      parts_.push_back(bytes);
      from = offset;
    }
    parts_.push_back(Bytes(rest_).substr(from));
    for (const Bytes part : parts_) size_ += part.size();
  }
  EncodedParts(const EncodedParts&) = delete;

  [[nodiscard]] const std::vector<Bytes>& parts() const { return parts_; }
  [[nodiscard]] size_t size() const { return size_; }
  // Appends up to `count` of them, from `offset` on.
  void copy(size_t offset, size_t count, std::string& out) const {
    for (const Bytes part : parts_) {
      const size_t skipped = std::min(offset, part.size());
      const Bytes taken = part.substr(skipped, count);
      out += taken;
      offset -= skipped;
      count -= taken.size();
    }
  }

 private:
  std::string rest_;
  std::vector<Bytes> parts_;
  size_t size_ = 0;
};

template <class T>
T decoded(Bytes bytes) {
  ByteReader in(bytes);
  return get<T>(in);
}

}  // namespace tidemark::group

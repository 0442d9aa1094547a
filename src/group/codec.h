// Encodes a group's records, for links and files. A record lists its members in a static fields().
// One that ends a file may list more in added_fields(), which earlier releases did not save.
#pragma once

#include <memory>
#include <optional>
#include <tuple>
#include <variant>
#include <vector>

#include "base/bytes.h"

namespace tidemark::group {

template <class T>
void put(std::string& out, const T& value) {
  if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    put_varint(out, static_cast<uint64_t>(value));
  } else if constexpr (std::same_as<T, std::string>) {
    put_sized(out, value);
  } else if constexpr (requires { value.encode(out); }) {
    value.encode(out);
  } else if constexpr (requires { value.has_value(); }) {
    put(out, value.has_value());
    if (value) put(out, *value);
  } else if constexpr (requires { value.use_count(); }) {
    put(out, *value);
  } else if constexpr (requires { value.index(); }) {
    put(out, value.index());
    std::visit([&](const auto& chosen) { put(out, chosen); }, value);
  } else if constexpr (requires { value.size(); }) {
    put(out, value.size());
    for (const auto& item : value) put(out, item);
  } else {
    std::apply([&](const auto&... field) { (put(out, field), ...); }, T::fields(value));
    if constexpr (requires { T::added_fields(value); })
      std::apply([&](const auto&... field) { (put(out, field), ...); }, T::added_fields(value));
  }
}

// Throws Error(kCorrupt).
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
      std::apply(
          [&]<class... Field>(Field&... field) { ((in.done() || (field = get<Field>(in), true)), ...); },
          T::added_fields(value));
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

template <class T>
T decoded(Bytes bytes) {
  ByteReader in(bytes);
  return get<T>(in);
}

}  // namespace tidemark::group

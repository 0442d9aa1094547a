// A node's status, field by field, as people read it.
#pragma once

#include <boost/json/value.hpp>
#include <string>
#include <vector>

namespace tidemark::cli {

using Json = boost::json::value;
using Table = std::vector<std::vector<std::string>>;

// Null if the object lacks it, as an outdated node does some.
Json field_of(const Json& object, std::string_view name);
// Empty for null.
std::string text_of(const Json& value);
std::string size_of(const Json& bytes);
std::string time_of(const Json& millis);
std::string lag_of(const Json& node);

// Leaves out each column that has nothing below its heading.
Table without_empty_columns(Table table);
void print_table(const Table& table);

}  // namespace tidemark::cli

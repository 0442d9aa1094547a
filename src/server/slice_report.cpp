#include "server/slice_report.h"

#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>
#include <map>

#include "text/encodings.h"

namespace tidemark::server {
namespace {

using Json = boost::json::object;

void add_bound(Json& range, const std::string& name, Bytes bound) {
  std::string encoded;
  if (!is_utf8(bound)) append_base64(encoded, bound);
  range[encoded.empty() ? name : name + "_base64"] = encoded.empty() ? bound : encoded;
}

}  // namespace

boost::json::value describe_slice(const SlicePtr& slice) {
  if (!slice) return nullptr;
  boost::json::array ranges;
  for (const KeyRange& range : slice->ranges().ranges()) {
    Json& bounds = ranges.emplace_back(Json()).get_object();
    add_bound(bounds, "start", range.low);
    add_bound(bounds, "end", range.high);
  }
  return Json{{"name", slice->name()}, {"ranges", std::move(ranges)}};
}

std::string slices_json(std::vector<SlicePtr> slices, const std::vector<FollowerRow>& fleet) {
  std::map<std::string_view, boost::json::array> followers;
  for (const FollowerRow& row : fleet) followers[row.slice].emplace_back(row.name);
  std::ranges::sort(slices, {}, &Slice::name);
  boost::json::array list;
  for (const SlicePtr& slice : slices) {
    list.emplace_back(Json{{"name", slice->name()},
                           {"range_count", slice->ranges().ranges().size()},
                           {"followers", followers[slice->name()]}});
  }
  return repaired_utf8(serialize(list));
}

std::string tokens_json(const std::vector<TokenRow>& tokens) {
  boost::json::array list;
  for (const TokenRow& token : tokens) {
    const char* unless_revoked = token.slice_state == SliceState::kInForce   ? "valid"
                                 : token.slice_state == SliceState::kRemoved ? "slice_removed"
                                                                             : "unknown";
    list.emplace_back(Json{
        {"name", token.name},
        {"slice", name_or_null(token.slice)},
        {"state", token.revoked ? "revoked" : unless_revoked},
        {"followers", token.followers},
        {"write_prefixes", token.write_prefixes ? boost::json::value_from(*token.write_prefixes) : nullptr}});
  }
  return repaired_utf8(serialize(list));
}

}  // namespace tidemark::server

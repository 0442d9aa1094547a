#include "cli/remote/slices.h"

#include <fmt/ranges.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "base/printable.h"
#include "cli/remote/connect.h"
#include "cli/shell/text.h"
#include "text/encodings.h"

namespace tidemark::cli {
namespace {

std::string bound_of(const boost::json::object& range, const std::string& name) {
  if (range.contains(name)) return std::string(range.at(name).as_string());
  std::string bytes;
  if (!decode_base64(range.at(name + "_base64").as_string(), bytes))
    fail(Code::kCorrupt, "the node's reply has a bound that is not base64");
  return bytes;
}

std::string key_text(Bytes key) {
  return is_utf8(key) && !key.contains('"') ? fmt::format("\"{}\"", without_controls(key)) : printable(key);
}

std::string range_text(const KeyRange& range) {
  if (range == KeyRange()) return "every key";
  if (range == prefix_range(range.low)) return "prefix " + key_text(range.low);
  return fmt::format("from {} {}", key_text(range.low),
                     range.high.empty() ? "on" : "up to " + key_text(range.high));
}

void print_slice(const boost::json::value& slice) {
  std::vector<std::string> followers;
  for (const auto& name : slice.at("followers").as_array())
    followers.push_back(without_controls(name.as_string()));
  if (followers.empty()) followers.emplace_back("none");
  fmt::print("{}\n  followers: {}\n", without_controls(slice.at("name").as_string()),
             fmt::join(followers, ", "));
  const std::vector<KeyRange> ranges = ranges_of(slice);
  for (const KeyRange& range : ranges) fmt::print("  {}\n", range_text(range));
  if (ranges.empty()) fmt::print("  no keys\n");
}

}  // namespace

std::vector<KeyRange> ranges_of(const boost::json::value& slice) {
  std::vector<KeyRange> ranges;
  for (const auto& range : slice.at("ranges").as_array())
    ranges.push_back({bound_of(range.as_object(), "start"), bound_of(range.as_object(), "end")});
  return ranges;
}

std::string slice_text(const boost::json::value& slice) {
  constexpr size_t kMostShown = 4;
  if (slice.is_null()) return "";
  const std::vector<KeyRange> ranges = ranges_of(slice);
  std::string text = without_controls(slice.at("name").as_string());
  for (size_t index = 0; index < std::min(ranges.size(), kMostShown); ++index)
    text += (index == 0 ? ": " : ", ") + range_text(ranges[index]);
  return ranges.size() > kMostShown ? fmt::format("{} and {} more", text, ranges.size() - kMostShown) : text;
}

void run_set_slice(const SliceCommand& command) {
  // An unset shell variable must not give a ship the whole database.
  if (std::ranges::count(command.prefixes, "") != 0)
    fail(Code::kInvalid, "a --prefix is empty; for a slice of every key, give --range '' ''");
  std::vector<KeyRange> given;
  for (size_t start = 0; start + 1 < command.bounds.size(); start += 2) {
    const KeyRange& range = given.emplace_back(command.bounds[start], command.bounds[start + 1]);
    if (!fit_range(range, kMaxKeyBytes)) say(fmt::format("Warning: no key lies {}.\n", range_text(range)));
  }
  const SliceRanges joined(given, command.prefixes);
  std::vector<Bytes> words{"SLICE", "SET", command.name};
  for (const KeyRange& range : joined.ranges()) words.insert(words.end(), {"RANGE", range.low, range.high});
  Client client = connect_to_primary(command.remote);
  call_to_change(client, words);
  const size_t count = joined.ranges().size();
  say(fmt::format("The slice {} has {} range{}. Its followers hold no other keys once they are in step.\n",
                  command.name, count, count == 1 ? "" : "s"));
}

void run_list_slices(const SliceCommand& command) {
  Client client = connect_to_primary(command.remote);
  auto listed = boost::json::parse(client.call({"SLICE", "LIST"}).text);
  for (const auto& slice : listed.as_array()) client.send({"SLICE", "GET", slice.at("name").as_string()});
  bool any = false;
  for (auto& slice : listed.as_array()) {
    const Reply reply = client.receive();
    if (reply.is_error() && reply.text.contains("no slice named")) continue;  // it has just been removed
    reply.throw_if_error();
    auto whole = boost::json::parse(reply.text);
    whole.as_object()["followers"] = std::move(slice.at("followers"));
    if (command.json) fmt::print("{}{}", any ? "," : "[", serialize(whole));
    if (!command.json) print_slice(whole);
    any = true;
  }
  if (command.json) fmt::print("{}\n", any ? "]" : "[]");
  if (!command.json && !any) say("There are no slices. 'tidemark slice set' defines one.\n");
}

void run_remove_slice(const SliceCommand& command) {
  Client client = connect_to_primary(command.remote);
  call_to_change(client, {"SLICE", "REMOVE", command.name});
  say(fmt::format("Removed the slice {}. Its tokens get nothing more, even if the name is used again.\n",
                  command.name));
}

}  // namespace tidemark::cli

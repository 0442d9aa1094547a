// What a primary grants: tokens, and the slices that they can be limited to.
#include <spdlog/spdlog.h>

#include "fleet/source/root.h"
#include "replica/stored_history.h"

namespace tidemark {

std::string Root::issue(std::string_view name, const Slice* slice) {
  const Token token = primary_.key().issue(name, context_.environment.random, slice);
  const Identity& identity = token.identity();
  if (revoked(identity)) fail(Code::kInvalid, "the name {} has been revoked for good; choose another", name);
  source_.fleet_list().note_issued({{identity.name, identity.slice, identity.slice_name}});
  return token.text();
}

std::vector<TokenRow> Root::tokens() {
  std::map<std::pair<std::string, std::string>, TokenRow> found;  // by the token's and the slice's name
  for (const IssuedToken& token : source_.fleet_list().known().issued) {
    TokenRow& row =
        found.try_emplace({token.name, token.slice_name}, TokenRow{.slice_removed = true}).first->second;
    row.slice_removed &= revocations().removes(token.slice);
  }
  found[{"join", ""}];  // from `init`
  // An earlier primary may have issued these.
  for (const FollowerRow& follower : rows()) {
    if (follower.token.empty()) continue;
    const TokenRow row{.slice_removed = !follower.slice.empty() &&
                                        !found.contains({follower.token, follower.slice}) &&
                                        context_.slices.named(follower.slice).empty()};
    ++found.try_emplace({follower.token, follower.slice}, row).first->second.followers;
  }
  for (const std::string& name : revocations().names()) {
    // Holds and removals are revocations of names that begin with a dot.
    const auto known = found.lower_bound({name, ""});
    if (!name.starts_with('.') && (known == found.end() || known->first.first != name)) found[{name, ""}];
  }
  std::vector<TokenRow> list;
  for (auto& [names, row] : found) {
    std::tie(row.name, row.slice) = names;
    row.revoked = revoked({.name = row.name});
    list.push_back(std::move(row));
  }
  return list;
}

std::optional<SignedSlice> Root::next_definition(const std::string& name, const SliceRanges& ranges,
                                                 uint64_t term) const {
  require_valid_name(name, "slice");
  const std::vector<SlicePtr> named = context_.slices.named(name);
  if (named.empty() && context_.slices.all().size() >= kMostSlices) {
    fail(Code::kInvalid, "a database can have at most {} slices: remove one, or let followers share one",
         kMostSlices);
  }
  const Label label = primary_.status().label;
  const auto history = StoredHistory::of(label);
  // One from before a jump is made again even with the same ranges, or a forgotten one could yet replace it.
  const Version jump = history ? history->lineage->latest_jump(label.version) : 0;
  const auto other = std::ranges::find_if(
      named, [&](const SlicePtr& each) { return each->ranges() != ranges || each->number() < jump; });
  if (!named.empty() && other == named.end()) return std::nullopt;
  const SliceId id = named.empty() ? context_.environment.random.next() | 1U : (*other)->id();
  // The version puts it after those that a restore or a promotion has forgotten. The term puts it after one
  // that an earlier primary of the group made, and no quorum saved.
  const uint64_t number = std::max(named.empty() ? 0 : (*other)->number(), label.version) + term;
  spdlog::info("{} the slice {}; ranges: {}", named.empty() ? "defining" : "changing", name,
               ranges.ranges().size());
  return SignedSlice::sign(std::make_shared<const Slice>(id, number, name, ranges), primary_.key());
}

}  // namespace tidemark

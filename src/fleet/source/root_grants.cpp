// The tokens that a primary grants.
#include "fleet/source/root.h"
#include "replica/stored_history.h"

namespace tidemark {

std::string Root::issue(std::string_view name, const Slice* slice,
                        std::span<const std::string> write_prefixes) {
  const Token token = primary_.key().issue(name, context_.environment.random, slice, write_prefixes);
  const Identity& identity = token.identity();
  if (revoked(identity)) fail(Code::kInvalid, "the name {} has been revoked for good; choose another", name);
  source_.fleet_list().note_issued(
      {{identity.name, identity.slice, identity.slice_name, identity.write_prefixes}});
  if (revocations().removes_any()) note_revoked_tokens();
  return token.text();
}

void Root::take_new_key() {
  source_.sign_with(primary_.key());
  slice_names_.take_new_key(primary_.key());
  revocations_.sign_again(primary_.key());
}

std::vector<FollowerRow> Root::rows() {
  std::vector<FollowerRow> rows = source_.rows();
  const std::lock_guard lock(revoked_mutex_);
  for (FollowerRow& row : rows)
    row.revoked = of_removed_slices_.contains(row.id) || revoked_tokens_.contains({row.token, ""}) ||
                  revoked_tokens_.contains({row.token, row.slice});
  return rows;
}

void Root::note_revoked_tokens() {
  std::set<std::pair<std::string, std::string>> found;
  for (const TokenRow& token : tokens()) {
    if (token.revoked || token.slice_state == SliceState::kRemoved)
      found.emplace(token.name, token.revoked ? "" : token.slice);
  }
  std::set<uint64_t> followers;
  for (const auto& [id, follower] : source_.fleet_list().known().list.followers) {
    if (follower.last.slice && revocations().removes(follower.last.slice->id)) followers.insert(id);
  }
  const std::lock_guard lock(revoked_mutex_);
  revoked_tokens_ = std::move(found);
  of_removed_slices_ = std::move(followers);
}

void Root::note_slice(const FollowerReport& follower) {
  const std::lock_guard lock(revoked_mutex_);
  if (revocations().removes(follower.slice_id)) {
    of_removed_slices_.insert(follower.row.id);
  } else {
    of_removed_slices_.erase(follower.row.id);
  }
}

std::optional<TokenSlice> Root::slice_of(const KnownFollower& follower) {
  const LastReport& last = follower.last;
  if (last.slice) return last.slice;
  const bool has_had_slices = !context_.slices.all().empty() || revocations().removes_any();
  // Only a whole follower is listed with an address.
  if (!has_had_slices || !follower.address.empty()) return TokenSlice();
  // Before a jump, another primary may have given that name to a token for something else.
  if (const LineagePtr lineage = lineage_in(primary_.status().label); !lineage || lineage->latest_jump() != 0)
    return std::nullopt;
  std::set<std::string> names;
  if (last.token == "join") names.emplace();
  const std::set<IssuedToken>& issued = source_.fleet_list().known().issued;
  for (auto each = issued.lower_bound({last.token}); each != issued.end() && each->name == last.token; ++each)
    names.insert(each->slice_name);
  return names.size() == 1 ? std::optional(TokenSlice{*names.begin()}) : std::nullopt;
}

SliceState Root::state_of(const TokenSlice& slice) const {
  if (slice.name.empty()) return SliceState::kInForce;
  if (revocations().removes(slice.id)) return SliceState::kRemoved;
  const std::vector<SliceId> ids = slice_names_.ids_of(slice.name);
  // Without its id, it may be an earlier slice of that name.
  const bool in_force =
      slice.id != 0 ? std::ranges::count(ids, slice.id) != 0 : !ids.empty() && !revocations().removes_any();
  return in_force ? SliceState::kInForce : SliceState::kUnknown;
}

std::vector<TokenRow> Root::tokens() {
  // By the token's name and the slice's, if that is known.
  std::map<std::pair<std::string, std::optional<std::string>>, TokenRow> found;
  const auto add = [&](const std::string& name, const TokenSlice& slice) {
    TokenRow& row = found[{name, slice.name}];
    row.slice_state = std::max(row.slice_state, state_of(slice));
  };
  const KnownFleet& known = source_.fleet_list().known();
  const auto add_issued = [&](const IssuedToken& token) {
    add(token.name, {token.slice_name, token.slice});
    auto& prefixes = found[{token.name, token.slice_name}].write_prefixes;
    (prefixes ? *prefixes : prefixes.emplace())
        .insert(token.write_prefixes.begin(), token.write_prefixes.end());
  };
  std::ranges::for_each(known.issued, add_issued);
  add_issued({.name = "join"});  // from `init`
  const auto issued = found;
  // An earlier primary may have issued these.
  for (const auto& [id, follower] : known.list.followers) {
    const std::string& name = follower.last.token;
    if (name.empty()) continue;
    const std::optional<TokenSlice> slice = slice_of(follower);
    if (slice && (slice->id != 0 || !issued.contains({name, slice->name}))) add(name, *slice);
    const auto key = std::pair(name, slice.transform([](const TokenSlice& each) { return each.name; }));
    ++found.try_emplace(key, TokenRow{.slice_state = SliceState::kUnknown}).first->second.followers;
  }
  for (const std::string& name : revocations().names()) {
    // Holds and removals are revocations of names that begin with a dot.
    const auto first = found.lower_bound({name, std::nullopt});
    if (!name.starts_with('.') && (first == found.end() || first->first.first != name))
      found[{name, std::nullopt}].slice_state = SliceState::kUnknown;
  }
  std::vector<TokenRow> list;
  for (auto& [names, row] : found) {
    row.name = names.first;
    row.slice = names.second.value_or("");
    row.revoked = revoked({.name = row.name});
    list.push_back(std::move(row));
  }
  return list;
}

}  // namespace tidemark

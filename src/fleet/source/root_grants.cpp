// The tokens that a primary grants.
#include "fleet/source/root.h"

namespace tidemark {

std::string Root::issue(std::string_view name, const Slice* slice) {
  const Token token = primary_.key().issue(name, context_.environment.random, slice);
  const Identity& identity = token.identity();
  if (revoked(identity)) fail(Code::kInvalid, "the name {} has been revoked for good; choose another", name);
  source_.fleet_list().note_issued({{identity.name, identity.slice, identity.slice_name}});
  if (revocations().removes_any()) note_revoked_tokens();
  return token.text();
}

std::vector<FollowerRow> Root::rows() {
  std::vector<FollowerRow> rows = source_.rows();
  const std::lock_guard lock(revoked_mutex_);
  for (FollowerRow& row : rows)
    row.revoked =
        revoked_tokens_.contains({row.token, ""}) || revoked_tokens_.contains({row.token, row.slice});
  return rows;
}

void Root::note_revoked_tokens() {
  std::set<std::pair<std::string, std::string>> found;
  for (const TokenRow& token : tokens()) {
    if (token.revoked || token.slice_removed) found.emplace(token.name, token.revoked ? "" : token.slice);
  }
  const std::lock_guard lock(revoked_mutex_);
  revoked_tokens_ = std::move(found);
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

}  // namespace tidemark

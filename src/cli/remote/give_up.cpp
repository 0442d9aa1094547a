#include "base/printable.h"
#include "cli/remote/connect.h"

namespace tidemark::cli {
namespace {

std::string in_words(const Reply& page) {
  const auto bound = [&](size_t index, const char* if_open) {
    return page.at(index).text.empty() ? if_open : printable(page.at(index).text);
  };
  return fmt::format("the keys from {} up to {}", bound(1, "the first"), bound(2, "the end"));
}

}  // namespace

void run_give_up(const GiveUpCommand& command) {
  Client client = connect(command.remote);
  const std::vector<Reply> damaged = client.call({"DAMAGE"}).elements;
  if (command.pages.empty()) {
    for (const Reply& page : damaged)
      fmt::print("{}  {}, last changed at version {}\n", page.at(0).text, in_words(page), page.at(3).integer);
    fmt::print(stderr, "{} pages are known to be damaged. Nothing was given up.\n", damaged.size());
    return;
  }
  std::vector<Bytes> request{"GIVEUP"};
  request.insert(request.end(), command.pages.begin(), command.pages.end());
  const int64_t version = call_to_change(client, request).integer;
  for (const Reply& page : damaged) {
    if (std::ranges::find(command.pages, page.at(0).text) != command.pages.end())
      fmt::print("Version {} deleted {}.\n", version, in_words(page));
  }
}

}  // namespace tidemark::cli

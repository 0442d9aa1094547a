#include "cli/data/live_keys.h"

namespace tidemark::cli {
namespace {

constexpr Bytes kLiveKeysPerRequest = "10000";

}  // namespace

void LiveRecords::fetch() {
  const resp::Reply& reply = client_.call({"RANGE", rest_.low, rest_.high, "LIMIT", kLiveKeysPerRequest});
  const auto& words = reply.elements.at(2).elements;
  version_ = static_cast<Version>(reply.elements.at(0).integer);
  fetched_.clear();
  next_ = 0;
  for (size_t i = 0; i + 1 < words.size(); i += 2) fetched_.emplace_back(words[i].text, words[i + 1].text);
  more_ = reply.elements.at(3).integer != 0;
  if (more_) rest_.low = fetched_.at(fetched_.size() - 1).first + '\0';
}

bool LaterWrites::touch(const std::string& key, bool was_there) {
  if (unknown_from_ && key >= *unknown_from_) fetch(key);
  while (!put_.empty() && put_.front() < key) put_.pop_front();
  while (!erased_.empty() && erased_.front().ends_by(key)) erased_.pop_front();
  return (!put_.empty() && put_.front() == key) ||
         (was_there && !erased_.empty() && erased_.front().contains(key));
}

void LaterWrites::fetch(const std::string& from) {
  const resp::Reply& reply = client_.call({"CHANGES", since_, from, end_, "LIMIT", kLiveKeysPerRequest});
  put_.clear();
  erased_.clear();
  for (const resp::Reply& operation : reply.elements.at(2).elements) {
    const auto& words = operation.elements;
    if (words.at(0).text == "PUT") {
      put_.emplace_back(words.at(1).text);
    } else {
      erased_.push_back({std::string(words.at(1).text), std::string(words.at(2).text)});
    }
  }
  const Bytes next = reply.elements.at(3).text;
  unknown_from_ = next.empty() ? std::nullopt : std::optional<std::string>(next);
}

}  // namespace tidemark::cli

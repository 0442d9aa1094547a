#include "bench/scan.h"

namespace tidemark::bench {

bool Scan::step(Client& client) {
  if (reverse_) {
    client.send({"RANGE", "", bound_, "LIMIT", limit_, "REV"});
  } else {
    client.send({"RANGE", bound_, end_, "LIMIT", limit_});
  }
  const resp::Reply& reply = client.receive_in_place();
  const std::vector<resp::Reply>& words = reply.elements.at(2).elements;
  for (const resp::Reply& word : words) {
    bytes_ += word.text.size();
    if (fingerprint_) *fingerprint_ = *fingerprint_ * 31 + std::hash<Bytes>{}(word.text);
  }
  if (fingerprint_) versions_.insert(reply.elements[0].integer);
  keys_ += words.size() / 2;
  const bool more = reply.elements.at(3).integer != 0;
  bound_ = more ? words.at(words.size() - 2).text : "";
  if (more && !reverse_) bound_ += '\0';
  return more;
}

}  // namespace tidemark::bench

#include "history/key_ring.h"

#include <algorithm>
#include <mutex>
#include <ranges>

#include "history/key_list.h"

namespace tidemark {

struct KeyRing::Known {
  PublicKey database_key;
  std::mutex mutex;
  KeyListPtr list;                  // under the mutex
  std::vector<PublicKey> unlisted;  // likewise

  void remember(std::span<const PublicKey> keys) {
    for (const PublicKey& key : keys) {
      const bool known = key == list->current || std::ranges::count(list->retired, key) != 0 ||
                         std::ranges::count(unlisted, key) != 0;
      if (!known && unlisted.size() < kMostEarlierKeys) unlisted.push_back(key);
    }
  }
};

KeyRing::KeyRing(const PublicKey& database_key, KeyListPtr list) : known_(std::make_shared<Known>()) {
  if (list && list->database_key != database_key)
    fail(Code::kInvalid, "the list of keys is of another database");
  known_->database_key = database_key;
  known_->list = std::move(list);
}

const PublicKey& KeyRing::database_key() const { return known_->database_key; }

KeyListPtr KeyRing::list() const {
  const std::lock_guard lock(known_->mutex);
  return known_->list;
}

PublicKey KeyRing::root() const {
  const KeyListPtr held = list();
  return held ? held->root : database_key();
}

PublicKey KeyRing::current() const {
  const KeyListPtr held = list();
  return held ? held->current : database_key();
}

bool KeyRing::verify(std::string_view purpose, Bytes message, const Signature& signature) const {
  const auto has_signed = [&](const PublicKey& key) { return key.verify(purpose, message, signature); };
  const KeyListPtr held = list();
  if (!held) return has_signed(database_key());
  if (passes_ == Passes::kAny || has_signed(held->current)) return true;
  if (passes_ == Passes::kCurrent) return false;
  const uint64_t left_out = passes_ == Passes::kNotOverruled ? held->abandons_before : 0;
  return std::ranges::any_of(held->retired | std::views::drop(left_out) | std::views::reverse, has_signed) ||
         (left_out == 0 && std::ranges::any_of(unlisted(), has_signed));
}

bool KeyRing::overrules_any() const {
  const KeyListPtr held = list();
  return held && held->abandons_before != 0;
}

bool KeyRing::carries(std::string_view purpose, Bytes message) const {
  const KeyListPtr held = list();
  return held && held->carries(carried_hash(purpose, message));
}

bool KeyRing::admits(const Identity& peer) const {
  if (peer.is_primary) return peer.key == current();
  return peer.issuer == current() || peer.issuer == root() || carries(kRevocationPurpose, peer.record);
}

bool KeyRing::lacks(const KeyListPtr& list) const {
  return list->database_key == database_key() && list->root == root() && supersedes(list, this->list());
}

bool KeyRing::adopt(const KeyListPtr& list) {
  const std::lock_guard lock(known_->mutex);
  if (!supersedes(list, known_->list) || list->database_key != database_key()) return false;
  if (const KeyListPtr earlier = std::exchange(known_->list, list)) {
    known_->remember({&earlier->current, 1});
    known_->remember(earlier->retired);
  }
  return true;
}

std::vector<PublicKey> KeyRing::unlisted() const {
  const std::lock_guard lock(known_->mutex);
  return known_->unlisted;
}

void KeyRing::add_unlisted(std::span<const PublicKey> keys) {
  const std::lock_guard lock(known_->mutex);
  if (known_->list) known_->remember(keys);
}

}  // namespace tidemark

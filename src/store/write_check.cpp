#include "store/write_check.h"

#include "store/tree/tree_reader.h"

namespace tidemark {

Written WriteCheck::after(Bytes key, Version version) const {
  if (!is_on_history(version)) return Written::kOffHistory;
  const auto [there, written] = tree_.last_write(key);
  if (there) return written > version ? Written::kYes : Written::kNo;
  if (made_.has_erased(key, version) || pending_.has_erased(key, version)) return Written::kYes;
  const bool forgotten = made_.may_have_forgotten(key, version) || pending_.may_have_forgotten(key, version);
  return forgotten && written > version ? Written::kForgotten : Written::kNo;
}

bool WriteCheck::is_on_history(Version version) const try {
  if (version > label_.version) return false;
  if (version != last_on_history_ && require_on_history_) require_on_history_(label_, version);
  last_on_history_ = version;
  return true;
} catch (const Error& error) {
  if (error.code() != Code::kAbandoned) throw;
  return false;
}

}  // namespace tidemark

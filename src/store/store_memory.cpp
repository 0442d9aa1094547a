#include "store/store_impl.h"

namespace tidemark {

void Store::limit_cache(size_t bytes) { impl_->file.limit_cache(bytes); }

}  // namespace tidemark

#include "transfer/stoppable_tree.h"

namespace tidemark {
namespace {

class StoppablePages final : public PageSource {
 public:
  StoppablePages(std::shared_ptr<const PageSource> pages, StopFlag stopped)
      : pages_(std::move(pages)), stopped_(std::move(stopped)) {}

  [[nodiscard]] PageHandle load(const Ref& ref, Access access) const override {
    if (*stopped_) fail(Code::kExpired, "its version's pages are needed back");
    return pages_->load(ref, access);
  }
  void prefetch(const Ref& ref) const override { pages_->prefetch(ref); }
  void prefetch_all(std::span<const Ref> refs) const override {
    if (!*stopped_) pages_->prefetch_all(refs);
  }
  [[nodiscard]] Geometry geometry() const override { return pages_->geometry(); }
  [[nodiscard]] Version newest_large_value() const override { return pages_->newest_large_value(); }
  void note_large_value(Version birth) const override { pages_->note_large_value(birth); }

 private:
  const std::shared_ptr<const PageSource> pages_;
  const StopFlag stopped_;
};

}  // namespace

TargetTree stoppable(TargetTree tree, StopFlag stopped) {
  tree.pages = std::make_shared<const StoppablePages>(std::move(tree.pages), std::move(stopped));
  return tree;
}

}  // namespace tidemark

#include "transfer/lender.h"

#include "base/byte_patch.h"
#include "transfer/changed_values.h"

namespace tidemark {
namespace {

// A value that was overwritten has seldom gone to another key, so a bulk rewrite is not searched for one.
constexpr uint64_t kMostOverwrittenBytes = uint64_t{16} << 20;

std::shared_ptr<const ValuePrints> print_replaced(const TargetTree& target, const TargetTree& base) {
  ChangedValues changed = ChangedValues::find(target, Floors(base.version));
  if (changed.bytes <= kMostOverwrittenBytes) changed.gaps += changed.own_keys;
  auto prints = std::make_shared<ValuePrints>(kFinestGrain);
  ValuePrinter printer(base, std::move(changed.gaps), changed.worth_reading(), kFinestGrain);
  while (!printer.done()) prints->add(printer.next(SIZE_MAX));
  return prints;
}

}  // namespace

Lender lender_by_prints(std::shared_ptr<const ValuePrints> prints) {
  return {std::bind_front(&ValuePrints::make_patch, std::move(prints))};
}

Lender lender_by_base(TargetTree target, TargetTree base) {
  return {[target = std::move(target), base = std::move(base), prints = std::shared_ptr<const ValuePrints>()](
              Bytes key, Bytes value, std::string& patch) mutable -> std::optional<Bytes> {
    if (!prints) prints = print_replaced(target, base);
    const std::optional<Bytes> origin = prints->make_patch(key, value, patch);
    if (!origin) return std::nullopt;
    HeldTree tree(*base.pages, {whole_tree(*base.pages, base.root)});
    std::string buffer;
    const Bytes old_value = value_on_path(*base.pages, tree.cell(*origin).value(), buffer);
    return make_byte_patch(old_value, value, value.size(), patch) ? origin : std::nullopt;
  }};
}

}  // namespace tidemark

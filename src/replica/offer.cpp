#include "replica/offer.h"

#include "history/format.h"
#include "store/damage_finder.h"

namespace tidemark {
namespace {

constexpr uint8_t kOfferFormat = 1;

bool take_flag(ByteReader& reader) { return reader.fixed<uint8_t>() != 0; }

}  // namespace

bool Offer::same_body(const Offer& other) const {
  return target.header == other.target.header && base == other.base && body_id == other.body_id &&
         builds_on_partial == other.builds_on_partial;
}

bool Want::could_take(const Offer& offer) const {
  if (partial && partial->offer.same_body(offer)) return true;
  if (!base) return offer.base.none();
  const bool gains = offer.target.version() > base->version() || damaged() ||
                     (offer.target.point() == base->point() && supersedes(offer.target.slice, base->slice));
  return gains && (offer.base.none() || offer.base == base->point());
}

Floors floors_of(Version base, std::span<const Damage> damage) {
  if (damage.size() >= DamageFinder::kMostDamage) return Floors();
  Floors floors(base);
  for (const Damage& each : damage) floors.set(each.range, 0);
  return floors;
}

void Offer::encode(std::string& out) const {
  put_fixed(out, kOfferFormat);
  target.encode(out);
  put_fixed(out, base);
  put_fixed(out, body_id);
  put_fixed(out, builds_on_partial);
}

Offer Offer::decode(ByteReader& reader) {
  expect_format(reader, kOfferFormat, "an offer");
  Offer offer;
  offer.target = Position::decode(reader);
  offer.base = reader.fixed<Point>();
  offer.body_id = reader.fixed<uint64_t>();
  offer.builds_on_partial = take_flag(reader);
  return offer;
}

void Want::encode(std::string& out) const {
  put_fixed(out, kOfferFormat);
  put_fixed(out, base.has_value());
  if (base) base->encode(out);
  floors.encode(out);
  put_fixed(out, partial.has_value());
  if (!partial) return;
  partial->offer.encode(out);
  put_varint(out, partial->chunks);
  partial->floors.encode(out);
}

Want Want::decode(ByteReader& reader) {
  expect_format(reader, kOfferFormat, "a follower's request");
  Want want;
  if (take_flag(reader)) want.base = Position::decode(reader);
  want.floors = Floors::decode(reader);
  if (take_flag(reader)) {
    Partial& partial = want.partial.emplace(Partial());
    partial.offer = Offer::decode(reader);
    partial.chunks = reader.varint();
    partial.floors = Floors::decode(reader);
  }
  return want;
}

}  // namespace tidemark

// Shipments whose records are as irregular as several applications leave them over years.
//
// A call's arguments are evaluated in no fixed order, so no call here has two that draw from one generator.
#include <fmt/compile.h>

#include <algorithm>
#include <bit>
#include <charconv>

#include "workload/encodings.h"
#include "workload/language.h"
#include "workload/shipments.h"

namespace tidemark::workload {
namespace {

constexpr std::array kPorts{"NLRTM", "SGSIN", "CNSHA", "USLAX", "DEHAM", "BEANR", "AEJEA", "KRPUS",
                            "BRSSZ", "ZADUR", "INNSA", "JPYOK", "GBFXT", "ESVLC", "AUMEL"};
constexpr std::array kStatuses{"BOOKED",     "GATE_IN", "LOADED",  "DEPARTED", "TRANSSHIPPED",
                               "DISCHARGED", "HELD",    "CLEARED", "GATE_OUT", "DELIVERED"};
constexpr std::array kTerms{"FOB", "CIF", "DAP", "EXW", "FCA"};
constexpr std::array<Bytes, kLanguages> kFirms{"Ltd", "S.A.", "GmbH", "ООО", "有限公司"};
constexpr std::array<Bytes, kLanguages> kCountries{"GB", "ES", "DE", "KZ", "CN"};
constexpr std::array kUnits{"pallet", "carton", "drum", "bag", "crate", "roll"};
constexpr std::array kTags{"reefer", "hazmat", "priority", "oversize", "insured"};
constexpr uint64_t kBytesPerShipment = 1250;
constexpr uint64_t kHistoryMs = 190'000'000'000;  // six years
constexpr uint64_t kHourMs = 3'600'000;

enum Topic : uint8_t {
  kClient,
  kBooking,
  kCustomer,
  kShipment,
  kContainer,
  kDevice,
  kFirmware,
  kAmendment = 10
};

double draw(SplitMix& random, uint64_t count) { return static_cast<double>(random.below(count)); }

std::string uuid(SplitMix& random) {
  const uint64_t high = random.next();
  const uint64_t low = random.next() >> 2 | uint64_t{1} << 63;
  return fmt::format(FMT_COMPILE("{:08x}-{:04x}-4{:03x}-{:04x}-{:012x}"), high >> 32, high >> 16 & 0xffff,
                     high & 0xfff, low >> 48, low & 0xffff'ffff'ffff);
}

std::string cargo_items(SplitMix cargo, bool partner, unsigned generation) {
  Json items(partner);
  for (uint64_t left = 1 + (cargo.chance(30) ? cargo.rank(3) + 1 : 0); left > 0; --left) {
    Json item(partner);
    item.text("desc", draw_sentence(cargo, 5))
        .number("qty", 1 + cargo.rank(10))
        .text("unit", cargo.pick(kUnits));
    const double kg = draw(cargo, 9'000'000) / 1e3;
    item.raw("kg", decimal(kg, cargo.below(4)));
    if (generation == 3 && cargo.chance(60))
      item.text("hs", fmt::format(FMT_COMPILE("{:06}"), 10'000 + cargo.rank(12) * 7919 % 960'000));
    items.item(item.object());
  }
  return items.array();
}

class Manifests final : public Shipments {
 public:
  explicit Manifests(FreightPart part)
      : Shipments(part, std::max<uint64_t>(part.bytes / kBytesPerShipment, 100)) {}

 private:
  [[nodiscard]] SplitMix facts(uint64_t id, uint64_t topic) const {
    return {SplitMix{SplitMix{seed() + topic}.next() ^ id}.next()};
  }

  // Facts that change with every `edits` edits of a shipment.
  [[nodiscard]] SplitMix amended_facts(uint64_t id, uint64_t edits) const {
    return facts(id ^ (events(id) + id % edits) / edits << 40, kAmendment + edits);
  }

  // After the load, 450 are booked a second.
  [[nodiscard]] uint64_t booked_ms(uint64_t id) const {
    return id < loaded() ? kStartMs - kHistoryMs / loaded() * (loaded() - id)
                         : kStartMs + (id - loaded()) * 20 / 9;
  }

  // Of the schema. It follows age, but one client in eight is behind.
  [[nodiscard]] unsigned generation_of(uint64_t id) const {
    const unsigned current = id > loaded() / 5 * 3 ? 3 : id > loaded() / 4 ? 2 : 1;
    return current > 1 && facts(id, kClient).chance(12) ? current - 1 : current;
  }

  [[nodiscard]] std::string booking_key(uint64_t id) const override {
    SplitMix own = facts(id, kBooking);
    if (generation_of(id) == 3) return "b/" + uuid(own);
    std::array<char, 11> digits;
    const Bytes code(digits.data(), std::to_chars(digits.begin(), digits.end(), own.next() >> 8, 36).ptr);
    return fmt::format(FMT_COMPILE("b/{:0>11}"), code);
  }

  // A few customers ship most, and keep their address.
  [[nodiscard]] std::string party(SplitMix& shipment, bool partner, unsigned generation) const {
    SplitMix own = facts(shipment.rank(18), kCustomer);
    const size_t language = draw_language(own);
    std::string firm = draw_name(own, language) + " ";
    if (own.chance(50)) firm += draw_name(own, language) + " ";
    firm += kFirms[language];
    const std::string city = draw_name(own, language);
    std::string street = draw_name(own, language);
    street += own.chance(40) ? " Rd. " : " ";
    street += std::to_string(1 + own.rank(9));
    if (generation == 1) return fmt::format(FMT_COMPILE(R"("{}\n{}, {}")"), firm, street, city);
    Json record(partner);
    record.text("name", firm).text("street", street).text("city", city).text("country", kCountries[language]);
    if (own.chance(70)) record.text("zip", fmt::format(FMT_COMPILE("{:04}"), own.below(99'999)));
    if (generation == 3 && own.chance(40)) record.text("phone", "+" + std::to_string(own.next() >> 27));
    return record.object();
  }

  void put_history(Batch& batch, uint64_t id, SplitMix& noise) const override {
    uint64_t at_ms = booked_ms(id);
    for (unsigned event = 0; event < events(id); ++event) {
      at_ms = std::min(at_ms + noise.below(300'000'000), kStartMs);
      put_event(batch, {id, event, at_ms}, noise);
    }
    put_shipment(batch, id, at_ms, noise);
    if (id < active()) put_telemetry(batch, id, kStartMs - noise.rank(28), noise);
  }

  // An edit changes the status and the time. Every so many amend the cargo, the remark or the date due.
  void put_shipment(Batch& batch, uint64_t id, uint64_t at_ms, SplitMix& noise) const override {
    const unsigned generation = generation_of(id);
    const bool oldest = generation == 1;
    SplitMix own = facts(id, kShipment);
    const bool partner = own.chance(20) != noise.chance(4);
    Json record(partner);
    if (!oldest) record.number("schema", generation);
    record.number("id", id).text("booking", booking_key(id).substr(2));
    record.raw("shipper", party(own, partner, generation));
    record.raw(oldest ? "cnee" : "consignee", party(own, partner, generation));
    record.text(oldest ? "pol" : "origin", own.pick(kPorts))
        .text(oldest ? "pod" : "destination", own.pick(kPorts));
    record.raw("container",
               events(id) > 1 ? quote(container(facts(id, kContainer).below(active()))) : "null");
    record.raw("items", cargo_items(amended_facts(id, 20), partner, generation));
    const bool has_terms = own.chance(80);
    const bool has_value = own.chance(65);
    record.maybe(has_terms, "terms", quote(own.pick(kTerms)));
    record.maybe(has_value, "value", decimal(static_cast<double>(own.rank(26)) / 100 + 50, 2));
    Json tags(partner);
    for (const Bytes tag : kTags) {
      if (own.chance(12)) tags.item(quote(tag));
    }
    if (generation == 3)
      record.raw("tags", tags.array())
          .raw("created", record.time(booked_ms(id) + own.below(60'000), generation));
    SplitMix remark = amended_facts(id, 6);
    const bool has_remark = remark.chance(40);
    record.maybe(has_remark, "remarks", has_remark ? quote(draw_sentence(remark, 40)) : "");
    record.text("status", kStatuses[(events(id) - 1) % 10]);
    const uint64_t due_ms = (booked_ms(id) / kHourMs + amended_facts(id, 3).below(1000)) * kHourMs;
    record.maybe(events(id) > 2, "eta", record.time(due_ms, std::min(generation, 2U)));
    record.number("rev", events(id)).raw("updated", record.time(at_ms, generation));
    batch.put(shipment_key(id), record.object());
  }

  // Events come from scanners, from the partner, and since the second generation from gates that write
  // binary.
  void put_event(Batch& batch, Scan scan, SplitMix& noise) const override {
    const unsigned generation = generation_of(scan.shipment);
    const uint64_t source = noise.below(100);
    const uint64_t device = noise.rank(14);
    const std::string note = noise.chance(12) ? draw_sentence(noise, 20) : "";
    const Bytes port = noise.pick(kPorts);
    const std::string key = event_key(scan.shipment, scan.number);
    if (generation > 1 && source < 20) {
      Binary record;
      record.number(1, scan.at_ms).number(2, scan.number % 10).bytes(3, port).number(4, device);
      return batch.put(key, record.fixed64(5, noise.next()).bytes(6, note).view());
    }
    Json record(source >= 80);
    record.raw(generation == 1 ? "ts" : "at", record.time(scan.at_ms, generation));
    record.text("status", kStatuses[scan.number % 10]).text("port", port);
    if (record.partner()) {
      record.text("message_id", uuid(noise));
    } else {
      record.text("device", fmt::format(FMT_COMPILE("HH-{:05}"), device));
    }
    if (generation > 1 && noise.chance(30)) {
      SplitMix clerk = facts(device, kDevice);
      const std::string first_name = draw_name(clerk, device % 3);
      record.text("by", first_name + " " + draw_name(clerk, device % 3));
    }
    batch.put(key, record.maybe(!note.empty(), "note", quote(note)).object());
  }

  // A container keeps its maker's firmware, which writes binary or one of three kinds of JSON.
  void put_telemetry(Batch& batch, uint64_t index, uint64_t at_ms, SplitMix& noise) const override {
    SplitMix own = facts(index, kFirmware);
    const uint64_t maker = own.below(100);
    const uint64_t places = 4 + own.below(3);
    const uint64_t probes = own.below(5);
    const uint64_t battery = 40 + own.below(60);
    const double latitude = draw(own, 120) - 60 + draw(noise, 100'000) / 1e6;
    const double longitude = draw(own, 358) - 179 + draw(noise, 100'000) / 1e6;
    const double set_point = draw(own, 40) - 25;
    const bool has_fix = noise.chance(88);
    const bool open = noise.chance(2);
    const auto celsius = [&] { return set_point + draw(noise, 200) / 100; };
    const std::string key = "c/" + container(index);
    if (maker < 35) {
      Binary record;
      for (uint64_t probe = 0; probe < probes; ++probe)
        record.fixed32(1, std::bit_cast<uint32_t>(static_cast<float>(celsius())));
      Binary fix;
      fix.fixed64(1, std::bit_cast<uint64_t>(latitude)).fixed64(2, std::bit_cast<uint64_t>(longitude));
      if (has_fix) record.bytes(2, fix.view());
      return batch.put(key, record.number(3, at_ms).number(4, open ? 1 : 0).number(5, battery).view());
    }
    const bool wide = maker >= 80;
    Json temperatures(wide);
    for (uint64_t probe = 0; probe < probes; ++probe)
      temperatures.item(decimal(celsius(), places - (wide ? 3 : 4)));
    Json record(wide);
    record.raw("at", record.time(at_ms, maker < 50 ? 1 : 3));
    record.maybe(has_fix, "lat", decimal(latitude, places, wide));
    record.maybe(has_fix, "lon", decimal(longitude, places, wide));
    record.maybe(probes > 0, "temp_c", temperatures.array());
    if (probes > 1) record.number("humidity", 60 + noise.below(30));
    if (noise.chance(3)) record.text("alarm", draw_sentence(noise, 6));
    batch.put(key, record.raw("door_open", open ? "true" : "false").number("battery", battery).object());
  }
};

}  // namespace

std::unique_ptr<Workload> make_manifests(Parameters parameters) {
  return std::make_unique<Manifests>(
      FreightPart{.seed = parameters.seed, .bytes = parameters.size_mb * 1'000'000});
}

}  // namespace tidemark::workload

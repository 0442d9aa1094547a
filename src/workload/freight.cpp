// Shipments whose records are perfectly regular JSON.
#include <fmt/compile.h>

#include <algorithm>

#include "workload/shipments.h"

namespace tidemark::workload {
namespace {

constexpr std::array kPorts{"NLRTM", "SGSIN", "CNSHA", "USLAX", "DEHAM", "BEANR", "AEJEA", "KRPUS",
                            "BRSSZ", "ZADUR", "INNSA", "JPYOK", "GBFXT", "ESVLC", "AUMEL", "CAVAN",
                            "MYPKG", "VNSGN", "EGPSD", "PAPTY", "USSAV", "GRPIR", "LKCMB", "CLSAI"};
constexpr std::array kStatuses{"BOOKED",     "GATE_IN",      "LOADED",  "DEPARTED", "TRANSSHIPPED",
                               "DISCHARGED", "CUSTOMS_HOLD", "CLEARED", "GATE_OUT", "DELIVERED"};
constexpr std::array kGoods{"frozen fish",  "machine parts", "cotton garments", "green coffee",
                            "solar panels", "sawn timber",   "lithium cells",   "ceramic tiles",
                            "paper rolls",  "bananas",       "tyres",           "resin pellets"};
constexpr std::array kTerms{"FOB", "CIF", "DAP", "EXW", "FCA"};
constexpr uint64_t kBytesPerShipment = 1075;

// A key or a value under construction. One call draws at most one random number, which fixes their order.
class Text {
 public:
  template <class Format, class... Args>
  Text& add(const Format& format, const Args&... args) {
    size_ = static_cast<size_t>(fmt::format_to(buffer_.data() + size_, format, args...) - buffer_.data());
    return *this;
  }
  template <int64_t kScale>
  Text& add_decimal(std::string_view name, int64_t scaled) {
    constexpr int kDigits = kScale == 10 ? 1 : 4;
    return add(FMT_COMPILE(R"(,"{}":{}{}.{:0{}})"), name, scaled < 0 ? "-" : "", std::abs(scaled) / kScale,
               std::abs(scaled) % kScale, kDigits);
  }
  [[nodiscard]] Bytes view() const { return {buffer_.data(), size_}; }

 private:
  std::array<char, 512> buffer_;
  size_t size_ = 0;
};

int64_t draw(SplitMix& random, uint64_t count) { return static_cast<int64_t>(random.below(count)); }

class Freight final : public Shipments {
 public:
  explicit Freight(FreightPart part)
      : Shipments(part, std::max<uint64_t>(part.bytes / kBytesPerShipment, 10)) {}

 private:
  [[nodiscard]] std::string booking_key(uint64_t id) const override {
    return fmt::format(FMT_COMPILE("b/{:012X}"), facts_of(seed(), id, 0).next() >> 16);
  }

  void put_history(Batch& batch, uint64_t id, SplitMix& noise) const override {
    for (unsigned event = 0; event < events(id); ++event)
      put_event(batch, {id, event, now_ms() - noise.below(kLongestScanDelayMs)}, noise);
    put_shipment(batch, id, now_ms(), noise);
    if (id < active()) put_telemetry(batch, id, now_ms(), noise);
  }

  void put_shipment(Batch& batch, uint64_t id, uint64_t at_ms, SplitMix& noise) const override {
    SplitMix facts = facts_of(seed(), id, 1);
    Text record;
    record.add(FMT_COMPILE(R"({{"id":{},"booking":"{}")"), number(id), booking_key(id).substr(2));
    record.add(FMT_COMPILE(R"(,"shipper":"CUST-{:06}")"), facts.below(200'000));
    record.add(FMT_COMPILE(R"(,"consignee":"CUST-{:06}")"), facts.below(200'000));
    record.add(FMT_COMPILE(R"(,"origin":"{}")"), facts.pick(kPorts));
    record.add(FMT_COMPILE(R"(,"destination":"{}")"), facts.pick(kPorts));
    record.add(FMT_COMPILE(R"(,"container":"{}")"), container(facts.below(active())));
    record.add(FMT_COMPILE(R"(,"seal":"{:08X}")"), static_cast<uint32_t>(facts.next()));
    record.add(FMT_COMPILE(R"(,"goods":"{}")"), facts.pick(kGoods));
    record.add(FMT_COMPILE(R"(,"hs_code":"{:06}")"), facts.below(970'000));
    record.add(FMT_COMPILE(R"(,"gross_kg":{})"), 800 + facts.below(27'000));
    record.add(FMT_COMPILE(R"(,"value_usd":{})"), 2'000 + facts.below(400'000));
    record.add(FMT_COMPILE(R"(,"terms":"{}")"), facts.pick(kTerms));
    record.add(FMT_COMPILE(R"(,"vessel":"IMO{:07}")"), 9'100'000 + facts.below(600) * 131);
    record.add(FMT_COMPILE(R"(,"status":"{}","events":{})"), kStatuses[(events(id) - 1) % 10], events(id));
    record.add(FMT_COMPILE(R"(,"eta":{},"updated":{}}})"), at_ms / 1000 + noise.below(720) * 3600, at_ms);
    batch.put(shipment_key(id), record.view());
  }

  void put_event(Batch& batch, Scan scan, SplitMix& noise) const override {
    Text record;
    record.add(FMT_COMPILE(R"({{"at":{},"status":"{}")"), scan.at_ms, kStatuses[scan.number % 10]);
    record.add(FMT_COMPILE(R"(,"port":"{}")"), noise.pick(kPorts));
    record.add(FMT_COMPILE(R"(,"device":"HH-{:05}")"), noise.below(20'000));
    record.add(FMT_COMPILE(R"(,"scan":"{:08x}"}})"), static_cast<uint32_t>(noise.next()));
    batch.put(event_key(scan.shipment, scan.number), record.view());
  }

  void put_telemetry(Batch& batch, uint64_t index, uint64_t at_ms, SplitMix& noise) const override {
    SplitMix facts = facts_of(seed(), index, 2);
    const int64_t latitude = draw(facts, 120) - 60;
    const int64_t longitude = draw(facts, 358) - 179;
    const int64_t set_point = draw(facts, 40) - 25;
    Text record;
    record.add(FMT_COMPILE(R"({{"at":{})"), at_ms);
    record.add_decimal<10'000>("lat", latitude * 10'000 + draw(noise, 1000));
    record.add_decimal<10'000>("lon", longitude * 10'000 + draw(noise, 1000));
    record.add_decimal<10>("temp_c", set_point * 10 + draw(noise, 20));
    record.add(FMT_COMPILE(R"(,"humidity":{})"), 60 + noise.below(30));
    record.add(FMT_COMPILE(R"(,"door":"{}")"), noise.below(50) == 0 ? "open" : "shut");
    record.add(FMT_COMPILE(R"(,"battery":{}}})"), 40 + facts.below(60));
    batch.put("c/" + container(index), record.view());
  }
};

}  // namespace

std::unique_ptr<Workload> make_freight(Parameters parameters) {
  return make_freight_part({.seed = parameters.seed, .bytes = parameters.size_mb * 1'000'000});
}

std::unique_ptr<Workload> make_freight_part(FreightPart part) { return std::make_unique<Freight>(part); }

}  // namespace tidemark::workload

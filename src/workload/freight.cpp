// Shipments as JSON documents, with scan events and a booking index. 60% of commits overwrite a container's
// telemetry, 34% edit a shipment and append an event, 3% book a shipment and 3% purge one.
#include <fmt/compile.h>

#include <algorithm>

#include "workload/random.h"
#include "workload/shapes.h"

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
constexpr std::array kOwners{"TWFU", "TWRU", "MSKU", "CMAU", "HLXU", "TGHU", "OOLU", "EGHU"};
constexpr std::array kTerms{"FOB", "CIF", "DAP", "EXW", "FCA"};
constexpr uint64_t kBytesPerShipment = 1075;
constexpr uint64_t kShipmentsPerLoadCommit = 100;
constexpr unsigned kEventsKept = 32;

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

class Freight final : public Workload {
 public:
  explicit Freight(FreightPart part)
      : part_(part),
        random_{part.seed},
        load_noise_{~part.seed},
        next_(std::max<uint64_t>(part.bytes / kBytesPerShipment, 10)),
        active_(next_ / 10),
        events_(next_) {
    for (uint64_t id = 0; id < next_; ++id) {
      events_[id] = 1 + static_cast<unsigned>(random_.below(id + active_ < next_ ? 10 : 4));
    }
  }

  bool load(Batch& batch) override {
    batch.clear();
    for (const uint64_t end = std::min(loaded_ + kShipmentsPerLoadCommit, next_); loaded_ < end; ++loaded_) {
      put_booking(batch, loaded_);
      for (unsigned event = 0; event < events_[loaded_]; ++event)
        put_event(batch, loaded_, event, load_noise_);
      put_shipment(batch, loaded_, load_noise_);
      if (loaded_ < active_) put_telemetry(batch, loaded_, load_noise_);
    }
    return batch.size() > 0;
  }

  void step(Batch& batch) override {
    batch.clear();
    ++commits_;
    const uint64_t kind = random_.below(100);
    if (kind < 60) {
      put_telemetry(batch, random_.skewed(active_), random_);
    } else if (kind < 94) {
      const uint64_t newest = next_ - 1;
      advance(batch, newest - (newest - random_.skewed(active_)) % active_);
    } else if (kind < 97 || oldest_ + 2 * active_ >= next_) {
      events_.push_back(0);
      put_booking(batch, next_);
      advance(batch, next_++);
    } else {
      purge(batch, oldest_++);
    }
  }

  [[nodiscard]] uint64_t shift_commits() const override {
    return part_.bytes / 1'000'000 * kShiftCommitsPerMb;
  }
  [[nodiscard]] double full_rate() const override { return kFullRate; }

 private:
  [[nodiscard]] uint64_t now_ms() const {
    return 1'790'000'000'000 + (part_.commits != nullptr ? *part_.commits : commits_) / 15;
  }
  [[nodiscard]] uint64_t number(uint64_t id) const { return id * part_.parts + part_.number; }
  [[nodiscard]] std::string shipment_key(uint64_t id) const {
    return fmt::format(FMT_COMPILE("s/{:012}"), number(id));
  }
  [[nodiscard]] std::string event_key(uint64_t id, unsigned event) const {
    return fmt::format(FMT_COMPILE("e/{:012}/{:02}"), number(id), event % kEventsKept);
  }
  [[nodiscard]] std::string container(uint64_t index) const {
    return fmt::format(FMT_COMPILE("{}{:07}"), kOwners[index % 8], number(index / 8));
  }
  [[nodiscard]] std::string booking_key(uint64_t id) const {
    return fmt::format(FMT_COMPILE("b/{:012X}"), facts_of(part_.seed, id, 0).next() >> 16);
  }

  void advance(Batch& batch, uint64_t id) {
    put_event(batch, id, events_[id]++, random_);
    put_shipment(batch, id, random_);
  }

  void purge(Batch& batch, uint64_t id) const {
    batch.erase(booking_key(id));
    for (unsigned event = 0; event < std::min(events_[id], kEventsKept); ++event) {
      batch.erase(event_key(id, event));
    }
    batch.erase(shipment_key(id));
  }

  void put_booking(Batch& batch, uint64_t id) const {
    batch.put(booking_key(id), fmt::format(FMT_COMPILE("{:012}"), number(id)));
  }

  void put_shipment(Batch& batch, uint64_t id, SplitMix& noise) const {
    SplitMix facts = facts_of(part_.seed, id, 1);
    Text record;
    record.add(FMT_COMPILE(R"({{"id":{},"booking":"{}")"), number(id), booking_key(id).substr(2));
    record.add(FMT_COMPILE(R"(,"shipper":"CUST-{:06}")"), facts.below(200'000));
    record.add(FMT_COMPILE(R"(,"consignee":"CUST-{:06}")"), facts.below(200'000));
    record.add(FMT_COMPILE(R"(,"origin":"{}")"), facts.pick(kPorts));
    record.add(FMT_COMPILE(R"(,"destination":"{}")"), facts.pick(kPorts));
    record.add(FMT_COMPILE(R"(,"container":"{}")"), container(facts.below(active_)));
    record.add(FMT_COMPILE(R"(,"seal":"{:08X}")"), static_cast<uint32_t>(facts.next()));
    record.add(FMT_COMPILE(R"(,"goods":"{}")"), facts.pick(kGoods));
    record.add(FMT_COMPILE(R"(,"hs_code":"{:06}")"), facts.below(970'000));
    record.add(FMT_COMPILE(R"(,"gross_kg":{})"), 800 + facts.below(27'000));
    record.add(FMT_COMPILE(R"(,"value_usd":{})"), 2'000 + facts.below(400'000));
    record.add(FMT_COMPILE(R"(,"terms":"{}")"), facts.pick(kTerms));
    record.add(FMT_COMPILE(R"(,"vessel":"IMO{:07}")"), 9'100'000 + facts.below(600) * 131);
    record.add(FMT_COMPILE(R"(,"status":"{}","events":{})"), kStatuses[(events_[id] - 1) % 10], events_[id]);
    record.add(FMT_COMPILE(R"(,"eta":{},"updated":{}}})"), now_ms() / 1000 + noise.below(720) * 3600,
               now_ms());
    batch.put(shipment_key(id), record.view());
  }

  void put_event(Batch& batch, uint64_t id, unsigned event, SplitMix& noise) const {
    Text record;
    record.add(FMT_COMPILE(R"({{"at":{},"status":"{}")"), now_ms() - noise.below(60'000),
               kStatuses[event % 10]);
    record.add(FMT_COMPILE(R"(,"port":"{}")"), noise.pick(kPorts));
    record.add(FMT_COMPILE(R"(,"device":"HH-{:05}")"), noise.below(20'000));
    record.add(FMT_COMPILE(R"(,"scan":"{:08x}"}})"), static_cast<uint32_t>(noise.next()));
    batch.put(event_key(id, event), record.view());
  }

  void put_telemetry(Batch& batch, uint64_t index, SplitMix& noise) const {
    SplitMix facts = facts_of(part_.seed, index, 2);
    const int64_t latitude = draw(facts, 120) - 60;
    const int64_t longitude = draw(facts, 358) - 179;
    const int64_t set_point = draw(facts, 40) - 25;
    Text record;
    record.add(FMT_COMPILE(R"({{"at":{})"), now_ms());
    record.add_decimal<10'000>("lat", latitude * 10'000 + draw(noise, 1000));
    record.add_decimal<10'000>("lon", longitude * 10'000 + draw(noise, 1000));
    record.add_decimal<10>("temp_c", set_point * 10 + draw(noise, 20));
    record.add(FMT_COMPILE(R"(,"humidity":{})"), 60 + noise.below(30));
    record.add(FMT_COMPILE(R"(,"door":"{}")"), noise.below(50) == 0 ? "open" : "shut");
    record.add(FMT_COMPILE(R"(,"battery":{}}})"), 40 + facts.below(60));
    batch.put("c/" + container(index), record.view());
  }

  FreightPart part_;
  SplitMix random_;
  SplitMix load_noise_;
  uint64_t next_;    // the id of the next booking
  uint64_t active_;  // shipments in transit (the newest ones), and containers
  std::vector<unsigned> events_;
  uint64_t loaded_ = 0;
  uint64_t oldest_ = 0;
  uint64_t commits_ = 0;
};

}  // namespace

std::unique_ptr<Workload> make_freight(Parameters parameters) {
  return make_freight_part({.seed = parameters.seed, .bytes = parameters.size_mb * 1'000'000});
}

std::unique_ptr<Workload> make_freight_part(FreightPart part) { return std::make_unique<Freight>(part); }

}  // namespace tidemark::workload

#include "bench/link_shape.h"

#include <cmath>
#include <map>
#include <sstream>

#include "base/error.h"

namespace tidemark::bench {
namespace {

// Numbers with slashes between them.
bool read_numbers(const std::string& text, std::initializer_list<double*> numbers) {
  std::istringstream in(text + '/');
  for (double* number : numbers) {
    if (!(in >> *number) || *number < 0 || in.get() != '/') return false;
  }
  return in.peek() == EOF;
}

bool read_base(const std::string& text, LinkShape& shape) {
  static const std::map<std::string, LinkShape> named{
      {"fast", {}},
      {"ship", {.mbit_per_second = 50, .round_trip_ms = 100}},
      {"lossy-ship", {.mbit_per_second = 50, .round_trip_ms = 100, .loss_percent = 1}},
      {"geostationary",
       {.mbit_per_second = 10,
        .round_trip_ms = 600,
        .loss_percent = 0.1,
        .drop_every_seconds = 90,
        .queue_ms = 300}}};
  if (!named.contains(text)) return read_numbers(text, {&shape.mbit_per_second, &shape.round_trip_ms});
  shape = named.at(text);
  return true;
}

bool read_change(const std::string& text, LinkShape& shape) {
  const std::string name = text.substr(0, text.find(':'));
  const std::string value = text.substr(text.find(':') + 1);
  LinkShape::Burst& burst = shape.burst;
  if (name == "loss") return read_numbers(value, {&shape.loss_percent});
  if (name == "queue") return read_numbers(value, {&shape.queue_ms});
  if (name == "jitter") return read_numbers(value, {&shape.jitter.ms, &shape.jitter.every_ms});
  if (name == "drop") return read_numbers(value, {&shape.drop_every_seconds});
  return name == "burst" && read_numbers(value, {&burst.loss_percent, &burst.seconds, &burst.every_seconds});
}

}  // namespace

double LinkShape::loss_at(double seconds) const {
  // The first comes early, so that a short catch-up meets one.
  constexpr double kFirstBurstSeconds = 1.5;
  const bool bursting = burst.every_seconds > 0 && seconds >= kFirstBurstSeconds &&
                        std::fmod(seconds - kFirstBurstSeconds, burst.every_seconds) < burst.seconds;
  return (bursting ? burst.loss_percent : loss_percent) / 100;
}

LinkShape parse_link_shape(const std::string& text) {
  LinkShape shape;
  std::istringstream in(text);
  std::string part;
  bool good = std::getline(in, part, ',') && read_base(part, shape);
  while (good && std::getline(in, part, ',')) good = read_change(part, shape);
  if (!good) {
    fail(Code::kInvalid,
         "'{}' is not a link; give fast, ship, lossy-ship, geostationary, or Mbit/ms such as 20/250, and "
         "then any of ,loss:PERCENT ,burst:PERCENT/SECONDS/EVERY ,queue:MS ,jitter:MS/EVERY_MS ,drop:EVERY",
         text);
  }
  return shape;
}

}  // namespace tidemark::bench

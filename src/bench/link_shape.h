#pragma once

#include <string>

namespace tidemark::bench {

// Each way, and shared by all connections.
struct LinkShape {
  struct Burst {
    double loss_percent = 0;
    double seconds = 0;
    double every_seconds = 0;
  };

  // Each way takes up to `ms` longer, drawn anew this often. Packets stay in order.
  struct Jitter {
    double ms = 0;
    double every_ms = 0;
  };

  double mbit_per_second = 0;  // 0 for no limit
  double round_trip_ms = 0;
  double loss_percent = 0;
  double drop_every_seconds = 0;  // all connections are reset this often; 0 for never
  double queue_ms = 50;           // of traffic waiting for the bottleneck
  Burst burst;
  Jitter jitter;

  // What is left for TCP with timestamps, in packets of that size. 0 for no limit.
  [[nodiscard]] double payload_bytes_per_second(double packet = 1500) const {
    return mbit_per_second * 1e6 / 8 * (packet - 52) / packet * (1 - loss_percent / 100);
  }
  // The chance that a packet is lost, that long after the link came up.
  [[nodiscard]] double loss_at(double seconds) const;
};

// A name or MBIT/MS, and then any changes, as in "ship,loss:1". Throws kInvalid.
LinkShape parse_link_shape(const std::string& text);

}  // namespace tidemark::bench

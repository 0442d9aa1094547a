// These speak gRPC, as etcd's own clients do, since its JSON gateway would handicap it. That takes little of
// HTTP/2 (RFC 9113): the headers of a reply are never decoded, because only a success has a message.
#include "bench/etcd_puts.h"

#include <future>
#include <map>
#include <optional>

#include "bench/clock.h"
#include "workload/random.h"

namespace tidemark::bench {
namespace {

using namespace std::string_view_literals;

// Their requests together stay within the flow-control window that every server starts with.
constexpr unsigned kClientsPerConnection = 32;
constexpr size_t kFrameHeadBytes = 9;
constexpr uint64_t kKeys = 100'000;
constexpr std::chrono::seconds kEtcdPatience{60};

enum FrameType : uint8_t {
  kData = 0,
  kHeaders = 1,
  kReset = 3,
  kSettings = 4,
  kPing = 6,
  kGoAway = 7,
  kWindow = 8
};
enum Flag : uint8_t { kEndStream = 1, kAck = 1, kEndHeaders = 4 };

std::string big_endian(uint64_t number, size_t size) {
  std::string bytes;
  while (size-- > 0) bytes += static_cast<char>(number >> (8 * size));
  return bytes;
}

uint32_t number_in(Bytes bytes) {
  uint32_t number = 0;
  for (const char byte : bytes) number = number << 8 | static_cast<uint8_t>(byte);
  return number;
}

class EtcdConnection {
 public:
  EtcdConnection(const std::string& address, uint64_t seed) : socket_(address, {}), random_{seed} {
    queue(kSettings, 0, 0, "");
    queue(kWindow, 0, 0, big_endian(1U << 30, 4));
  }

  Histogram run(unsigned clients, double measure_from, double end) {
    for (unsigned client = 0; client < clients; ++client) put();
    Histogram latencies;
    while (now() < end) {
      exchange();
      while (const auto sent = next_answered()) {
        if (now() >= measure_from) latencies.add(now() - *sent);
        put();
      }
    }
    return latencies;
  }

 private:
  void queue(FrameType type, uint8_t flags, uint32_t stream, Bytes payload) {
    output_ +=
        big_endian(payload.size(), 3) + big_endian(type, 1) + big_endian(flags, 1) + big_endian(stream, 4);
    output_ += payload;
  }

  void put() {
    // HPACK: POST, http, and three literals with names from the static table.
    constexpr Bytes kHead =
        "\x83\x86\x04\x14/etcdserverpb.KV/Put\x01\x04"
        "etcd\x0f\x10\x10"
        "application/grpc";
    // A PutRequest: field 1 has 16 bytes and field 2 has 256.
    const std::string request =
        fmt::format("\x0a\x10/bench/{:09}\x12\x80\x02{:0256}", random_.next() % kKeys, random_.next());
    queue(kHeaders, kEndHeaders, next_stream_, kHead);
    queue(kData, kEndStream, next_stream_, big_endian(request.size(), 5) + request);
    sent_[next_stream_] = now();
    next_stream_ += 2;
  }

  void exchange() {
    if (!output_.empty()) output_.erase(0, socket_.write_some(output_));
    if (!socket_.wait(!output_.empty(), kEtcdPatience)) fail(Code::kTimeout, "etcd does not answer");
    std::array<char, 16'384> block{};
    input_.append(block.data(), socket_.read_some(block));
  }

  // When the request was sent whose reply is next in the input.
  std::optional<double> next_answered() {
    while (input_.size() >= kFrameHeadBytes) {
      const size_t size = kFrameHeadBytes + number_in(Bytes(input_).substr(0, 3));
      if (input_.size() < size) break;
      const std::string frame = input_.substr(0, size);
      input_.erase(0, size);
      const auto type = static_cast<FrameType>(frame[3]);
      const bool flagged = (frame[4] & 1) != 0;
      const auto request = sent_.find(number_in(frame.substr(5, 4)));
      if ((type == kSettings || type == kPing) && !flagged) {
        queue(type, kAck, 0, type == kPing ? frame.substr(kFrameHeadBytes) : "");
      } else if (request != sent_.end() && type == kData) {
        return sent_.extract(request).mapped();
      } else if (type == kGoAway ||
                 (request != sent_.end() && (type == kReset || (type == kHeaders && flagged)))) {
        fail(Code::kIo, "etcd refused a put");
      }
    }
    return std::nullopt;
  }

  ClientSocket socket_;
  workload::SplitMix random_;
  std::string output_{"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"sv};
  std::string input_;
  uint32_t next_stream_ = 1;
  std::map<uint32_t, double> sent_;
};

}  // namespace

Histogram run_etcd_puts(const std::string& address, const CrowdPlan& plan) {
  const double measure_from = now() + plan.warm_up_seconds;
  std::vector<std::future<Histogram>> threads;
  for (unsigned first = 0; first < plan.clients; first += kClientsPerConnection) {
    threads.push_back(std::async(std::launch::async, [&, first] {
      return EtcdConnection(address, first)
          .run(std::min(kClientsPerConnection, plan.clients - first), measure_from,
               measure_from + plan.seconds);
    }));
  }
  Histogram latencies;
  for (auto& thread : threads) latencies.merge(thread.get());
  return latencies;
}

}  // namespace tidemark::bench

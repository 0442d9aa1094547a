// One real fleet link across the benchmark's packet link. It needs a private network.
#pragma once

#include "bench/link.h"
#include "net/network_rig.h"

namespace tidemark {

class LongLink {
 public:
  LongLink(const std::string& shape, const TlsOptions& source_options)
      : rig(true, source_options),
        listener_(rig.server->listen(
            "0.0.0.0:0", rig.executor(),
            [this](std::unique_ptr<Link> link) { rig.accepted.emplace_back(std::move(link)); })),
        way(bench::make_packet_link(listener_->address())) {
    way->set_shape(bench::parse_link_shape(shape));
    rig.dialled.emplace_back(rig.client->dial(way->address(), rig.executor()));
    TIDEMARK_CHECK(rig.run_until([&] { return !rig.accepted.empty(); }));
  }

  Watched& source() { return rig.accepted.back(); }
  Watched& ship() { return rig.dialled.back(); }

  NetworkRig rig;

 private:
  std::unique_ptr<Listener> listener_;

 public:
  std::unique_ptr<bench::Link> way;
};

}  // namespace tidemark

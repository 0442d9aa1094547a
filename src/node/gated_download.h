// A file for a follower, which stops as soon as its receiver may no longer have it.
#pragma once

#include "fleet/source/token_gate.h"
#include "replica/carried/carried.h"

namespace tidemark {

class GatedDownload final : public Download {
 public:
  GatedDownload(std::unique_ptr<Download> file, Identity receiver, const TokenGate& gate, Executor& loop)
      : file_(std::move(file)), receiver_(std::move(receiver)), gate_(gate), loop_(loop) {}

  [[nodiscard]] Version version() const override { return file_->version(); }
  [[nodiscard]] SlicePtr slice() const override { return file_->slice(); }

  void next(Done<Piece> done) override {
    // The download may be dropped meanwhile.
    auto pass = [&gate = gate_, receiver = receiver_, keys = slice(),
                 done = std::move(done)](std::expected<Piece, Error> piece) mutable {
      if (gate.allows(receiver, keys)) return done(std::move(piece));
      done(std::unexpected(Error(
          Code::kInvalid, "the token was revoked, or its slice lost keys, while the file was being made")));
    };
    file_->next([&loop = loop_, pass = std::move(pass)](std::expected<Piece, Error> piece) mutable {
      loop.post([pass = std::move(pass), piece = std::move(piece)]() mutable { pass(std::move(piece)); });
    });
  }

 private:
  const std::unique_ptr<Download> file_;
  const Identity receiver_;
  const TokenGate& gate_;
  Executor& loop_;
};

}  // namespace tidemark

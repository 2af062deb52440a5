#include "bench/floor_target.h"

namespace varde::bench {
namespace {

constexpr double kMeanResult = 107;  // Of search_size().
constexpr size_t kCommitBytes = 600, kCommitReplyBytes = 40;

class FloorTarget final : public Target {
 public:
  FloorTarget(boost::asio::io_context& io, Record& record, const ClientOptions& servers, double reply_bytes)
      : client_(io, servers), record_(record), row_bytes_(reply_bytes / kMeanResult) {}

  Async<Status> connect(uint64_t /*tablets*/) override { co_return Done{}; }

  Async<Result<uint32_t>> search(Box /*box*/, bool /*sample*/) override {
    const double features = search_size(random_);
    record_.reply_bytes.record(CO_TRY(co_await read(features)).size());
    co_return static_cast<uint32_t>(features);
  }

  Async<Status> fix(FixPlan plan, bool /*sample*/) override {
    if (plan.box) CO_TRY(co_await read(kFixResult));
    HttpRequest commit{"POST", fmt::format("/{}", kCommitReplyBytes), {}, Bytes(kCommitBytes, 'x')};
    CO_TRY(co_await client_.fetch(std::move(commit), {.repeatable = true}));
    co_return Done{};
  }

  Async<Status> edit(EditPlan /*plan*/, Traffic& /*traffic*/, EditHost& /*host*/) override {
    co_return Error{Errc::invalid, "the floor has no long edits"};
  }

 private:
  Async<Result<Bytes>> read(double features) {
    return client_.fetch({"GET", fmt::format("/{:.0f}", features * row_bytes_)});
  }

  Client client_;
  Record& record_;
  double row_bytes_;
  Random random_{fresh_seed()};
};

}  // namespace

TargetFactory floor_targets(const ClientOptions& servers, double reply_bytes) {
  return [servers, reply_bytes](boost::asio::io_context& io, Record& record) {
    return std::make_unique<FloorTarget>(io, record, servers, reply_bytes);
  };
}

}  // namespace varde::bench

// A database under load. Each thread of the load generator has its own.
#pragma once

#include <functional>

#include "bench/traffic.h"
#include "client/http_client.h"

namespace varde::bench {

class Stopwatch {
 public:
  virtual ~Stopwatch() = default;
  virtual void timed(Operation operation, Instant start) = 0;
};

// What a long edit needs from the run that it is part of.
class EditHost : public Stopwatch {
 public:
  // Waits until that share of the edit's lifetime has passed. False if the run ends first.
  virtual Async<bool> reach(double share) = 0;
  // Until the run gives up on edits that are still landing.
  [[nodiscard]] virtual Duration time_left() const = 0;
};

enum class OfficeJob : uint8_t { open_layer, edit_street };

// Adds what it writes to the thread's Record, and also what it reads when asked for a sample.
class Target {
 public:
  virtual ~Target() = default;

  virtual Async<Status> connect(uint64_t tablets) = 0;  // Each operation comes from one of them, at random.
  virtual Async<Result<uint32_t>> search(Box box, bool sample) = 0;  // How many features it found.
  virtual Async<Status> fix(FixPlan plan, bool sample) = 0;          // Tries again after conflicts.
  virtual Async<Status> edit(EditPlan plan, Traffic& traffic, EditHost& host) = 0;
  virtual Async<Status> work(OfficeJob /*job*/, Traffic& /*traffic*/, Stopwatch& /*watch*/) {
    co_return Error{Errc::invalid, "only Varde has an office"};
  }
};

using TargetFactory = std::function<std::unique_ptr<Target>(boost::asio::io_context&, Record&)>;

inline constexpr int kMostFixAttempts = 20;

}  // namespace varde::bench

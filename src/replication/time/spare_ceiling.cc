#include "replication/time/spare_ceiling.h"

#include <charconv>

namespace varde::replica {
namespace {

std::string name_for(Timestamp ceiling) {
  return fmt::format("{:016x}.ceiling", static_cast<uint64_t>(ceiling));
}

}  // namespace

Status SpareCeiling::read() {
  for (const std::string& name : TRY(env_.disk().list())) {
    uint64_t value = 0;
    std::from_chars(name.data(), name.data() + name.size(), value, 16);
    if (name == name_for(Timestamp{value})) named_ = Timestamp{value};
  }
  return Done{};
}

Timestamp SpareCeiling::start() {
  if (!named_ && env_.disk().create(name_for(kNever))) named_ = kNever;
  return std::max(named_.value_or(kNever), lives_.noted_ceiling());
}

void SpareCeiling::write(Timestamp ceiling, std::function<void()> durable) {
  if (std::exchange(writing_, true)) return;
  ceiling = std::max(ceiling, named_.value_or(kNever));
  struct Outcome {
    bool named = false, synced = false;
  };
  const auto outcome = std::make_shared<Outcome>();
  env_.offload(
      Work::log,
      [&disk = env_.disk(), outcome, old = named_, name = name_for(ceiling)] {
        outcome->named = old ? bool(disk.rename(name_for(*old), name)) : bool(disk.create(name));
        outcome->synced = outcome->named && disk.sync();
      },
      [this, outcome, ceiling, durable = std::move(durable)] {
        writing_ = false;
        if (outcome->named) named_ = ceiling;
        if (!outcome->synced) return;
        lives_.note_ceiling(ceiling);
        durable();
      });
}

}  // namespace varde::replica

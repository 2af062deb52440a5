#include "sim/world_log.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

namespace varde::sim {
namespace {

struct Moment : spdlog::custom_flag_formatter {
  explicit Moment(const World& world) : world(world) {}
  void format(const spdlog::details::log_msg& /*line*/, const std::tm& /*time*/,
              spdlog::memory_buf_t& out) override {
    fmt::format_to(std::back_inserter(out), "{:10.6f} [{}.{}]", world.now() / 1.0s, node_of(world.running()),
                   lane_of(world.running()));
  }
  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<Moment>(world);
  }
  const World& world;
};

}  // namespace

WorldLog::WorldLog(const World& world) : previous_(spdlog::default_logger()) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<Moment>('*', world).set_pattern("%* %v");
  auto logger = std::make_shared<spdlog::logger>("sim", std::make_shared<spdlog::sinks::stdout_sink_st>());
  logger->set_formatter(std::move(formatter));
  const char* level = std::getenv("SPDLOG_LEVEL");
  logger->set_level(level == nullptr ? spdlog::level::off : spdlog::level::from_str(level));
  spdlog::set_default_logger(std::move(logger));
}

WorldLog::~WorldLog() { spdlog::set_default_logger(previous_); }

}  // namespace varde::sim

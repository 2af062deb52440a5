#pragma once

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

namespace varde::sim {

// Counts the commits whose shards are found to disagree. A node only logs that, since it cannot know whether
// another shard was overruled. A seed can. It listens to the WorldLog that is there when it is made.
class TornCommitWatch {
 public:
  TornCommitWatch() {
    spdlog::logger& log = *spdlog::default_logger_raw();
    for (const spdlog::sink_ptr& sink : log.sinks()) sink->set_level(log.level());
    log.sinks().push_back(counter_);
    log.set_level(std::min(log.level(), spdlog::level::err));
  }

  [[nodiscard]] size_t count() const { return counter_->count; }

 private:
  struct Counter : spdlog::sinks::base_sink<spdlog::details::null_mutex> {
    void sink_it_(const spdlog::details::log_msg& line) override {
      const std::string_view text(line.payload.data(), line.payload.size());
      count += text.starts_with("the shards of a commit disagree") ? 1 : 0;
    }
    void flush_() override {}
    size_t count = 0;
  };

  std::shared_ptr<Counter> counter_ = std::make_shared<Counter>();
};

}  // namespace varde::sim

#include "runtime/log_queue.h"

#include <poll.h>
#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <thread>

#include "base/types.h"

namespace varde {
namespace {

constexpr size_t kMostQueuedBytes = 1 << 20;

void write_all(int descriptor, BytesView text) {
  while (!text.empty()) {
    const ssize_t written = TEMP_FAILURE_RETRY(write(descriptor, text.data(), text.size()));
    if (written < 0 && errno != EAGAIN) return;
    if (pollfd room{descriptor, POLLOUT}; written < 0) poll(&room, 1, -1);
    text.remove_prefix(std::max<ssize_t>(written, 0));
  }
}

class LogQueue final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  [[noreturn]] void write_to(int descriptor) {
    pthread_setname_np(pthread_self(), "messages");
    for (std::unique_lock lock(mutex_);;) {
      changed_.wait(lock, [this] { return !queued_.empty(); });
      if (const size_t dropped = std::exchange(dropped_, 0); dropped > 0) {
        const std::string text =
            fmt::format("{} lines were dropped, since the log was read too slowly", dropped);
        add({"", spdlog::level::warn, text});
      }
      const Bytes text = std::exchange(queued_, {});
      writing_ = true;
      lock.unlock();
      write_all(descriptor, text);
      lock.lock();
      writing_ = false;
      changed_.notify_all();
    }
  }

 private:
  void add(const spdlog::details::log_msg& message) {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    queued_.append(line.data(), line.size());
  }

  void sink_it_(const spdlog::details::log_msg& message) override {
    if (queued_.size() >= kMostQueuedBytes) {
      ++dropped_;
      return;
    }
    add(message);
    changed_.notify_all();
  }

  void flush_() override {
    changed_.wait_for(mutex_, 1s, [this] { return queued_.empty() && !writing_; });
  }

  std::condition_variable_any changed_;
  Bytes queued_;
  size_t dropped_ = 0;
  bool writing_ = false;
};

}  // namespace

std::shared_ptr<spdlog::sinks::sink> make_log_queue(int descriptor) {
  auto queue = std::make_shared<LogQueue>();
  sigset_t all, before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  std::thread([queue, descriptor] { queue->write_to(descriptor); }).detach();
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return queue;
}

}  // namespace varde

#include "runtime/allocator.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <fstream>

// Null in a program without jemalloc.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old, size_t* old_size, void* value, size_t size);

namespace varde {

void give_up_thread_cache() {
  bool enabled = false;
  if (mallctl != nullptr) mallctl("thread.tcache.enabled", nullptr, nullptr, &enabled, sizeof enabled);
}

ResidentBytes resident_bytes() {
  uint64_t mapped = 0, all = 0, of_files = 0;
  std::ifstream("/proc/self/statm") >> mapped >> all >> of_files;
  return {all * getpagesize(), of_files * getpagesize()};
}

std::jthread give_back_freed_memory_above(uint64_t most_bytes) {
  constexpr const char* kPurgeAllArenas = "arena.4096.purge";
  constexpr uint64_t kMostGrowthPerMs = 2 << 20, kShortestPauseMs = 10, kLongestPauseMs = 1000;
  if (mallctl == nullptr) return {};
  return std::jthread([=](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "memory");
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    while (!stop.stop_requested()) {
      const auto [all, of_files] = resident_bytes();
      const uint64_t room = most_bytes - std::min(most_bytes, all - of_files);
      if (room == 0) mallctl(kPurgeAllArenas, nullptr, nullptr, nullptr, 0);
      const uint64_t pause = std::clamp(room / kMostGrowthPerMs, kShortestPauseMs, kLongestPauseMs);
      stopped.wait_for(lock, stop, std::chrono::milliseconds(pause), [] { return false; });
    }
  });
}

}  // namespace varde

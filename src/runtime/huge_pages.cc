#include "runtime/huge_pages.h"

#include <linux/mman.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/types.h"

namespace varde {
namespace {

constexpr size_t kPageBytes = 4096, kPages = kHugePageBytes / kPageBytes;
constexpr size_t kMostMissingPages = kPages / 16;  // Joining makes these resident too.
// Joining stops the process's page faults for a moment, and may share a core with a loop.
constexpr Duration kPauseAfterJoining = 10ms, kShortestPause = 2s;
constexpr int kPausePerLookingTime = 500;

void* pointer_to(uintptr_t address) {
  return reinterpret_cast<void*>(address);  // NOLINT(performance-no-int-to-ptr): the kernel named it.
}

// In rising order.
std::vector<uintptr_t> full_stretches_of_heap() {
  std::vector<uintptr_t> found;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    std::istringstream fields(line);
    uintptr_t begin = 0, end = 0;
    char dash = 0;
    std::string access, offset, device, inode, name;
    fields >> std::hex >> begin >> dash >> end >> access >> offset >> device >> inode >> name;
    if (access != "rw-p" || !name.empty()) continue;
    std::ranges::copy(full_stretches({static_cast<const char*>(pointer_to(begin)), end - begin}),
                      std::back_inserter(found));
  }
  return found;
}

// Memory that comes and goes would soon be split again, so a stretch is joined when it has been full twice
// running. A failure, as on a kernel before 6.1, costs only speed.
[[noreturn]] void keep_gathering() {
  pthread_setname_np(pthread_self(), "huge-pages");
  std::vector<uintptr_t> seen, joined;
  while (true) {
    const Instant began = std::chrono::steady_clock::now();
    std::vector<uintptr_t> full = full_stretches_of_heap(), lasting;
    const Duration took = std::chrono::steady_clock::now() - began;
    std::ranges::set_intersection(full, seen, std::back_inserter(lasting));
    for (const uintptr_t address : lasting) {
      if (std::ranges::binary_search(joined, address)) continue;
      madvise(pointer_to(address), kHugePageBytes, MADV_COLLAPSE);
      std::this_thread::sleep_for(kPauseAfterJoining);
    }
    seen = std::move(full);
    joined = std::move(lasting);
    std::this_thread::sleep_for(std::clamp<Duration>(took * kPausePerLookingTime, kShortestPause, 1min));
  }
}

}  // namespace

std::vector<uintptr_t> full_stretches(std::span<const char> memory) {
  std::vector<uintptr_t> found;
  const auto begin = reinterpret_cast<uintptr_t>(memory.data());
  for (uintptr_t address = (begin + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
       address + kHugePageBytes <= begin + memory.size(); address += kHugePageBytes) {
    std::array<unsigned char, kPages> pages{};
    if (mincore(pointer_to(address), kHugePageBytes, pages.data()) != 0) continue;
    const auto missing = std::ranges::count_if(pages, [](unsigned char page) { return (page & 1) == 0; });
    if (static_cast<size_t>(missing) <= kMostMissingPages) found.push_back(address);
  }
  return found;
}

void gather_huge_pages() {
  std::string modes;
  std::getline(std::ifstream("/sys/kernel/mm/transparent_hugepage/enabled"), modes);
  if (modes.find("[madvise]") != std::string::npos && sysconf(_SC_PAGESIZE) == kPageBytes)
    std::thread(keep_gathering).detach();
}

}  // namespace varde

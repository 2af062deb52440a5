#include "runtime/disk/direct_reader.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <deque>
#include <mutex>

namespace varde {
namespace {

constexpr size_t kPageBytes = 4096, kMostInFlight = 64;
constexpr size_t kHugePageBytes = 2 << 20, kDockBytes = kHugePageBytes / 2, kMostDocksWithMemory = 24;

struct alignas(kPageBytes) Page : std::array<char, kPageBytes> {};
struct alignas(kHugePageBytes) HugePage : std::array<char, kHugePageBytes> {};

// A queue in the kernel, and perhaps a half of a huge page. A read into that is one piece to the disk,
// instead of one for each small page.
struct Dock {
  aio_context_t queue = 0;
  char* memory = nullptr;
};

// A queue takes milliseconds to destroy, so none is. There are as many as files were ever read at once.
class Docks {
 public:
  std::optional<Dock> take() {
    const std::lock_guard lock(mutex_);
    Dock dock;
    if (!free_.empty()) {
      dock = free_.back();
      free_.pop_back();
    } else if (syscall(SYS_io_setup, kMostInFlight, &dock.queue) == 0) {
      dock.memory = more_memory();
    } else {
      return std::nullopt;
    }
    return dock;
  }

  void give_back(Dock dock) {
    const std::lock_guard lock(mutex_);
    dock.memory != nullptr ? free_.push_back(dock) : free_.push_front(dock);
  }

 private:
  char* more_memory() {
    if (with_memory_ == kMostDocksWithMemory) return nullptr;
    if (with_memory_++ % 2 == 1) return pages_.back()->data() + kDockBytes;
    madvise(pages_.emplace_back(std::make_unique_for_overwrite<HugePage>()).get(), kHugePageBytes,
            MADV_HUGEPAGE);
    return pages_.back()->data();
  }

  std::mutex mutex_;
  std::deque<Dock> free_;  // The best is last.
  std::vector<std::unique_ptr<HugePage>> pages_;
  size_t with_memory_ = 0;
};

// A sandbox may let reads begin, and refuse the call that waits for them.
bool may_collect_reads() {
  return syscall(SYS_io_getevents, /*no queue*/ 0, 0, 0, nullptr, nullptr) < 0 && errno == EINVAL;
}

Docks& docks() {
  static Docks& all = *new Docks;  // Threads may still read while the process exits.
  return all;
}

class DirectReads final : public ReadsUnderWay {
 public:
  DirectReads(Fd file, Dock dock, std::span<const ByteRange> ranges) : file_(std::move(file)), dock_(dock) {
    size_t bytes = 0;
    reads_.reserve(ranges.size());
    for (const auto [offset, size] : ranges) {
      const size_t before = offset % kPageBytes;
      const iocb order{.aio_data = reads_.size(),
                       .aio_lio_opcode = IOCB_CMD_PREAD,
                       .aio_fildes = static_cast<uint32_t>(file_.get()),
                       .aio_nbytes = (before + size + kPageBytes - 1) / kPageBytes * kPageBytes,
                       .aio_offset = static_cast<int64_t>(offset - before)};
      reads_.push_back({order, bytes, before, size});
      bytes += order.aio_nbytes;
    }
    if (dock_.memory == nullptr || bytes > kDockBytes)
      own_pages_ = std::make_unique_for_overwrite<Page[]>(bytes / kPageBytes);
    memory_ = own_pages_ ? reinterpret_cast<char*>(own_pages_.get()) : dock_.memory;
    for (Read& read : reads_) read.order.aio_buf = reinterpret_cast<uintptr_t>(memory_ + read.place);
    submit();
  }
  DirectReads(const DirectReads&) = delete;
  DirectReads& operator=(const DirectReads&) = delete;

  ~DirectReads() override {
    while (in_flight_ > 0) collect();
    docks().give_back(dock_);
  }

  std::optional<BytesView> take(size_t index) override {
    const Read& read = reads_[index];
    while (!read.result) {
      collect();
      submit();
    }
    if (std::cmp_less(*read.result, read.before + read.size)) return std::nullopt;
    return BytesView(memory_ + read.place + read.before, read.size);
  }

 private:
  struct Read {
    iocb order;
    size_t place, before, size;
    std::optional<int64_t> result;  // Bytes, or negative.
  };

  void submit() {
    while (submitted_ < reads_.size() && in_flight_ <= kMostInFlight / 2) {
      std::array<iocb*, kMostInFlight> orders{};
      const size_t count = std::min(reads_.size() - submitted_, kMostInFlight - in_flight_);
      for (size_t i = 0; i < count; ++i) orders[i] = &reads_[submitted_ + i].order;
      if (const int64_t taken = syscall(SYS_io_submit, dock_.queue, count, orders.data()); taken > 0) {
        submitted_ += taken;
        in_flight_ += taken;
      } else {
        reads_[submitted_++].result = -1;
      }
    }
  }

  void collect() {
    std::array<io_event, kMostInFlight> events{};
    const int64_t count =
        TEMP_FAILURE_RETRY(syscall(SYS_io_getevents, dock_.queue, 1, events.size(), events.data(), nullptr));
    VARDE_CHECK(count >= 0);  // The disk could otherwise write to memory that has been freed.
    for (const io_event& event : std::span(events).first(count)) reads_[event.data].result = event.res;
    in_flight_ -= count;
  }

  Fd file_;
  Dock dock_;
  std::unique_ptr<Page[]> own_pages_;
  char* memory_ = nullptr;
  std::vector<Read> reads_;
  size_t submitted_ = 0, in_flight_ = 0;
};

}  // namespace

// It opens the file anew each time, since a node may have tens of thousands and a limit on descriptors.
std::unique_ptr<ReadsUnderWay> read_directly(const Fd& file, std::span<const ByteRange> ranges) {
  static const bool can_collect = may_collect_reads();
  if (!can_collect) return nullptr;
  Fd direct(::open(fmt::format("/proc/self/fd/{}", file.get()).c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC));
  std::optional<Dock> dock = direct ? docks().take() : std::nullopt;
  return dock ? std::make_unique<DirectReads>(std::move(direct), *dock, ranges) : nullptr;
}

}  // namespace varde

// The part of a node's memory that its requests share. Any thread may use it, through a ReplyMemory.
//
// Threads that ask at the same moment may each be given the last of the room.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <set>

namespace varde {

// A request may hold memory for its work while it waits for a page's, and never the other way round. Each use
// has its own overdraft, so those that hold all the room can still end.
enum class MemoryUse : uint8_t { page, work };

// The right of one request at a time to pass the budget. It goes to the one that has waited longest.
class Overdraft {
 public:
  class Place {
   public:
    explicit Place(Overdraft& overdraft) : overdraft_(overdraft) {
      const std::scoped_lock lock(overdraft_.mutex_);
      overdraft_.line_.insert(number_ = ++overdraft_.last_number_);
    }
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place() {
      const std::scoped_lock lock(overdraft_.mutex_);
      overdraft_.line_.erase(number_);
    }
    [[nodiscard]] bool is_first() const {
      const std::scoped_lock lock(overdraft_.mutex_);
      return *overdraft_.line_.begin() == number_;
    }

   private:
    Overdraft& overdraft_;
    uint64_t number_ = 0;
  };

 private:
  std::mutex mutex_;
  std::set<uint64_t> line_;  // The first holds it.
  uint64_t last_number_ = 0;
};

class MemoryBudget {
 public:
  explicit MemoryBudget(size_t capacity) : capacity_(capacity) {}

  // Replies that could not be refused have taken twice the modest ones' share.
  [[nodiscard]] bool pressed() const { return modest_ > capacity_ / 2; }

 private:
  friend class Reservation;

  // Modest reservations have a quarter to themselves, so that large ones cannot crowd them out.
  std::atomic<size_t>& tally_for(size_t bytes) { return bytes <= capacity_ / 16 ? modest_ : large_; }

  size_t capacity_;
  std::atomic<size_t> modest_ = 0, large_ = 0;
  std::atomic<size_t> waiting_ = 0;      // For room for a page or a tile.
  std::array<Overdraft, 2> overdrafts_;  // By MemoryUse.
};

}  // namespace varde

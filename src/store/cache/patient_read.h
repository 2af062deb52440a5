// Lets a reader wait for the disk without holding up the event loop.
#pragma once

#include "store/store.h"

namespace varde {

// Repeat attempt() and fetch() until an attempt succeeds. Each round gets one level further down the trees.
class PatientRead {
 public:
  // An attempt stops looking for more to fetch once that would bring about `rows` rows, or a few megabytes.
  PatientRead(Env& env, size_t rows) : env_(env), rows_wanted_(rows) {}

  // Runs `read`, in which the store's scan() and find() leave out whatever only the disk has. False if they
  // did: its findings are then void. After many failures in a row it lets them wait instead.
  bool attempt(const Store& store, FunctionRef<void()> read);
  [[nodiscard]] bool missed() const { return !misses_.empty(); }
  // Waits until what the last attempt missed is in the operating system's cache.
  Task<Status> fetch();

  // For the store. The first throws Damaged if any fetch has failed to read that file.
  void note_miss(FileHandle file, uint64_t first_byte, uint64_t last_byte, size_t rows);
  [[nodiscard]] bool has_enough() const;

 private:
  struct Miss {
    FileHandle file;
    uint64_t first_byte, last_byte;
  };

  Env& env_;
  size_t rows_wanted_;
  std::vector<Miss> misses_;
  size_t rows_missed_ = 0, bytes_missed_ = 0;
  int failures_ = 0;
};

}  // namespace varde

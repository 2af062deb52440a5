// What the runs of one import have done, kept by the cluster, so that it is lost only together with the
// features. A fact is the retry key of an empty transaction, whose repeat gives the time of its first commit.
// Asking therefore notes it too, but after the start of the next run, which tells the two apart.
#pragma once

#include <mutex>

#include "client/client.h"

namespace varde {

// Any thread may call it once it is open.
class Logbook {
 public:
  explicit Logbook(const ClientOptions& cluster);

  // Begins an import, or another run of the one that `resume` names. That fails unless the cluster remembers
  // it for this account, with the same `destination`. Only a new import heeds `content_ids`.
  Status open(std::string_view resume, std::string_view destination, bool content_ids);
  // Whether new features get their ids from their content. Every run must send the same requests.
  [[nodiscard]] bool has_content_ids() const { return content_ids_; }
  [[nodiscard]] std::string name() const;          // The same in every run.
  [[nodiscard]] std::string resume_value() const;  // Likewise.
  [[nodiscard]] Timestamp opened() const { return opened_; }
  [[nodiscard]] std::string session() {  // It has seen that time.
    const std::scoped_lock lock(mutex_);
    return session_;
  }
  [[nodiscard]] size_t earlier_runs() const { return starts_.size() - 1; }

  // Whether every run so far has marked its commits as one batch.
  Result<bool> is_one_batch();
  // Fails if the collection of that name is no longer the one that any run first asked about.
  Status check_collection(std::string_view collection);

  // Before anything of a chunk is stored, and in the input's order. Fails if an earlier run began the chunk
  // with other content. Otherwise says whether one stored all of it.
  Result<bool> begin_chunk(uint64_t index, uint64_t content);
  Status finish_chunk(uint64_t index, std::string_view session);  // `session` has seen its commits.
  Status end_input(uint64_t chunks);                              // Fails if an earlier run had more.

 private:
  Result<Timestamp> note(std::string_view fact);
  Result<Timestamp> note_in(size_t run, std::string_view fact);
  Result<bool> noted_by(size_t run, std::string_view fact);
  Result<bool> noted_earlier(std::string_view fact);
  Status check_age();

  std::mutex mutex_;
  boost::asio::io_context io_{1};
  Client client_;
  std::string session_;
  uint64_t name_ = 0;  // Its upper half is when it was made, in seconds.
  Timestamp opened_{};
  bool content_ids_ = false;
  std::vector<Timestamp> starts_;  // Of each run.
  bool is_new_ground_ = false;     // Earlier runs began no more chunks.
};

}  // namespace varde

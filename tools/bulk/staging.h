#pragma once

#include <boost/asio/signal_set.hpp>
#include <boost/asio/thread_pool.hpp>
#include <filesystem>
#include <mutex>

#include "base/result.h"

namespace varde {

// A hidden folder beside a file's place, where it and its companions are made. Nothing of it stays behind,
// even if a signal such as SIGINT ends the program.
class HiddenFolder {
 public:
  explicit HiddenFolder(const std::filesystem::path& target) : target_(std::filesystem::absolute(target)) {}
  ~HiddenFolder();

  Result<std::filesystem::path> open();  // Says where to write the file.
  [[nodiscard]] std::filesystem::path scratch() const { return folder_ / "scratch"; }  // Is not published.
  enum class Existing : uint8_t { replace, keep };  // To keep them is to fail if any is in the way.
  // Syncs all that was written and moves it into place, the file itself last.
  Status publish(Existing existing);

 private:
  void discard();

  std::filesystem::path target_, folder_;
  std::mutex mutex_;  // A signal waits while files are moved.
  boost::asio::thread_pool watcher_{1};
  boost::asio::signal_set signals_{watcher_};
};

}  // namespace varde

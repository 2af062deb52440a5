#pragma once

#include "cli/remote.h"
#include "cli/settings.h"
#include "runtime/posix.h"

namespace varde {

// How each node of a local cluster is run.
struct LocalOptions {
  uint64_t threads = 1, memory = 0, zones = 0, base_port = 7400;
  bool tls = false;
};

// A cluster of processes on loopback, and the folder whose cluster.json lists them. Commands on one folder
// take turns.
class LocalCluster {
 public:
  struct Node {
    NodeId id = 0;
    std::string url, peer, data;
    pid_t pid = 0;
  };

  // Errc::not_found if the folder holds no cluster.
  static Result<LocalCluster> open(const std::filesystem::path& folder);
  // Starts the founders. If one cannot start, nothing is left behind.
  static Result<LocalCluster> found(const std::filesystem::path& folder, size_t nodes, LocalOptions options,
                                    const SettingsFlags& settings);

  [[nodiscard]] const std::vector<Node>& nodes() const { return nodes_; }
  [[nodiscard]] Remote remote(const Node& node) const;
  [[nodiscard]] std::filesystem::path tls_folder() const { return folder_ / "tls"; }
  LocalOptions& options() { return options_; }

  // Starts the nodes that are down. Returns when each sees all of them up, and a leader for every shard.
  Status up();
  Status grow(size_t nodes);
  // Returns when the node answers, which it does even without a majority.
  Status start(NodeId id);
  Status stop(NodeId id);  // After it has handed over what it leads.
  Status down();
  void stop_those_started();  // By this object.

 private:
  explicit LocalCluster(std::filesystem::path folder) : folder_(std::move(folder)) {}

  [[nodiscard]] Result<Fd> lock() const;
  Status load();
  Status save() const;
  Status list_nodes(const std::vector<NodeId>& ids);
  Result<Node*> find(NodeId id);
  [[nodiscard]] std::filesystem::path data_of(NodeId id) const;
  [[nodiscard]] std::filesystem::path log_of(const Node& node) const;
  // Fails while a copy of the folder runs at the same addresses, since their nodes would take each other for
  // fellows.
  [[nodiscard]] Status check_that_no_copy_runs() const;
  Status spawn(Node& node, const std::vector<std::string>& founding = {});
  Status start_all();
  Status forget_removed_nodes();  // Fails unless it found one that `varde admin remove` has shut out.
  // Starts the node if need be, and waits until it answers.
  Status await_answer(Node& node);
  Status serving(const Node& node) const;
  static void signal_and_wait(const std::vector<Node>& nodes, int signal);

  std::filesystem::path folder_;
  Fd lock_;
  std::string name_;
  LocalOptions options_;
  std::vector<Node> nodes_;
  std::map<pid_t, uint64_t> children_;  // Where each one's lines begin in its log.
};

}  // namespace varde

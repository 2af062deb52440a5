// A workload beside the main one, on collections of its own whose definitions keep changing. It judges its
// own history. Call the phases in order, as for Workload.
#pragma once

#include <functional>
#include <list>

#include "check/user.h"

namespace varde::check {

// Repeats it under one retry key until it has an answer. The call is from the first try.
Task<Reply> settle(User& user, HttpRequest request, std::vector<int> expected);
Task<std::string> open_workspace(User& user);  // Its path.
// It is told from others of that time by a feature that it wrote.
Task<std::optional<Reply>> open_revert(User& user, Timestamp commit, std::string collection, std::string id);
HttpRequest transaction_of(std::span<const std::string> writes, const std::string& root = {});
HttpRequest sync_of(const std::vector<std::string>& edits);
// All its features with their ETags, in a workspace or else on the live map. Nothing if that time is gone,
// or one page does not hold them.
Task<std::optional<Reply>> read_whole(User& user, std::string root, std::string collection,
                                      std::optional<Timestamp> at);

class SideShow {
 public:
  SideShow(Gateway& gateway, WorkloadOptions options);
  virtual ~SideShow() = default;

  void start() { busy_.spawn(open()); }
  void stop() { recorder_.stopping = true; }
  // Once every fault is healed.
  Task<std::vector<Violation>> finish();

 protected:
  virtual Task<> open() = 0;            // Sets up, and gives the users their work.
  virtual Task<> look(User& user) = 0;  // Reads everything, and records that.
  [[nodiscard]] virtual std::vector<Violation> find_violations() const = 0;

  User& add_user(bool uses_token = false);
  void keep_busy(User& user, double think_scale, std::function<Task<>(User&)> step);
  // The main workload's requests, for these collections in place of its layers.
  static HttpRequest aside(HttpRequest request);
  // One of the last few entries. There must be some.
  template <class Map>
  static const Map::value_type& recent_of(User& user, const Map& map, size_t few) {
    return *std::next(map.rbegin(), static_cast<ptrdiff_t>(user.random().below(std::min(map.size(), few))));
  }

  Recorder recorder_;

 private:
  std::list<User> users_;
  Scope busy_;
};

// Short and long edits race to break rules that come and go. No snapshot under the rules may break them.
std::unique_ptr<SideShow> make_zoning(Gateway& gateway, WorkloadOptions options);
// Searches by attributes, with their receipts, and a unique key, while indexes come and go. It needs
// format 4.
std::unique_ptr<SideShow> make_register(Gateway& gateway, WorkloadOptions options);
// Searches, receipts and workspaces in other coordinate systems than the stored one.
std::unique_ptr<SideShow> make_projection(Gateway& gateway, WorkloadOptions options);
// Splits, joins and fixes race by every way in. No fix may be halved, and no ground doubled. It needs
// format 6.
std::unique_ptr<SideShow> make_network(Gateway& gateway, WorkloadOptions options);
// The same race is played by two ways in, which must give the same map. It needs format 6.
std::unique_ptr<SideShow> make_rehearsals(Gateway& gateway, WorkloadOptions options);
// Features with generated fields are split, joined and deleted, while others refer to them. No value may be
// stale or clash, and no reference may be orphaned. It needs format 6.
std::unique_ptr<SideShow> make_signage(Gateway& gateway, WorkloadOptions options);
// Junctions are moved, and roads attached and deleted, under the rule of joints. It needs format 6.
std::unique_ptr<SideShow> make_joints(Gateway& gateway, WorkloadOptions options, bool joins_freely);
// A workspace meets a known chain of a colleague's edits, which has one right outcome. It needs format 6.
std::unique_ptr<SideShow> make_duets(Gateway& gateway, WorkloadOptions options);
// A collection is deleted and made anew under its writers. Nothing may cross from one to the next.
std::unique_ptr<SideShow> make_succession(Gateway& gateway, WorkloadOptions options);

}  // namespace varde::check

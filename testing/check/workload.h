// Fixers, editors and archivists on one small map, and the record of all that they did.
// Call the phases in order, and keep the gateway running until each is done.
#pragma once

#include <functional>
#include <list>

#include "check/editor.h"
#include "check/fixer.h"
#include "check/historian.h"

namespace varde::check {

class Workload {
 public:
  Workload(Gateway& gateway, WorkloadOptions options) : recorder_{gateway, options} {}

  // Makes the collections, unless they exist, and adds some features.
  Task<bool> set_up();
  void start();
  void start_viewer();  // Of tiles, which nodes before format 4 do not serve.
  void start_tablets();
  void start_syncs();
  void stop() { recorder_.stopping = true; }  // Each user still finishes what it is doing.
  // Once every fault is healed. Stops the users, demands that the whole map be writable again within ten
  // seconds, learns the outcomes that are in doubt, and reads everything a last time.
  Task<Done> finish();

  [[nodiscard]] const History& history() const { return recorder_.history; }

 private:
  User& add_user(bool uses_token);
  Task<> keep_busy(User& user, std::function<Task<>()> step);
  Task<> demand_progress(User& user);

  Recorder recorder_;
  std::list<User> users_;
  std::list<Fixer> fixers_;
  std::list<Editor> editors_;
  std::optional<Historian> historian_;
  Scope busy_;
};

}  // namespace varde::check

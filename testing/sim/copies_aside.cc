#include "sim/copies_aside.h"

#include "replication/restart/aside_file.h"

namespace varde::sim {
namespace {

using replica::AsideFile;

bool may_stay(SimEnv& env, GroupId id, const std::vector<Fault>& faults) {
  const auto had = [&](Fault fault) { return std::ranges::count(faults, fault) > 0; };
  const Result<AsideFile> copy = AsideFile::load(env.disk(), id);
  if (!copy) return copy.is(Errc::invalid) && had(Fault::corrupt_disk);
  return had(Fault::old_disk) && node_of(env.id()) == 1 && copy->label.worth == replica::Worth::outvoted &&
         copy->label.members.voters == std::vector{env.id()};
}

}  // namespace

bool copies_aside_go(Cluster& cluster, const std::vector<Fault>& faults) {
  const auto all_gone = [&] {
    bool found = false;
    for (NodeId node = 1; node <= cluster.nodes(); ++node) {
      if (!cluster.node(node).up()) continue;
      cluster.node(node).for_each_env([&](SimEnv& env) {
        const Result<std::vector<std::string>> names = env.disk().list();
        found |= !names || std::ranges::any_of(*names, [&](const std::string& name) {
          const GroupId id = AsideFile::id_in(name);
          return id != 0 && !may_stay(env, id, faults);
        });
      });
    }
    return !found;
  };
  for (int second = 0; second < 10 && !all_gone(); ++second) cluster.world().run_for(1s);
  return all_gone();
}

}  // namespace varde::sim

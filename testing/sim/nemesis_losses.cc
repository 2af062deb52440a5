// The faults that lose what a disk had synced.
#include <spdlog/spdlog.h>

#include "sim/nemesis.h"
#include "simenv/machine_image.h"

namespace varde::sim {
namespace {

constexpr Duration kMeetingTime = 4s;  // For a node on a sound network to meet its peers.

}  // namespace

void Nemesis::keep_images() {
  for (NodeId id = 1; id <= cluster_.nodes(); ++id) keep(cluster_.node(id), cluster_.node(id).image());
}

void Nemesis::keep(const SimNode& node, SimNode::Image machine) {
  std::vector<Image>& images = images_[node.id()];
  if (images.empty()) images.emplace_back();
  if (ledger_ && !ledger_->hides_damage(node.id()) && !node.shunned)
    images.push_back({std::move(machine), ledger_->tolerance_on(node.id()), world_.now()});
}

void Nemesis::reboot(SimNode& node) {
  node.crash(Crash::process);
  keep(node, node.move_to_another_machine());
}

Nemesis::Undo Nemesis::lose_data(Fault fault, SimNode& near) {
  // Old nodes have the most past to return to, and the most to forget.
  SimNode& node = random_.chance(0.5) ? near : cluster_.node(1 + random_.below(cluster_.options().nodes));
  if (node.id() == absent_ || node.shunned) return {};
  // A loss matters most if one node has missed the last commits, and returns while their other copy is away.
  const auto other = [&]() -> SimNode& {
    return cluster_.node(1 + (node.id() + random_.below(std::max<size_t>(cluster_.nodes() - 1, 1))) %
                                 cluster_.nodes());
  };
  if (fault == Fault::old_machine) {
    SimNode &behind = other(), &ahead = other();
    random_.chance(0.3) ? stand_still(node) : turn_back(node, behind, ahead);
    return {};
  }
  const auto outage = std::make_shared<Undo>();
  const auto end_outage = [outage] {
    if (const Undo undo = std::exchange(*outage, {})) undo();
  };
  if (const Fault prelude = plan_.faults[random_.below(plan_.faults.size())];
      prelude <= Fault::partition && prelude != Fault::absence) {
    *outage = strike(prelude, other());
    undos_.emplace(Duration::max(), end_outage);  // For a healing that comes first.
    world_.run_for(draw_span(10ms, 2s));
  }
  const bool lost = fault == Fault::corrupt_disk ? corrupt(node)
                    : fault == Fault::empty_disk ? replace(node)
                                                 : roll_back(node);
  if (SimNode& away = other(); lost && random_.chance(0.5)) {
    away.crash(any_crash());
    undos_.emplace(world_.now() + random_.between(0ns, plan_.longest), [this, &away] { bring_back(away); });
  }
  return [this, &node, lost, end_outage] {
    end_outage();
    if (lost) bring_back(node);
  };
}

// Its peers may raise a false alarm. Like a reboot, that can hold up a group until its other voters are back.
void Nemesis::stand_still(SimNode& node) {
  spdlog::info("the machine of node {} stands still", node.id());
  node.pause(true);
  const Duration time = draw_span(100ms, 8s);
  std::map<HostId, Instant> clocks;
  node.for_each_env([&](SimEnv& env) { clocks[env.id()] = env.now(); });
  world_.run_for(time);
  node.for_each_env([&](SimEnv& env) { env.set_clock(clocks.at(env.id())); });
  node.pause(false);
}

// Within what src/replication/README.md promises for an image with memory: its peers have seen this boot and
// keep their notes, and it loses more time than their clocks could part by.
void Nemesis::turn_back(SimNode& node, SimNode& behind, SimNode& ahead) {
  if (!ledger_->all_sound() || ledger_->tolerance() == 0 || cluster_.node(1).shunned) return;
  heal();
  world_.run_for(kMeetingTime);
  if (!node.up() || !ledger_->admit(node.id(), {.past_tolerance = ledger_->tolerance()})) return;
  const Undo end_outage =
      strike(std::array{Fault::kill, Fault::kill, Fault::pause, Fault::isolation}[random_.below(4)], behind);
  world_.run_for(draw_span(1ms, 2s));
  std::map<HostId, MachineImage> images;
  node.for_each_env([&](SimEnv& env) { images[env.id()] = MachineImage::of(env); });
  world_.run_for(random_.between(4s, 6s));
  spdlog::info("node {} returns from an image with its memory", node.id());
  ledger_->record(node.id(), {.past_tolerance = ledger_->tolerance()});
  node.crash(any_crash());
  node.for_each_env([&](SimEnv& env) { images.at(env.id()).restore(env); });
  ahead.crash(Crash::process);
  node.start();
  end_outage();
  world_.run_for(kMeetingTime);
  bring_back(ahead);
}

bool Nemesis::corrupt(SimNode& node) {
  if (!ledger_->admit(node.id(), {.past_tolerance = ledger_->tolerance_on(node.id()), .hidden = true}))
    return false;
  spdlog::info("the disk of node {} is corrupted", node.id());
  if (random_.chance(0.5)) node.crash(any_crash());
  node.for_each_env([&](SimEnv& env) {
    for (uint64_t flips = 1 + random_.below(4); flips > 0; --flips) env.disk().corrupt();
  });
  return true;
}

bool Nemesis::replace(SimNode& node) {
  if (!ledger_->admit(node.id(), {})) return false;
  spdlog::info("the disk of node {} is replaced", node.id());
  node.crash(any_crash());
  node.replace_disks();
  cluster_.introduce(node.id());
  return true;
}

// However many they are, the drained nodes all boot from early images. They must not revive the groups that
// they once held, provided that the present members can call them.
bool Nemesis::roll_back_the_drained() {
  if (ledger_->drained().size() < 2 || !ledger_->all_sound() || cluster_.node(1).shunned ||
      random_.chance(0.3))
    return false;
  heal();
  world_.run_for(kMeetingTime);
  for (const NodeId id : std::set(ledger_->drained())) {
    const auto image = std::ranges::find_if(images_[id], [](const Image& each) {
      return each.tolerance > 0 && !each.machine.disks.empty() && each.machine.notes.empty();
    });
    if (image == images_[id].end()) continue;
    spdlog::info("the drained node {} goes back to {:.6f}", id, image->taken / 1.0s);
    ledger_->record(id, {.past_tolerance = image->tolerance});
    restore(cluster_.node(id), *image, /*whole_machine=*/true);
  }
  heal();
  world_.run_for(kMeetingTime);
  return true;
}

bool Nemesis::roll_back(SimNode& node) {
  keep_images();
  if (roll_back_the_drained()) return true;
  std::vector<Image>& images = images_[node.id()];
  const bool young = random_.chance(0.3);
  const size_t age =
      young ? 0 : random_.below(random_.chance(0.5) ? images.size() : std::min<size_t>(images.size(), 4));
  const size_t index = images.size() - 1 - age;
  const Image image = images[index];
  if (age == 0) world_.run_for(draw_span(1ms, 2s));
  if (!ledger_->admit(node.id(), {.past_tolerance = image.tolerance})) return false;
  spdlog::info("the disk of node {} goes back to {:.6f}{}", node.id(), image.taken / 1.0s,
               image.machine.notes.empty() ? "" : ", with its note");
  // A machine that runs again writes a new note. To bring back the old one would be to turn back its memory.
  images[index].machine.notes.clear();
  if (node.id() == 1 && image.tolerance == 0 && !image.machine.disks.empty()) {
    return_alone(node, image);
    return true;
  }
  restore(node, image, /*whole_machine=*/random_.chance(0.5));
  if (image.machine.disks.empty()) cluster_.introduce(node.id());
  return true;
}

void Nemesis::restore(SimNode& node, const Image& image, bool whole_machine) {
  node.crash(whole_machine ? Crash::power : Crash::process);
  node.restore(image.machine);
  if (whole_machine && !image.machine.disks.empty()) node.brief(image.machine.briefing);
}

// The founder gets an image from its days alone. It must keep from serving that whenever anything tells it of
// the others: its options, its mark, its note, or their calls (src/replication/README.md).
void Nemesis::return_alone(SimNode& node, const Image& image) {
  enum class Clue : uint8_t { names, expectation, mark, note, calls, none };
  const Clue clue = image.machine.notes.empty() ? static_cast<Clue>(random_.below(6)) : Clue::none;
  spdlog::info("node {} was alone then, and has clue {}", node.id(), fmt::underlying(clue));
  const bool needs_calm = clue == Clue::note || clue == Clue::calls;
  // A node that has never heard of the growth would vouch falsely, and be the founder's first follower.
  founder_trusts_strangers_ = clue == Clue::expectation || clue == Clue::mark || clue == Clue::none;
  if (needs_calm || (founder_trusts_strangers_ && !ledger_->all_know_of_the_growth())) {
    heal();
    world_.run_for(kMeetingTime);
    // The ledger has meanwhile found the disk sound, as it still is.
    VARDE_CHECK(ledger_->admit(node.id(), {.past_tolerance = 0}));
  }
  restore(node, image, /*whole_machine=*/clue != Clue::note);
  if (clue == Clue::names) cluster_.introduce(node.id());
  if (clue == Clue::expectation) node.brief({image.machine.briefing.seeds, /*awaits_peers=*/true});
  if (clue == Clue::mark) node.brief({.seeds = image.machine.briefing.seeds, .has_grown = true});
  if (clue == Clue::note || (clue == Clue::none && random_.chance(0.7))) {
    world_.isolate(node.id());
    node.shunned = clue == Clue::none;
    node.start();
    world_.run_for(draw_span(500ms, 8s));
    if (needs_calm || random_.chance(0.5)) world_.heal();
    undos_.emplace(world_.now() + draw_span(100ms, plan_.longest), [this] { world_.heal(); });
  }
  if (needs_calm) {
    node.start();
    world_.run_for(kMeetingTime);
  }
  if (clue == Clue::none) {
    node.shunned = true;
    tend_castaway();
  }
}

// With no clue it may go on alone, so clients stay away. Once it meets its peers it must rejoin them or mark
// its disk, which is then replaced; and the others must take no harm.
void Nemesis::tend_castaway() {
  SimNode& node = cluster_.node(1);
  if (node.diverged()) {
    spdlog::info("node {} has diverged, and its disk is replaced", node.id());
    node.crash(Crash::process);
    node.replace_disks();
    cluster_.introduce(node.id());
    node.shunned = false;
    return bring_back(node);
  }
  node.shunned = !healed_at_ || world_.now() < *healed_at_ + kMeetingTime;
  if (node.shunned) world_.after(500ms, [this] { tend_castaway(); });
}

}  // namespace varde::sim

#include "sim/sim_node.h"

#include <spdlog/spdlog.h>

#include "api/http/triage.h"
#include "base/numbers.h"

namespace varde::sim {

SimNode::SimNode(World& world, HostConfig config, std::vector<check::Violation>& complaints)
    : world_(world), config_(std::move(config)), complaints_(complaints) {
  for (uint8_t lane = 0; lane < config_.lanes; ++lane) lanes_.push_back({world.host(host_id(id(), lane))});
  start();
  config_.founding.reset();
}

void SimNode::complain(std::string promise, const std::string& detail) {
  complaints_.push_back(
      {std::move(promise), fmt::format("node {} at {:.6f} s: {}", id(), world_.now() / 1.0s, detail)});
}

// Half of the memory is for the cache. One step may need more, for as long as its reads take.
void SimNode::check_memory(Lane& lane) {
  constexpr Duration kLongestStep = 1s;
  const uint64_t bytes = lane.host->cached_bytes();
  const bool fits = bytes <= config_.memory_bytes * 3 / 4 || !lane.env.has_a_prompt_disk();
  if (!fits && world_.now() < lane.cache_fitted_at + kLongestStep) return;
  if (!fits)
    complain("memory",
             fmt::format("it keeps {} bytes cached, of a memory of {}", bytes, config_.memory_bytes));
  lane.cache_fitted_at = world_.now();
}

void SimNode::for_each_env(FunctionRef<void(SimEnv&)> visit) {
  for (const Lane& lane : lanes_) visit(lane.env);
}

void SimNode::start() {
  if (std::exchange(up_, true)) return;
  spdlog::info("node {} starts", id());
  config_.views = view_board_for(config_.lanes);
  for (Lane& lane : lanes_) {
    lane.env.restart();
    HostConfig config = config_;
    config.id = lane.env.id();
    Result<std::unique_ptr<Host>> host = Host::open(lane.env, std::move(config));
    if (!host) {
      const bool excused = lane.env.disk().faults.sync_failure > 0 || (shunned && diverged());
      if (!excused) complain("progress", "it cannot start: " + host.error().detail);
      return crash(Crash::process);
    }
    lane.host = *std::move(host);
    lane.intake = std::make_unique<Intake<Env>>(lane.env, lane.env.sidelined());
    lane.tasks = std::make_unique<Scope>();
    lane.cache_fitted_at = world_.now();
    lane.env.after_turn = [this, &lane] { check_memory(lane); };
  }
}

void SimNode::restart() {
  if (lanes_retiring_) crash(Crash::process);
  start();
}

SimNode::Image SimNode::image() const {
  Image image{
      .briefing = {config_.seeds, config_.awaits_peers, config_.records.has_grown, config_.awaited_urls}};
  for (const Lane& lane : lanes_) image.disks.push_back(lane.env.disk().image());
  return image;
}

uint64_t SimNode::replicas() const {
  uint64_t count = 0;
  for (const Lane& lane : lanes_) count += lane.host->stats().replicas;
  return count;
}

uint64_t SimNode::silences() const {
  uint64_t count = 0;
  for (const Lane& lane : lanes_) count += lane.host->stats().silences;
  return count;
}

uint64_t SimNode::copies_taken() const {
  uint64_t count = 0;
  for (const Lane& lane : lanes_) count += lane.host ? lane.host->stats().snapshots_installed : 0;
  return count;
}

uint64_t SimNode::checkpoints() const {
  uint64_t count = 0;
  for (const Lane& lane : lanes_) count += lane.host->stats().checkpoints;
  return count;
}

void SimNode::for_each_group(FunctionRef<void(const Group&)> visit) const {
  for (const Lane& lane : lanes_) {
    if (lane.host) lane.host->for_each_group(visit);
  }
}

void SimNode::for_each_catalogue(FunctionRef<void(const catalog::Editions&)> visit) const {
  for (const Lane& lane : lanes_) {
    if (lane.host) lane.host->for_each_catalogue(visit);
  }
}

bool SimNode::doubts_its_disk() const {
  return up_ && has_rebooted_ &&
         std::ranges::any_of(lanes_, [](const Lane& lane) { return lane.host->stats().unproven > 0; });
}

bool SimNode::diverged() {
  return std::ranges::any_of(lanes_, [](const Lane& lane) { return bool(lane.env.disk().open("diverged")); });
}

SimNode::Image SimNode::move_to_another_machine() {
  VARDE_CHECK(!up_);
  has_rebooted_ = true;
  Image left = image();
  for (const Lane& lane : lanes_) {
    left.notes.emplace_back(lane.env.note().begin(), lane.env.note().end());
    lane.env.forget_note();
  }
  return left;
}

void SimNode::restore(const Image& image) {
  VARDE_CHECK(!up_);
  for (size_t lane = 0; lane < lanes_.size(); ++lane) {
    SimEnv& env = lanes_[lane].env;
    env.disk().restore(image.disks.empty() ? SimDisk::Image{} : image.disks[lane]);
    if (!image.notes.empty()) std::ranges::copy(image.notes[lane], env.note().begin());
  }
  config_.replaces_a_disk = false;
}

void SimNode::replace_disks() {
  restore({});
  config_.replaces_a_disk = true;
}

void SimNode::brief(Briefing briefing) {
  config_.seeds = std::move(briefing.seeds);
  config_.awaits_peers = briefing.awaits_peers;
  config_.records.has_grown = briefing.has_grown;
  config_.awaited_urls = std::move(briefing.awaited_urls);
}

void SimNode::crash(Crash how) {
  spdlog::info("node {} {}", id(), how == Crash::power ? "loses power" : "is killed");
  for (Lane& lane : lanes_) {
    lane.env.crash(how);
    lane.env.after_turn = nullptr;
    lane.tasks.reset();
    lane.intake.reset();
    lane.host.reset();
  }
  for (const auto& [number, reply] : std::exchange(unanswered_, {})) {
    if (how == Crash::process) reply.set(Error{Errc::outcome_unknown, "the connection closed"});
  }
  up_ = false;
  has_rebooted_ |= how == Crash::power;
  lanes_retiring_.reset();
  ++interruptions_;
}

void SimNode::pause(bool paused) {
  if (!up_) return;
  spdlog::info("node {} {}", id(), paused ? "pauses" : "resumes");
  ++interruptions_;
  for (Lane& lane : lanes_) {
    lane.env.pause(paused);
    lane.cache_fitted_at = world_.now();
  }
}

void SimNode::retire() {
  if (!up_ || lanes_retiring_) return;
  spdlog::info("node {} retires", id());
  lanes_retiring_ = lanes_serving_ = lanes_.size();
  for (Lane& lane : lanes_) lane.env.post([this, &lane] { lane.tasks->spawn(retire(lane)); });
}

Task<> SimNode::retire(Lane& lane) {
  co_await lane.host->retire();
  for (--lanes_serving_; lanes_serving_ > 0;) co_await sleep(lane.env, 5ms);
  co_await lane.host->seal();
  if (--*lanes_retiring_ > 0) co_return;
  world_.after(0ns, [this] {
    if (lanes_retiring_ == 0) crash(Crash::process);
  });
}

void SimNode::serve(HttpRequest request, Future<Result<HttpResponse>> reply) {
  if (!up_ || lanes_retiring_ || shunned)
    return reply.set(Error{Errc::unavailable, "the connection was refused"});
  const auto named = parse_number<size_t>(find_header(request.headers, "varde-thread"));
  const size_t drawn = world_.random().below(lanes_.size());
  Lane& lane = lanes_[named && *named < lanes_.size() ? *named : drawn];
  unanswered_.emplace(++requests_, std::move(reply));
  lane.env.post([this, &lane, request = std::move(request), number = requests_]() mutable {
    lane.tasks->spawn(answer(lane, std::move(request), number));
  });
}

// As the real HTTP server does.
Task<HttpResponse> SimNode::admit_and_handle(Lane& lane, HttpRequest request) {
  lane.env.charge(&CpuCosts::packet);
  lane.env.charge(&CpuCosts::network_byte, request.body.size());
  auto& door = lane.intake->door(entrance_of(request));
  if (!request.target.starts_with("/cluster")) {
    co_await lane.intake->deference().wait(has_low_priority(request));
    if (!co_await door.queue().wait([&] { return lane.host->share_of(request); }))
      co_return HttpResponse{.status = 429};
  }
  const Roll::Entry started = door.start();
  lane.env.charge(&CpuCosts::request);
  if (request.method == "GET" && world_.costs)
    door.queue().note_own_work(
        std::chrono::duration_cast<Duration>(world_.costs->packet / lane.env.processor.speed));
  co_return co_await lane.host->handle(request);
}

Task<> SimNode::answer(Lane& lane, HttpRequest request, uint64_t number) {
  const bool thinned = request.method == "GET" && request.target.starts_with("/collections/");
  Timer overdue(lane.env);
  // A staged revert goes on while it makes progress. With a lowered threshold, one of a few features is
  // staged.
  const bool may_go_on =
      config_.largest_commit < kLargestCommit && request.target.find("/revert") != std::string::npos;
  const Duration limit = may_go_on ? 20s : 10s;
  // A request that has run out of time gets two more turns to say so. They last seconds on a slowed
  // processor that is swamped, and next to nothing on one that is not.
  const bool began_slowed = lane.env.processor.speed < 1;
  int turns_of_grace = 2;
  const std::function<void()> check = [&, limit, due = lane.env.now() + limit, interruptions = interruptions_,
                                       target = request.target] {
    // A timer comes early if the clock has slowed since it was set.
    if (const Duration left = due - lane.env.now(); left > 1ms) return overdue.start(left, check);
    if ((began_slowed || lane.env.processor.speed < 1) && turns_of_grace-- > 0)
      return overdue.start(0ns, check);
    if (interruptions == interruptions_)
      complain("progress", fmt::format("{} is unanswered after {} seconds", target, limit / 1s));
  };
  overdue.start(limit, check);
  if (request.target == "/cluster/splits") overdue.cancel();  // Bulk work: each key has its own ten seconds.
  HttpResponse response = co_await admit_and_handle(lane, std::move(request));
  response.body += std::exchange(response.tail, {});
  for (auto more = std::exchange(response.more, {}); more;) {
    Bytes part;
    if (!more(part)) more = nullptr;
    response.body += part;
  }
  response.reserved.reset();
  for (auto& [name, value] : response.headers) std::ranges::transform(name, name.begin(), ::tolower);
  lane.env.charge(&CpuCosts::packet);
  lane.env.charge(&CpuCosts::network_byte, response.body.size() * (thinned ? world_.thinning : 1));
  world_.after(kClientLatency + lane.env.send_delay + lane.env.local_time() - world_.now(),
               [reply = unanswered_.extract(number).mapped(), response = std::move(response)]() mutable {
                 reply.set(std::move(response));
               });
}

}  // namespace varde::sim

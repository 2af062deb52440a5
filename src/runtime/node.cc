#include "runtime/node.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/signalfd.h>

#include <csignal>
#include <future>

#include "api/admin/health.h"
#include "base/env/planned_stop.h"
#include "runtime/allocator.h"
#include "runtime/disk/posix_disk.h"
#include "runtime/net/socket.h"

// Only the first stage of scripts/build-tuned has this.
extern "C" [[gnu::weak]] int
__llvm_profile_dump();  // NOLINT(bugprone-reserved-identifier,readability-identifier-naming,cert-*)

namespace varde {
namespace {

// Clients that were told to leave are given this long to send what they had already begun.
constexpr Duration kQuietBeforeExit = 200ms;
constexpr size_t kMaxGreetings = 4096;

Fd catch_stop_signals() {
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGTERM, SIGINT, SIGQUIT}) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return Fd(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
}

[[noreturn]] void exit_stopped() {
  spdlog::info("stopped");
  spdlog::default_logger()->flush();
  if (__llvm_profile_dump != nullptr) __llvm_profile_dump();
  std::_Exit(EXIT_SUCCESS);
}

Task<HttpResponse> at_once(HttpResponse response) { co_return response; }

Task<HttpResponse> with_headers(Task<HttpResponse> answer, Headers more) {
  HttpResponse response = co_await answer;
  response.headers.insert(response.headers.end(), more.begin(), more.end());
  co_return response;
}

class Node {
 public:
  explicit Node(NodeSetup setup) : setup_(std::move(setup)) {}

  Status start();
  void run();

 private:
  struct Running {
    std::unique_ptr<Lane> lane;
    Service service;
    std::optional<HttpServer> http;
    Scope tasks;
  };

  void run_lane(Running& running, uint8_t index, std::promise<Status> opened);
  Task<HttpResponse> answer(Running& running, HttpRequest& request);
  Task<HttpResponse> with_metrics(Lane& asker, Task<HttpResponse> of_host);
  Task<std::vector<Figure>> sum_figures(Lane& asker);
  void give_to_a_lane(Fd socket);
  Task<> stop_on_signal();
  Task<> stop_lane(Running& running, bool hand_over);

  NodeSetup setup_;
  Fd signals_ = catch_stop_signals();
  std::jthread memory_watch_ = give_back_freed_memory_above(setup_.tight_memory_bytes);
  Fd accepting_;  // The HTTP socket again.
  Loop loop_;
  Workers background_{"background", std::max<unsigned>(2, setup_.lane_folders.size()), Priority::background};
  std::deque<Running> lanes_;
  size_t next_lane_ = 0;
  HttpLanes http_{std::vector<HttpServer*>(setup_.lane_folders.size())};
  std::atomic<bool> expelled_ = false;
  std::atomic<size_t> quiet_lanes_ = 0, stopped_lanes_ = 0;
  std::optional<Scope> http_port_{std::in_place};
  Scope tasks_;
};

Status Node::start() {
  // At once, since with other old processes it may make a majority that acknowledges commits.
  setup_.peers.displaced = [node = setup_.peers.node](const std::string& rival) {
    spdlog::error(
        "node {} now runs at {}, so this process stops. Its data folder is as it was. To use it instead, "
        "first stop that one for good",
        node, rival);
    exit_stopped();
  };
  setup_.peers.expelled = [this] {
    if (expelled_.exchange(true)) return;
    spdlog::error(
        "this node has been removed from its cluster, or its certificate has been revoked. If it is still a "
        "member, keep its data and give it a new certificate from `varde certs`. To join again after a "
        "removal "
        "it also needs an empty data folder");
    if (!http_.stopping) kill(getpid(), SIGQUIT);
  };
  accepting_ = Fd(fcntl(setup_.http_socket.get(), F_DUPFD_CLOEXEC, 0));
  if (!accepting_) return system_failure("listen for", "clients");
  for (const auto& folder : setup_.lane_folders) {
    auto lane = std::make_unique<Lane>(TRY(open_disk(folder)), background_, setup_.peers, lanes_.size(),
                                       setup_.lane_memory_bytes);
    setup_.peers.lanes.push_back(&lane->network());
    http_.metrics.push_back(&lane->metrics());
    lanes_.emplace_back().lane = std::move(lane);
  }
  std::vector<std::future<Status>> opened;
  for (Running& running : lanes_) {
    std::promise<Status> promise;
    opened.push_back(promise.get_future());
    std::thread(&Node::run_lane, this, std::ref(running), opened.size() - 1, std::move(promise)).detach();
  }
  for (std::future<Status>& lane : opened) TRY(lane.get());
  return Done{};
}

void Node::run_lane(Running& running, uint8_t index, std::promise<Status> opened) {
  pthread_setname_np(pthread_self(), fmt::format("lane-{}", index).c_str());
  Result<Service> service = setup_.open(*running.lane, index);
  if (!service) return opened.set_value(service.error());
  running.service = *std::move(service);
  http_.servers[index] = &running.http.emplace(
      running.lane->loop(), running.lane->metrics(), running.lane->sidelined(), setup_.limits,
      [this, &running](HttpRequest& request) { return answer(running, request); }, running.service.share_of,
      &http_);
  opened.set_value(Done{});
  running.lane->loop().run();
}

void Node::run() {
  tasks_.spawn(accept_all(loop_, std::move(setup_.peer_socket), [this](Fd socket) {
    if (tasks_.size() < kMaxGreetings)
      tasks_.spawn(PeerNetwork::admit(loop_, setup_.peers, std::move(socket)));
  }));
  http_port_->spawn(
      accept_all(loop_, std::move(accepting_), [this](Fd socket) { give_to_a_lane(std::move(socket)); }));
  tasks_.spawn(stop_on_signal());
  spdlog::info("serving");
  loop_.run();
}

void Node::give_to_a_lane(Fd socket) {
  Running& running = lanes_[next_lane_++ % lanes_.size()];
  auto tls = setup_.peers.tls ? setup_.peers.tls->for_client(socket.get()) : nullptr;
  auto connection = std::make_shared<Connection>(Connection{std::move(socket), std::move(tls)});
  running.lane->loop().post_from_any_thread(
      [&running, connection] { running.http->adopt(std::move(*connection)); });
}

Task<HttpResponse> Node::answer(Running& running, HttpRequest& request) {
  setup_.origins.restore_port(request);
  if (const auto refusal = setup_.origins.check(request)) return at_once(refusal->response());
  request.secure |= setup_.origins.names_a_tls_proxy(request);
  request.near_and_busy = request.near_and_busy && !setup_.origins.came_through_a_proxy(request);
  const Headers cors = setup_.origins.cors_headers(request);
  if (!cors.empty() && !find_header(request.headers, "access-control-request-method").empty()) {
    return at_once(with_blank_session({.status = 204, .headers = cors}));
  }
  const bool health = is_check_of("/health", request);
  if (http_.stopping && (health || is_check_of("/ready", request)))
    return at_once(HttpRefusal{503, "unavailable", "this node is stopping"}.response());
  if (health) return at_once(all_is_well());
  Task<HttpResponse> answer = running.service.handle(request);
  if (request.method == "GET" && has_path(request, "/metrics"))
    answer = with_metrics(*running.lane, std::move(answer));
  return cors.empty() ? std::move(answer) : with_headers(std::move(answer), cors);
}

Task<HttpResponse> Node::with_metrics(Lane& asker, Task<HttpResponse> of_host) {
  HttpResponse response = co_await of_host;
  // The host checks the caller's right to see them, and gives its own figures.
  if (response.status == 200) {
    std::vector<Figure> figures = co_await sum_figures(asker);
    if (const std::optional<Tls>& tls = setup_.peers.tls) {
      figures.push_back({"varde_certificate_expiry_seconds", static_cast<uint64_t>(tls->expiry()),
                         "When this node's certificate or its authority expires, in Unix time."});
    }
    response.tail += format_metrics(http_.metrics, figures);
  }
  co_return response;
}

Task<std::vector<Figure>> Node::sum_figures(Lane& asker) {
  std::vector<Figure> sums;
  for (Running& running : lanes_) {
    const Future<std::vector<Figure>> answer(asker);
    running.lane->loop().post_from_any_thread([&running, &asker, answer] {
      asker.loop().post_from_any_thread(
          [answer, figures = running.service.figures()] { answer.set(figures); });
    });
    std::vector<Figure> figures = co_await answer;
    for (size_t i = 0; i < sums.size(); ++i) figures[i].value += sums[i].value;
    sums = std::move(figures);
  }
  co_return sums;
}

Task<> Node::stop_on_signal() {
  Watch watch(loop_, signals_.get());
  signalfd_siginfo signal{};
  while (read(signals_.get(), &signal, sizeof signal) != sizeof signal) co_await watch.readable();
  const bool hand_over = signal.ssi_signo != SIGQUIT;
  spdlog::info(hand_over ? "stopping: handing over leadership" : "stopping");
  http_.stopping = true;
  http_port_.reset();
  accept_last(std::move(setup_.http_socket), [this](Fd socket) { give_to_a_lane(std::move(socket)); });
  for (Running& running : lanes_) {
    running.lane->loop().post_from_any_thread(
        [=, this, &running] { running.tasks.spawn(stop_lane(running, hand_over)); });
  }
  const bool impatient = co_await watch.readable(Loop::now() + (hand_over ? kLongestStop : 2s));
  spdlog::warn("not waiting for the requests in progress: {}", impatient ? "signalled again" : "out of time");
  exit_stopped();
}

Task<> Node::stop_lane(Running& running, bool hand_over) {
  if (expelled_) running.service.expelled();
  running.http->wind_down();
  if (hand_over) {
    co_await running.service.retire();
    co_await sleep(*running.lane, kQuietBeforeExit);
  }
  while (http_.moving > 0 || running.lane->metrics().requests.get() > 0) co_await sleep(*running.lane, 5ms);
  // An exit may be slow, or wait for another lane, and a request sent meanwhile would be lost.
  running.http.reset();
  // Another lane's requests may need this one's replicas.
  for (++quiet_lanes_; quiet_lanes_ < lanes_.size();) co_await sleep(*running.lane, 5ms);
  if (hand_over) co_await running.service.seal();
  if (++stopped_lanes_ == lanes_.size()) exit_stopped();
}

}  // namespace

Error run_node(NodeSetup setup) {
  ask_to_wake_promptly();
  // Never destroyed: its threads run until the process exits.
  static Node& node = *new Node(std::move(setup));
  const Status started = node.start();
  if (started) node.run();
  return started.error();
}

int64_t raise_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  return static_cast<int64_t>(std::min<rlim_t>(limit.rlim_cur, 1 << 24));
}

}  // namespace varde

#include "catalog/state/machine.h"

#include <spdlog/spdlog.h>

#include "catalog/state/collections.h"
#include "catalog/state/dated_changes.h"
#include "catalog/state/piece_file.h"
#include "catalog/state/resumption.h"

namespace varde::catalog {
namespace {

constexpr Duration kLongestRound = 10s, kOverridePoll = 1s;

struct LogEntry {
  std::optional<Ticket> ticket;  // Absent for the leader's own commands, which are proposed once.
  Command command;
  std::optional<KeyedRequest> request;
  std::optional<Imprint> imprint;  // Of what its proposer had applied.
  static constexpr std::tuple kAdded{Added{3, &LogEntry::request}, Added{kDigestFormat, &LogEntry::imprint}};
};

// To the leader, from a replica that the same log has not led to the same state.
struct Dissent {
  static constexpr Verb kVerb = 48;
  Imprint from;
  uint32_t redefinitions = 0;
};

// The revision of the definitions, without its leaps.
uint32_t redefinitions_in(const CatalogState& state) {
  return static_cast<uint32_t>(state.view.definitions.revision);
}

// A ticket's verdict is kept until the horizon passes it, and from then on the ticket is refused. So a
// repeated submission never takes effect twice, however late it comes.
using Verdicts = std::map<Ticket, Verdict>;

Error not_leading() { return {Errc::moved, "this node does not lead the catalogue"}; }
constexpr size_t kMostBytesToReplay = 32 << 20;

Error lost_lead() { return {Errc::outcome_unknown, "the catalogue lost its leader"}; }

bool describes(const Command& command) {
  return std::holds_alternative<command::CreateCollection>(command) ||
         std::holds_alternative<command::DescribeCollection>(command) ||
         std::holds_alternative<command::RedefineCollection>(command) ||
         std::holds_alternative<command::FinishRestore>(command) ||
         std::holds_alternative<command::Resume>(command);
}

// Changes whenever a collection comes, is shelved or goes.
auto roll_of(const CatalogState& state) {
  return std::tuple(state.last_collection, state.view.collections.size(), state.view.shelved.size());
}

Checkpoint checkpoint_of(const CatalogState& state, const Verdicts& verdicts) {
  return {.state = encode(std::pair(image_of(state), verdicts))};
}

// A large catalogue has no image in its checkpoint's state, but two files: its first piece, and the others.
Result<CatalogState> state_in(const std::vector<FileHandle>& files) {
  Pieces pieces;
  for (const FileHandle& each : files) TRY(read_pieces(*each->file, pieces));
  return state_of(pieces);
}

}  // namespace

class CatalogMachine final : public Machine {
 public:
  CatalogMachine(CatalogServer& server, Group& group, Editions editions, Verdicts verdicts)
      : server_(server), group_(group), editions_(std::move(editions)), verdicts_(std::move(verdicts)) {
    server_.machine_ = this;
    server_.rpc_.learn_format(editions_.state().view.format);
  }
  ~CatalogMachine() override {
    CatalogMachine::follow();
    while (!proposed_.empty()) settle(proposed_.begin()->first, lost_lead());
    if (server_.machine_ == this) server_.machine_ = nullptr;
  }

  void apply(BytesView bytes) override {
    const auto [ticket, command, request, imprint] = decode_trusted<LogEntry>(bytes);
    if (imprint && (imprint->edition > editions_.edition() || editions_.agrees_with(*imprint) == false))
      dissent_from(*imprint);
    const Timestamp& horizon = editions_.state().view.horizon;
    // A restart holds these entries in memory, beside the descriptions that they replace.
    applied_bytes_ += bytes.size();
    if (applied_bytes_ - bytes_at_checkpoint_ > kMostBytesToReplay) group_.request_checkpoint();
    if (ticket && (ticket->issued <= horizon || verdicts_.contains(*ticket))) return;
    const Status first = request ? check_recordable(editions_.state().view, *request) : Done{};
    const auto roll = roll_of(editions_.state());
    const Result<uint64_t> made = first ? editions_.execute(command) : first.error();
    if (made && request) std::ignore = editions_.execute(command::Remember{*request});
    if (made && ticket) {
      if (const auto note = note_for(editions_.state().view, command, *made, request, ticket->issued))
        std::ignore = editions_.execute(*note);
    }
    // Its host's cache may hear later, and by then this replica has sent what came with the format.
    server_.rpc_.learn_format(editions_.state().view.format);
    if (made && (describes(command) || roll != roll_of(editions_.state())))
      described_in_ = editions_.edition();
    if (ticket) verdicts_.emplace(*ticket, made ? Verdict(*made) : Verdict(made.error()));
    verdicts_.erase(verdicts_.begin(), verdicts_.upper_bound({horizon, UINT64_MAX}));
    if (controller_) controller_->applied(command);
  }

  void lead() override {
    resuming_.emplace();
    if (group_.overrides().empty()) return take_office();
    resuming_->spawn(resume());
  }

  [[nodiscard]] bool has_settled(uint64_t override_name) const override {
    return editions_.state().overrides.contains(override_name);
  }

  void follow() override {
    resuming_.reset();
    close_office();
  }

  Future<Result<Checkpoint>> checkpoint() override { return checkpoint_for(CheckpointPurpose::routine, {}); }
  Future<Result<Checkpoint>> checkpoint_for(CheckpointPurpose purpose, IsAwaited /*is_awaited*/) override {
    bytes_at_checkpoint_ = applied_bytes_;
    if (is_large(editions_.state())) return start(server_.rpc_.env(), scope_, checkpoint_in_files(purpose));
    descriptions_.reset();
    saved_bytes_ = applied_bytes_;
    Future<Result<Checkpoint>> done(server_.rpc_.env());
    done.set(checkpoint_of(editions_.state(), verdicts_));
    return done;
  }

 private:
  friend class CatalogServer;

  Future<Status> propose(Command command) {
    return group_.propose(encode(LogEntry{.command = std::move(command), .imprint = editions_.imprint()}),
                          /*urgent=*/true);
  }

  [[nodiscard]] bool knows(const Ticket& ticket) const {
    return verdicts_.contains(ticket) || proposed_.contains(ticket);
  }

  // A slow leader is asked again, and would only become slower if it logged each repeat.
  Future<Status> propose_once(Submit submit) {
    const auto [waiting, is_first] = proposed_.try_emplace(submit.ticket);
    const Future<Status> applied = waiting->second.emplace_back(server_.rpc_.env());
    if (is_first) scope_.spawn(see_through(std::move(submit)));
    return applied;
  }

  Task<> see_through(Submit submit) {
    // Growing the cluster and releasing pins are how a full disk is cured.
    const bool urgent = !std::holds_alternative<command::AddPin>(submit.command) &&
                        !std::holds_alternative<command::CreateCollection>(submit.command);
    const Future<Status> applied =
        group_.propose(encode(LogEntry{submit.ticket, std::move(submit.command), std::move(submit.request),
                                       editions_.imprint()}),
                       urgent);
    settle(submit.ticket, co_await within(server_.rpc_.env(), kLongestRound, applied, lost_lead()));
  }

  void settle(Ticket ticket, const Status& applied) {
    const auto waiting = proposed_.extract(ticket);
    for (const Future<Status>& one : waiting.mapped()) one.set(applied);
  }

  void take_office() {
    open_office();
    resuming_->spawn(settle_later_overrides());
    resuming_->spawn(settle_dissent());
  }

  void open_office() {
    server_.leader_ = this;
    controller_.emplace(server_.rpc_, group_, editions_,
                        [this](Command command) { return propose(std::move(command)); });
  }

  void close_office() {
    if (server_.leader_ == this) server_.leader_ = nullptr;
    controller_.reset();
    dissenter_.reset();
  }

  void dissent_from(Imprint imprint) {
    if (group_.leader() != kNoHost && group_.leader() != server_.rpc_.self())
      server_.rpc_.send(group_.leader(), Dissent{imprint, redefinitions_in(editions_.state())});
  }

  void hear(HostId replica, Dissent dissent) {
    if (editions_.agrees_with(dissent.from) == true)
      dissenter_ = std::max(dissenter_, std::optional(std::pair(dissent.redefinitions, replica)));
  }

  // All go on from the state of the replica that has missed the fewest changes of collections.
  Task<> settle_dissent() {
    Env& env = server_.rpc_.env();
    if (!editions_.imprint()) {
      while (!editions_.imprint()) co_await sleep(env, kOverridePoll);
      co_await insist_on(command::Observe{});  // The first comparison does not wait for a tick.
    }
    for (;;) {
      co_await sleep(env, kOverridePoll);
      if (!dissenter_) continue;
      const auto [redefinitions, replica] = *std::exchange(dissenter_, {});
      spdlog::error("the catalogue's replica on node {} differs from its leader's", node_of(replica));
      if (redefinitions > redefinitions_in(editions_.state())) {
        if (const Status handed = co_await group_.hand_over(replica); !handed)
          spdlog::error("it has yet to take over: {}", handed.error().detail);  // It dissents again.
        continue;
      }
      close_office();
      co_await insist_on(command::Observe{});  // All that it proposed in office has then been applied.
      command::Resume from_here{.newest = pieces_of(editions_.state())};
      co_await insist_on(std::move(from_here));
      open_office();
    }
  }

  Task<> insist_on(Command command) {
    while (!co_await propose(command)) co_await sleep(server_.rpc_.env(), 100ms);
  }

  Task<> resume() {
    const CatalogState& cache = *co_await server_.hosts_.gather_caches();
    co_await insist_on(plan_resumption(group_.overrides(), editions_.state(), cache));
    take_office();
  }

  // It has answered hosts by now, so no cache can take the place of its state.
  Task<> settle_later_overrides() {
    for (;;) {
      co_await sleep(server_.rpc_.env(), kOverridePoll);
      if (!group_.overrides().empty()) std::ignore = co_await propose(command::Resume{group_.overrides()});
    }
  }

  Task<Result<Checkpoint>> checkpoint_in_files(CheckpointPurpose purpose) {
    Checkpoint checkpoint{.state = encode(std::pair(Bytes(), verdicts_))};
    Pieces pieces = pieces_of(editions_.state());
    const uint64_t edition = editions_.edition(), bytes = applied_bytes_;
    checkpoint.files.push_back(CO_TRY(co_await write_file({pieces.front()}, purpose)));
    pieces.erase(pieces.begin());
    if (!descriptions_ || descriptions_edition_ < described_in_) {
      descriptions_ = CO_TRY(co_await write_file(std::move(pieces), purpose));
      descriptions_edition_ = edition;
    }
    checkpoint.files.push_back(descriptions_);
    saved_bytes_ = bytes;
    co_return checkpoint;
  }

  Task<Result<FileHandle>> write_file(Pieces pieces, CheckpointPurpose purpose) {
    Env& env = server_.rpc_.env();
    const FileHandle handle = CO_TRY(server_.files_.create_for(purpose));
    CO_TRY(co_await offload(
        env, Work::background,
        [&disk = env.disk(), file = handle->file, pieces = std::move(pieces)]() mutable -> Status {
          TRY(write_pieces(*file, std::move(pieces)));
          return disk.sync();
        }));
    co_return handle;
  }

  CatalogServer& server_;
  Group& group_;
  Editions editions_;
  Verdicts verdicts_;
  std::map<Ticket, std::vector<Future<Status>>> proposed_;  // Who waits for each.
  std::optional<Controller> controller_;
  std::optional<std::pair<uint32_t, HostId>> dissenter_;  // The one with the most redefinitions.
  FileHandle descriptions_;  // Serves every checkpoint until one of them changes.
  uint64_t descriptions_edition_ = 0, described_in_ = 0;
  // Of entries: all, those before the last checkpoint began, and those before the last that is written.
  uint64_t applied_bytes_ = 0, bytes_at_checkpoint_ = 0, saved_bytes_ = 0;
  std::optional<Scope> resuming_;
  Scope scope_;
};

CatalogServer::CatalogServer(Rpc& rpc, FilePool& files, Hosts hosts)
    : rpc_(rpc), files_(files), hosts_(std::move(hosts)) {
  serve<Heartbeat>();
  serve<Heartbeats>();
  serve<Refresh>();
  serve<Submit>();
  serve<DeliverParcel>();
  serve<GetStatus>();
  rpc_.on<Dissent>([this](HostId from, Dissent dissent) {
    if (leader_) leader_->hear(from, dissent);
  });
  rpc_.on_closed([this](HostId peer) {
    if (leader_) leader_->controller_->lost(peer);
  });
}

template <class Request>
void CatalogServer::serve() {
  rpc_.serve<Request>([this](HostId from, Request request) { return answer(from, std::move(request)); });
}

Checkpoint CatalogServer::first_checkpoint(const CatalogState& state) { return checkpoint_of(state, {}); }

Result<std::unique_ptr<Machine>> CatalogServer::open(Group& group, const Checkpoint& checkpoint) {
  auto [image, verdicts] = TRY(decode<std::pair<Bytes, Verdicts>>(checkpoint.state));
  Editions editions(rpc_.self());
  if (!checkpoint.files.empty()) editions.replace(TRY(state_in(checkpoint.files)));
  TRY(editions.accept({.image = std::move(image)}));
  return std::make_unique<CatalogMachine>(*this, group, std::move(editions), std::move(verdicts));
}

const Editions* CatalogServer::applied() const {
  return machine_ != nullptr ? &machine_->editions_ : nullptr;
}

Task<Result<Heartbeat::Reply>> CatalogServer::answer(HostId from, Heartbeat heartbeat) {
  if (!leader_) co_return not_leading();
  co_return leader_->controller_->hear(from, std::move(heartbeat));
}

Task<Result<Heartbeats::Reply>> CatalogServer::answer(HostId from, Heartbeats request) {
  if (!leader_) co_return not_leading();
  co_return leader_->controller_->hear(from, std::move(request.batch));
}

Task<Status> CatalogServer::confirm() {
  if (!leader_) co_return not_leading();
  CO_TRY(co_await within(rpc_.env(), kLongestRound, leader_->group_.confirm(), not_leading()));
  if (!leader_) co_return not_leading();
  co_return Done{};
}

Task<Result<CatalogUpdate>> CatalogServer::answer(HostId /*from*/, Refresh refresh) {
  CO_TRY(co_await confirm());
  // A follower may have applied more than its leader. After a new entry, no sound copy can be ahead.
  if (refresh.edition > leader_->editions_.edition() && leader_->editions_.imprint()) {
    CO_TRY(co_await within(rpc_.env(), kLongestRound, leader_->propose(command::Observe{}), not_leading()));
    if (!leader_) co_return not_leading();
  }
  co_return leader_->editions_.since(refresh.edition);
}

Task<Result<Submit::Reply>> CatalogServer::answer(HostId /*from*/, Submit submit) {
  const uint64_t edition = submit.edition;
  Verdict verdict = CO_TRY(co_await decide(std::move(submit)));
  co_return Submit::Reply{std::move(verdict), leader_->editions_.briefly_since(edition)};
}

Task<Result<Parcel::Reply>> CatalogServer::answer(HostId /*from*/, DeliverParcel request) {
  // An entry that is proposed from now on confirms the leader too.
  const auto is_new = [&](const Order& order) { return leader_ && !leader_->knows(order.ticket); };
  if (request.parcel.refreshes && std::ranges::none_of(request.parcel.orders, is_new))
    CO_TRY(co_await confirm());
  std::vector<Task<Result<Verdict>>> deciding;
  deciding.reserve(request.parcel.orders.size());
  for (Order& order : request.parcel.orders)
    deciding.push_back(decide({order.ticket, std::move(order.command)}));
  Parcel::Reply reply;
  for (Result<Verdict>& verdict : co_await all(rpc_.env(), std::move(deciding)))
    reply.verdicts.push_back(CO_TRY(std::move(verdict)));
  if (!leader_) co_return lost_lead();
  reply.update = leader_->editions_.since(request.parcel.edition);
  co_return reply;
}

// It still leads on success.
Task<Result<Verdict>> CatalogServer::decide(Submit submit) {
  // Descriptions change no faster than checkpoints can follow.
  const auto far_ahead = [&] {
    return leader_ && leader_->applied_bytes_ - leader_->saved_bytes_ > 2 * kMostBytesToReplay;
  };
  for (const Instant until = rpc_.env().now() + 500ms;
       describes(submit.command) && far_ahead() && rpc_.env().now() < until;)
    co_await sleep(rpc_.env(), 20ms);
  if (!leader_) co_return not_leading();
  const Ticket ticket = submit.ticket;
  if (!leader_->knows(ticket)) {
    if (has_lapsed(submit.expiry, rpc_.clock()))
      co_return Error{Errc::unavailable, "the request took too long to reach the catalogue"};
    if (Status vetted = leader_->controller_->vet(submit.command); !vetted) co_return Verdict(vetted.error());
  }
  if (!leader_->verdicts_.contains(ticket)) {
    CO_TRY(co_await leader_->propose_once(std::move(submit)));
    if (!leader_) co_return lost_lead();
  }
  const auto verdict = leader_->verdicts_.find(ticket);
  if (verdict != leader_->verdicts_.end()) co_return verdict->second;
  co_return Verdict(Error{Errc::outcome_unknown, "the request took too long to reach the catalogue"});
}

Task<Result<ClusterStatus>> CatalogServer::answer(HostId /*from*/, GetStatus /*get*/) {
  if (!leader_) co_return not_leading();
  co_return leader_->controller_->status();
}

}  // namespace varde::catalog

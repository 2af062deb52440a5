#include "sim/revival.h"

#include <simdjson.h>

#include <boost/algorithm/string/replace.hpp>

#include "api/collection/dataset.h"
#include "api/read/binary.h"
#include "check/draw.h"
#include "check/timeline.h"
#include "coordinator/backup/manifest.h"
#include "shard/protocol/archive.h"
#include "shard/protocol/overlay.h"

namespace varde::sim {
namespace {

using namespace check;
using Marks = std::map<std::string, uint64_t>;  // By id.

constexpr std::string_view kName = "side-revived", kOtherName = "side-contested";
constexpr const char* kShelf = "/cluster/deleted-collections";

std::string path_of(std::string_view name) { return fmt::format("/collections/{}", name); }

HttpRequest creation(std::string_view name) {
  return post("/collections", fmt::format(R"({{"id":"{}"}})", name));
}

// What an archive would have: a base, and a link that ends some of its features.
struct Saved {
  Manifest manifest;
  std::vector<Bytes> base;
  Bytes link;
  Marks marks;
};

class Revival final : public SideShow {
 public:
  Revival(Cluster& cluster, WorkloadOptions options)
      : SideShow(cluster, options), cluster_(cluster), random_(~options.seed) {}

 private:
  struct Content {
    Marks marks;
    Duration from{}, until = Duration::max();  // It was the collection's only between these.
  };
  struct Sight {
    Call call;
    Marks marks;
  };

  Task<> open() override {
    co_await insist(keyed(creation(kName)), {201});
    keep_busy(keeper_, 3, [this](User& /*keeper*/) { return round(); });
    for (const bool uses_token : {false, true, true})
      keep_busy(add_user(uses_token), 0.3, [this](User& user) { return look(user); });
  }

  Task<> look(User& user) override {
    const HttpRequest search = get(path_of(kName) + "/items?limit=10000");
    Reply page = co_await user.ask(search, {200, 404});
    page.call.sent = page.last_sent;
    if (page.status == 200 && page.document.next.empty()) note(page);
  }

  void note(const Reply& page) {
    Sight& sight = sights_.emplace_back(page.call);
    for (const auto& [id, item] : page.document.features) sight.marks[id] = item.fields[0];
  }

  [[nodiscard]] std::vector<check::Violation> find_violations() const override {
    for (const Sight& sight : sights_) {
      const auto explains = [&](const Content& content) {
        return content.marks == sight.marks && content.from <= sight.call.answered &&
               (sight.call.token || sight.call.sent <= content.until);
      };
      if (std::ranges::any_of(contents_, explains)) continue;
      return {
          {"revived", fmt::format("a search at {:.6f} s found {} features, which were not the collection's",
                                  sight.call.sent / 1.0s, sight.marks.size())}};
    }
    return {};
  }

  HttpRequest keyed(HttpRequest request) { return with_retry_key(std::move(request), random_.next()); }

  Task<Result<HttpResponse>> send(HttpRequest request, Duration timeout) {
    return cluster_.send(random_.below(cluster_.nodes()), std::move(request), timeout);
  }

  // A try that it has given up races the next.
  Task<HttpResponse> insist(HttpRequest request, std::set<int> expected) {
    for (;; co_await cluster_.sleep(random_.between(0ms, 100ms))) {
      Result<HttpResponse> reply =
          co_await send(request, random_.chance(0.3) ? random_.between(1ms, 1s) : 11s);
      if (!reply || std::set{202, 429, 503, 504}.contains(reply->status)) continue;
      if (!expected.contains(reply->status)) {
        keeper_.complain("revived", fmt::format("{} {} got {} {:.300?}", request.method, request.target,
                                                reply->status, reply->body));
        stop();
      }
      co_return *std::move(reply);
    }
  }

  // The newest in that state, or zero.
  Task<uint64_t> number_of(std::string_view name, std::string_view state) {
    const HttpResponse list = co_await insist(get(kShelf), {200});
    simdjson::dom::parser parser;
    uint64_t number = 0;
    for (const simdjson::dom::element one : parser.parse(list.body)["collections"]) {
      if (std::string_view(one["id"]) == name && std::string_view(one["state"]) == state)
        number = one["number"];
    }
    co_return number;
  }

  Task<uint64_t> remove(std::string_view name) {
    co_await insist(keyed({"DELETE", path_of(name)}), {204});
    co_return co_await number_of(name, "deleted");
  }

  Task<HttpResponse> purge(uint64_t number) {
    return insist(keyed({"DELETE", fmt::format("{}/{}", kShelf, number)}), {204, 409});
  }

  HttpRequest undeletion(uint64_t number, std::string_view name) {
    return keyed(post(fmt::format("{}/{}/undelete", kShelf, number), fmt::format(R"({{"as":"{}"}})", name)));
  }

  void change_to(Marks marks, Duration from) {
    contents_.back().until = cluster_.now();
    contents_.push_back({std::move(marks), from});
  }

  Task<> round() {
    co_await add_marks();
    if (random_.chance(0.3)) co_await add_and_revert_a_batch();
    const std::optional<Saved> saved = random_.chance(0.4) ? co_await save() : std::nullopt;
    uint64_t number = co_await remove(kName);
    if (saved) {
      change_to(saved->marks, cluster_.now());
      if (random_.chance(0.5)) co_await purge(number);
      co_await restore(*saved);
    } else {
      if (random_.chance(0.25)) number = co_await contest(number);
      co_await undelete(number);
    }
    co_await insist(get(path_of(kName)), {200});
    co_await look(keeper_);
  }

  Task<> add_marks(std::string batch = {}) {
    std::vector<Item> items(contents_.size() == 1 ? 30 : 6);
    for (Item& item : items)
      item = {Shape{.bounds = draw_area(random_, whole_map(recorder_.options), 1)}, {++last_mark_}};
    HttpRequest request = post("/transactions", transaction_body({}, {}, items));
    boost::replace_all(request.body, collection_name(kMarks), kName);
    if (!batch.empty()) request.headers.emplace_back("varde-batch", std::move(batch));
    const Reply reply = co_await settle(keeper_, request, {200});
    Marks marks = contents_.back().marks;
    for (size_t i = 0; i < reply.document.ids.size(); ++i) marks[reply.document.ids[i]] = items[i].fields[0];
    change_to(std::move(marks), reply.call.sent);
  }

  // Of two reverts that are open side by side, one is discarded.
  Task<> add_and_revert_a_batch() {
    const Reply before = co_await keeper_.ask(get(path_of(kName) + "/items?limit=10000"), {200});
    if (!before.document.snapshot) co_return;
    const Marks earlier = contents_.back().marks;
    const std::string batch = fmt::format("{:x}", random_.next());
    for (uint64_t left = 2 + random_.below(3); left > 0; --left) co_await add_marks(batch);
    const HttpRequest revert =
        post(fmt::format("/commits/{}/revert?batch={}", describe(*before.document.snapshot), batch));
    std::vector<std::string> open;
    for (uint64_t left = 1 + random_.below(2); left > 0; --left) {
      const HttpRequest request = keyed(revert);
      std::ignore = co_await send(request, random_.between(1ms, 200ms));
      const Reply opened = co_await settle(keeper_, request, {201});
      if (opened.status == 201) open.push_back("/workspaces/" + opened.document.id);
    }
    if (open.empty()) co_return;
    const Reply landed = co_await settle(keeper_, post(open.front() + "/commit"), {200});
    change_to(earlier, landed.call.sent);
    if (open.size() > 1) co_await insist(keyed({"DELETE", open.back()}), {204});
    co_await look(keeper_);
  }

  Task<> undelete(uint64_t number) {
    while (random_.chance(0.5)) {
      std::ignore = co_await send(undeletion(number, kName), random_.between(1ms, 300ms));
      if (const uint64_t copy = co_await number_of(kName, "arriving")) co_await purge(copy);
    }
    co_await insist(undeletion(number, kName), {201});
  }

  // An undeletion races a new collection for a name. Gives the number that the features are kept under then.
  Task<uint64_t> contest(uint64_t number) {
    const HttpRequest request = undeletion(number, kOtherName);
    std::ignore = co_await send(request, random_.between(1ms, 200ms));
    const bool has_lost = (co_await insist(keyed(creation(kOtherName)), {201, 409})).status == 201;
    const std::set verdict{has_lost ? 409 : 201};
    co_await insist(request, verdict);
    const uint64_t other = co_await remove(kOtherName);
    co_await cluster_.sleep(1s);
    co_await insist(request, verdict);
    co_await insist(get(path_of(kOtherName)), {404});
    co_return has_lost ? number : other;
  }

  Task<std::optional<Saved>> save() {
    HttpRequest search = get(path_of(kName) + "/items?limit=10000");
    search.headers.emplace_back("accept", binary::kMediaType);
    const Result<HttpResponse> reply = co_await send(search, 11s);
    if (!reply || reply->status != 200) co_return std::nullopt;
    const binary::Page page = *binary::read_page(reply->body);
    if (!page.header.next.empty()) co_return std::nullopt;

    // So long ago that clean-up would drop what has ended.
    const Timestamp at = page.header.snapshot - 1h;
    Saved saved{
        {.at = at,
         .collections = {{.id = 1, .name = std::string(kName), .description = api::Description{}.encoded()}},
         .format = kFormat}};
    const Bytes rows = *page.plain_rows();
    std::array<std::vector<LayerVersion>, 3> base;
    JoinedPages link;
    for_each_row(rows, [&](Feature feature, Timestamp /*version*/) {
      base[random_.below(base.size())].push_back({live_layer(1), at - 2s, kForever, feature.bytes()});
      if (const std::string id = format_id(feature.id()); random_.chance(0.8)) {
        saved.marks[id] = contents_.back().marks[id];
      } else {
        const Bytes note = make_note(feature.id(), feature.box(), {});
        link.add(encode(std::vector<LayerVersion>{{live_layer(1), kNever, at - 1s, note}}));
      }
    });
    for (const std::vector<LayerVersion>& part : base) saved.base.push_back(binary::write(encode(part)));
    saved.link = binary::write(link.page());
    co_return saved;
  }

  Task<> restore(const Saved& saved) {
    bool has_arrived = false;
    const auto run_after = [&](Duration delay) -> Task<> {
      co_await cluster_.sleep(delay);
      if (co_await run(saved)) has_arrived = true;
    };
    while (!has_arrived && recorder_.history.complaints.empty()) {
      Scope runs;
      runs.spawn(run_after(0s));
      if (random_.chance(0.4)) runs.spawn(run_after(random_.between(0s, 2s)));
      while (runs.size() > 0) co_await cluster_.sleep(10ms);
    }
  }

  // As `varde restore --collection`. False if it is refused.
  Task<bool> run(const Saved& saved) {
    const auto step = [](const char* method, uint64_t id, const char* name, Bytes body) {
      return HttpRequest{method, fmt::format("/cluster/restores/{:016x}/{}", id, name), {}, std::move(body)};
    };
    const HttpResponse begun = co_await insist(
        step("PUT", random_.next() | 1, "arrival", binary::write(saved.manifest)), {200, 409});
    if (begun.status != 200) co_return false;
    const auto number = *binary::read<uint64_t>(begun.body);
    std::vector<Bytes> pages = saved.base;
    pages.push_back(saved.link);
    for (const Bytes& page : pages) {
      if ((co_await insist(step("POST", number, "pages", page), {204, 409})).status != 204) co_return false;
    }
    // Tries that were held up come before the finish, or with it.
    for (const Bytes& page : saved.base) {
      if (random_.chance(0.3)) co_await cluster_.sleep(random_.between(0s, 3s));
      std::ignore = co_await send(step("POST", number, "pages", page), 1ms);
    }
    const Bytes features = binary::write(uint64_t{saved.marks.size()});
    co_return (co_await insist(step("POST", number, "arrival", features), {204, 409})).status == 204;
  }

  Cluster& cluster_;
  Random random_;
  User& keeper_ = add_user();
  uint64_t last_mark_ = 0;
  std::vector<Content> contents_{1};
  std::vector<Sight> sights_;
};

}  // namespace

std::unique_ptr<SideShow> make_revival(Cluster& cluster, WorkloadOptions options) {
  return std::make_unique<Revival>(cluster, options);
}

}  // namespace varde::sim

#include "check/syncer.h"

#include <bit>
#include <boost/algorithm/hex.hpp>

#include "base/hash.h"
#include "check/draw.h"
#include "check/timeline.h"

namespace varde::check {
namespace {

std::string in_hex(std::span<const uint32_t> words) {
  return boost::algorithm::hex_lower(
      std::string(reinterpret_cast<const char*>(words.data()), words.size_bytes()));
}

}  // namespace

// By the words of docs/reference/sync-protocol.md.
void Syncer::check(const Document& sync, const Document& found) {
  const size_t width = sync.unchanged->cells.size() / 24;
  std::array<uint32_t, 4> sum{};
  std::vector<uint32_t> cells(3 * width);
  std::map<std::string, std::pair<Item, Timestamp>> wanted, sent;
  for (size_t i = 0; i < found.features.size(); ++i) {
    const auto& [id, item] = found.features[i];
    if (found.versions.at(i) > since_) {
      wanted[id] = {item, found.versions[i]};
      continue;
    }
    const auto mark = std::bit_cast<std::array<uint32_t, 4>>(
        hash128(fmt::format("{}\"{:016x}\"", id, raw(found.versions[i]))));
    for (size_t word = 0; word < mark.size(); ++word) sum[word] ^= mark[word];
    for (size_t row = 0; row < 3 && width > 0; ++row) cells[row * width + mark[row + 1] % width] ^= mark[0];
  }
  for (size_t i = 0; i < sync.features.size(); ++i)
    sent[sync.features[i].first] = {sync.features[i].second, sync.versions.at(i)};

  const auto complain = [&](std::string_view what) {
    user_.complain("snapshot", fmt::format("a sync of {} at {} had {}", describe(query_),
                                           describe(*sync.snapshot), what));
  };
  if (sent != wanted || sent.size() != sync.features.size()) complain("the wrong news");
  if (sync.unchanged->sum != in_hex(sum) || sync.unchanged->cells != in_hex(cells))
    complain("a wrong sketch");
  if (width == 0 && held_ > found.features.size() - wanted.size()) complain("no cells");
}

Task<bool> Syncer::sync(size_t surplus) {
  const std::string have = resume_.empty() ? "" : fmt::format("{}:{}", held_ + surplus, resume_);
  Reply reply = co_await user_.ask(get(sync_target(query_, have)), {200});
  const Document& sync = reply.document;
  if (reply.status == 0 || !sync.unchanged || !sync.snapshot) co_return false;

  Document found;
  for (std::string next = items_target(query_, 10'000) + "&etags=true&snapshot=" + describe(*sync.snapshot);
       !next.empty();) {
    const Reply page = co_await user_.ask(get(next), {200, 410});
    if (page.status != 200) co_return false;
    std::ranges::copy(page.document.features, std::back_inserter(found.features));
    std::ranges::copy(page.document.versions, std::back_inserter(found.versions));
    next = page.document.next;
  }
  check(sync, found);

  // The checker holds the sync to all that a search promises.
  reply.call.sent = reply.last_sent;
  user_.recorder().history.reads.push_back({.call = reply.call,
                                            .query = query_,
                                            .snapshot = sync.snapshot,
                                            .answer = {found.features.begin(), found.features.end()}});
  resume_ = sync.resume;
  since_ = *sync.snapshot;
  held_ = found.features.size();
  co_return true;
}

Task<> sync_a_district(User& user) {
  constexpr uint64_t kDistricts = 4;
  Random& random = user.random();
  const WorkloadOptions& options = user.recorder().options;
  Random of_the_district(options.seed + random.below(kDistricts));
  Syncer syncer(user, {.layer = kLayers[of_the_district.below(kLayers.size())],
                       .area = draw_area(of_the_district, whole_map(options), INT32_MAX),
                       .filtered = static_cast<Parts>(of_the_district.chance(0.3) ? 1 : 0)});
  for (int round = 0; round < 10 && !user.recorder().stopping; ++round) {
    co_await syncer.sync(random.chance(0.2) ? random.below(1000) : 0);
    co_await user.think(random.chance(0.1) ? 30 : 3);
  }
}

}  // namespace varde::check

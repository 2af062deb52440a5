#include "check/history.h"

#include <algorithm>

#include "base/codec.h"
#include "base/hash.h"

namespace varde::check {
namespace {

constexpr std::string_view kMagic = "varde history 6\n";

template <class T>
void append(std::vector<T>& to, std::vector<T>& from) {
  std::ranges::move(from, std::back_inserter(to));
}

}  // namespace

void History::merge(History other) {
  append(reads, other.reads);
  append(transactions, other.transactions);
  append(pins, other.pins);
  append(feed_starts, other.feed_starts);
  append(edits, other.edits);
  append(restores, other.restores);
  append(biographies, other.biographies);
  append(undos, other.undos);
  append(ambiguities, other.ambiguities);
  append(complaints, other.complaints);
  requests += other.requests;
  failed_requests += other.failed_requests;
  settled = settled && other.settled;
}

std::string History::summary() const {
  const auto count = [&](Transaction::Outcome outcome) {
    return std::ranges::count(transactions, outcome, &Transaction::outcome);
  };
  return fmt::format(
      "{} requests ({} unanswered or unavailable), {} reads, {} commits, {} conflicts, {} of {} workspaces "
      "landed",
      requests, failed_requests, reads.size(), count(Transaction::Outcome::committed),
      count(Transaction::Outcome::conflict),
      std::ranges::count_if(edits, [](const Edit& edit) { return edit.commit.has_value(); }), edits.size());
}

Bytes to_bytes(const History& history) {
  const Bytes body = encode(history);
  return Bytes(kMagic) + encode(std::pair(crc32c(body), BytesView(body)));
}

std::optional<History> history_from(BytesView bytes) {
  if (!bytes.starts_with(kMagic)) return std::nullopt;
  const auto sealed = decode<std::pair<uint32_t, BytesView>>(bytes.substr(kMagic.size()));
  if (!sealed || crc32c(sealed->second) != sealed->first) return std::nullopt;
  return decode_trusted<History>(sealed->second);
}

}  // namespace varde::check

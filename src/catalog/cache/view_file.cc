#include "catalog/cache/view_file.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/hash.h"
#include "base/numbers.h"
#include "catalog/state/piece_file.h"

namespace varde::catalog {
namespace {

// It has two pieces: the image's first, and the name of the file with the others.
constexpr const char* kName = "catalog.view";
constexpr const char* kDraftName = "catalog.draft";
constexpr std::string_view kDescriptionsSuffix = ".descriptions";
constexpr std::string_view kMarkSuffix = ".edition";  // Of an empty file, whose name is an edition.
constexpr Duration kLeastRest = 500ms, kFirstRetry = 20ms;
// Descriptions cost the disk alone, and the rest the loop too.
constexpr Duration kRestPerByte = 20us, kRestPerDescriptionByte = 200ns;

constexpr size_t kLeastLag = 16 << 20;

std::vector<SharedBytes::Identity> identities_of(std::span<const SharedBytes> pieces) {
  std::vector<SharedBytes::Identity> identities;
  for (const SharedBytes& piece : pieces) identities.push_back(piece.identity());
  return identities;
}

bool is_same(const SharedBytes::Identity& a, const SharedBytes::Identity& b) {
  return !a.owner_before(b) && !b.owner_before(a);
}

Status write_descriptions(Disk& disk, const std::string& name, Pieces descriptions) {
  TRY(write_pieces(*TRY(disk.create(name)), std::move(descriptions)));
  return disk.sync();
}

std::optional<uint64_t> edition_marked_by(std::string_view name) {
  if (!name.ends_with(kMarkSuffix)) return std::nullopt;
  return parse_number<uint64_t>(name.substr(0, name.size() - kMarkSuffix.size()));
}

Status write_view(Disk& disk, uint64_t edition, const SharedBytes& outline, const std::string& descriptions) {
  TRY(write_pieces(*TRY(disk.create(kDraftName)), Pieces{outline, descriptions}));
  TRY(disk.rename(kDraftName, kName));
  TRY(disk.sync());
  for (const std::string& name : TRY(disk.list())) {
    if (name.ends_with(kDescriptionsSuffix) && name != descriptions) TRY(disk.remove(name));
    if (const auto marked = edition_marked_by(name); marked && *marked <= edition) TRY(disk.remove(name));
  }
  return Done{};
}

// Format 1 had an image and its checksum.
Result<CatalogState> read_whole(const File& file) {
  Bytes bytes(file.size(), 0);
  if (bytes.size() < sizeof(uint32_t)) return Error{Errc::invalid};
  TRY(file.read(0, bytes.data(), bytes.size()));
  const BytesView image = BytesView(bytes).substr(0, bytes.size() - sizeof(uint32_t));
  if (crc32c(image) != load_fixed<uint32_t>(&bytes[image.size()])) return Error{Errc::invalid};
  return state_of(image);
}

}  // namespace

Result<std::optional<CatalogState>> ViewFile::load() {
  for (const std::string& name : TRY(env_.disk().list()))
    marked_ = std::max(marked_, edition_marked_by(name).value_or(0));
  Result<CatalogState> state = read();
  if (state) return std::optional(*std::move(state));
  if (state.is(Errc::not_found) || state.is(Errc::invalid)) return std::optional<CatalogState>();
  return fail(Errc::io, "cannot read {}: {}", kName, state.error().detail);
}

Result<CatalogState> ViewFile::read() {
  const std::shared_ptr<File> file = TRY(env_.disk().open(kName));
  Pieces pieces;
  const Status in_pieces = read_pieces(*file, pieces);
  if (in_pieces.is(Errc::invalid)) return read_whole(*file);
  TRY(in_pieces);
  if (pieces.size() != 2) return Error{Errc::invalid};
  const std::string name(pieces.back().view());
  pieces.pop_back();
  TRY(read_pieces(*TRY(env_.disk().open(name)), pieces));
  saved_ = {name, identities_of(std::span(pieces).subspan(1))};
  return state_of(pieces);
}

void ViewFile::save_within(Duration delay) {
  const Instant due = env_.now() + delay;
  if (due_ && *due_ <= due) return;
  due_ = due;
  wanted_.notify();
}

Task<bool> ViewFile::await_revocations(Instant deadline) {
  const uint64_t edition = state_.view.edition;
  while (durable_edition_ < edition &&
         (durable_edition_ == 0 || durable_barred_ != state_.view.barred || would_revive_a_token())) {
    save_within(0s);
    if (!co_await written_.wait_until(deadline)) co_return false;
  }
  co_return true;
}

Task<> ViewFile::mark_edition(Instant deadline) {
  const uint64_t edition = state_.view.edition;
  const auto is_durable = [&] { return std::max(durable_edition_, marked_) >= edition; };
  if (!is_durable() && std::exchange(marking_, edition) != edition) {
    save_within(0s);
    scope_.spawn(write_mark(edition));
  }
  while (!is_durable()) {
    if (!co_await written_.wait_until(deadline)) co_return;
  }
}

// It tries until it succeeds, or a save or a later mark stands in for it.
Task<> ViewFile::write_mark(uint64_t edition) {
  const auto write = [&disk = env_.disk(), edition]() -> Status {
    TRY(disk.create(fmt::format("{}{}", edition, kMarkSuffix)));
    return disk.sync();
  };
  for (Duration pause = kFirstRetry; marking_ == edition && durable_edition_ < edition;
       pause = std::min(2 * pause, kLeastRest)) {
    const Status written = co_await offload(env_, Work::read, write);
    if (written) {
      marked_ = std::max(marked_, edition);
      co_return written_.notify();
    }
    if (pause == kFirstRetry)
      spdlog::warn("cannot record that the catalogue has changed: {}", written.error().detail);
    co_await sleep(env_, pause);
  }
}

// A restart holds the saved descriptions beside their successors.
bool ViewFile::lags_far() const {
  const std::set<SharedBytes::Identity, std::owner_less<>> saved(saved_.descriptions.begin(),
                                                                 saved_.descriptions.end());
  size_t all = 0, changed = 0;
  for (const auto& [name, collection] : state_.view.collections) {
    all += collection.description.size();
    if (!saved.contains(collection.description.identity())) changed += collection.description.size();
  }
  return changed > std::max(kLeastLag, all / 8);
}

// A restart would look for nodes where they no longer are.
bool ViewFile::would_strand() const {
  return barred_ != state_.view.barred || std::ranges::any_of(addresses_, [&](const auto& saved) {
           const auto node = state_.nodes.find(saved.first);
           return node == state_.nodes.end() || node->second.peer_address != saved.second;
         });
}

bool ViewFile::would_revive_a_token() const { return state_.view.rights_edition > durable_edition_; }

Task<> ViewFile::keep() {
  for (;;) {
    while (!due_ || env_.now() < *due_) co_await wanted_.wait_until(due_.value_or(env_.now() + 1h));
    due_.reset();
    Duration rest = kLeastRest;
    const uint64_t edition = state_.view.edition;
    if (co_await save(rest)) {
      durable_edition_ = edition;
      durable_barred_ = barred_;
      written_.notify();
    } else {
      save_within(10s);
    }
    for (const Instant rested = env_.now() + rest; env_.now() < rested;) {
      co_await sleep(env_, std::min(kLeastRest, rested - env_.now()));
      if (due_ && (lags_far() || would_strand() || would_revive_a_token())) break;
    }
  }
}

Task<Status> ViewFile::save(Duration& rest) {
  Disk& disk = env_.disk();
  const uint64_t edition = state_.view.edition;
  barred_ = state_.view.barred;
  addresses_.clear();
  for (const auto& [id, node] : state_.nodes) {
    if (!node.peer_address.empty()) addresses_[id] = node.peer_address;
  }
  Pieces descriptions = pieces_of(state_);
  const SharedBytes outline = descriptions.front();
  descriptions.erase(descriptions.begin());
  rest += std::ssize(outline.view()) * kRestPerByte;
  Saved next{fmt::format("catalog.{}{}", edition, kDescriptionsSuffix), identities_of(descriptions)};
  if (saved_.name.empty() || !std::ranges::equal(next.descriptions, saved_.descriptions, is_same)) {
    for (const SharedBytes& each : descriptions) rest += std::ssize(each.view()) * kRestPerDescriptionByte;
    // The view on the disk names an earlier edition's, which stays until that view has been replaced.
    CO_TRY(co_await offload(env_, Work::background,
                            [&disk, name = next.name, all = std::move(descriptions)]() mutable {
                              return write_descriptions(disk, name, std::move(all));
                            }));
    saved_ = std::move(next);
  }
  co_return co_await offload(env_, Work::background, [&disk, edition, outline, name = saved_.name] {
    return write_view(disk, edition, outline, name);
  });
}

}  // namespace varde::catalog

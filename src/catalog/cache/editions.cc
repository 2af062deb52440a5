#include "catalog/cache/editions.h"

#include "base/codec.h"
#include "catalog/old/mending.h"
#include "catalog/state/conversions.h"

namespace varde::catalog {
namespace {

constexpr size_t kSmallUpdateBytes = 2048;
// Every caller that waits is sent the commands that its host lacks, so more than this goes once instead.
constexpr size_t kMostUnaskedBytes = 128 << 10;
constexpr size_t kLeastJournalBytes = 256 << 10, kJournalBytesPerItem = 40, kJournalBytesPerCollection = 4096;

// A new description is the state's, until the command that replaces it.
size_t shared_bytes_of(const Command& command) {
  if (const auto* create = std::get_if<command::CreateCollection>(&command))
    return create->collection.description.size();
  const auto* describe = std::get_if<command::DescribeCollection>(&command);
  return describe ? describe->description.size() : 0;
}

void note(Editions::News& news, const Command& command) {
  news.any = true;
  if (const auto* observe = std::get_if<command::Observe>(&command)) {
    news.nodes.insert(news.nodes.end(), observe->nodes.begin(), observe->nodes.end());
    news.shards.insert(news.shards.end(), observe->shards.begin(), observe->shards.end());
  }
  if (const auto* tick = std::get_if<command::Tick>(&command)) news.more_than_time |= tick->era.has_value();
  news.more_than_time |= !std::holds_alternative<command::AddPin>(command) &&
                         !std::holds_alternative<command::ReleasePins>(command) &&
                         !std::holds_alternative<command::Remember>(command) &&
                         !std::holds_alternative<command::RememberUnlessRevised>(command) &&
                         !std::holds_alternative<command::DropStoredRequests>(command) &&
                         !std::holds_alternative<command::Tick>(command);
}

}  // namespace

Editions::Entry::Entry(const Command& command, uint64_t digest) : digest_before(digest) {
  if (shared_bytes_of(command) > 0) {
    whole = std::make_shared<const Command>(command);
  } else {
    encoded = encode(command);
  }
}

size_t Editions::Entry::size() const { return whole ? encoded_size(*whole) : encoded.size(); }

size_t Editions::Entry::memory() const {
  return sizeof(Entry) + (whole ? sizeof(Command) + size() - shared_bytes_of(*whole) : size());
}

Result<uint64_t> Editions::execute(const Command& command) {
  const uint64_t digest = state_.digest;
  const uint64_t made = TRY(catalog::execute(state_, command));
  if (std::holds_alternative<command::Resume>(command)) {
    forget_commands();
    return made;
  }
  journal_bytes_ += journal_.emplace_back(command, digest).memory();
  const size_t room = kLeastJournalBytes + kJournalBytesPerItem * count_items(state_) +
                      kJournalBytesPerCollection * state_.view.collections.size();
  while (journal_.size() > 1 && journal_bytes_ > room) {
    journal_bytes_ -= journal_.front().memory();
    journal_.pop_front();
  }
  return made;
}

Error Editions::go_astray(std::string_view why) {
  if (soundness_) soundness_ = fail(Errc::unavailable, "its copy of the catalogue {}", why);
  return soundness_.error();
}

std::optional<Imprint> Editions::imprint_at(uint64_t edition) const {
  const uint64_t digest =
      edition == this->edition() ? state_.digest : journal_[edition - oldest_edition()].digest_before;
  return digest == 0 ? std::nullopt : std::optional(Imprint{edition, digest});
}

std::optional<bool> Editions::agrees_with(Imprint other) const {
  if (other.edition < oldest_edition() || other.edition > edition()) return std::nullopt;
  return imprint_at(other.edition).value_or(Imprint{}).digest == other.digest;
}

Result<Editions::News> Editions::accept(const CatalogUpdate& update) {
  TRY(soundness_);
  Result<News> news = follow(update);
  if (!news) go_astray(fmt::format("cannot follow the others beyond edition {}", edition()));
  if (news && update.imprint && agrees_with(*update.imprint) == false)
    return go_astray(fmt::format("differs from another at edition {}", update.imprint->edition));
  return news;
}

Result<Editions::News> Editions::follow(const CatalogUpdate& update) {
  News news;
  if (!update.image.empty())
    return TRY(edition_of(update.image)) <= edition() ? news : install(TRY(state_of(update.image)));
  if (update.from > edition()) return news;
  for (size_t i = edition() - update.from; i < update.commands.size(); ++i) {
    const Command command = TRY(decode<Command>(update.commands[i]));
    TRY(execute(command));
    note(news, command);
  }
  if (news.more_than_time) follow_recipes(edition(), recipes_in(state_.view));
  return news;
}

Result<Editions::News> Editions::install(CatalogState state) {
  TRY(soundness_);
  if (state.view.edition <= edition()) return News{};
  if (!confused_collections(state_, state).empty()) return go_astray("has taken some collections for others");
  return replace(std::move(state));
}

Editions::News Editions::replace(CatalogState state) {
  const bool was_sound = static_cast<bool>(std::exchange(soundness_, Done{}));
  follow_recipes(state.view.edition, recipes_in(state.view));
  News news{.shards = state.shards.shards(), .any = true, .more_than_time = true};
  for (const auto& [id, node] : state.nodes) {
    const auto known = state_.nodes.find(id);
    if (!was_sound || known == state_.nodes.end() || known->second.peer_address != node.peer_address)
      news.nodes.push_back(node);
  }
  state_ = std::move(state);
  forget_commands();
  return news;
}

void Editions::forget_commands() {
  journal_.clear();
  journal_bytes_ = 0;
}

CatalogUpdate Editions::since(uint64_t edition) const {
  if (edition >= this->edition()) return commands_since(edition, 0);
  if (commands_fit(edition, kMostUnaskedBytes)) return commands_since(edition, SIZE_MAX);
  if (edition < oldest_edition() && !is_large(state_)) return {.image = image_of(state_)};
  return {.backlog = Backlog{holder_, this->edition()}};
}

CatalogUpdate Editions::briefly_since(uint64_t edition) const {
  if (edition >= this->edition() || is_small_since(edition)) return since(edition);
  return {.backlog = Backlog{holder_, this->edition()}};
}

CatalogUpdate Editions::commands_since(uint64_t edition, size_t bytes) const {
  CatalogUpdate update{.from = edition};
  for (size_t i = edition - oldest_edition(), taken = 0; i < journal_.size() && taken < bytes; ++i) {
    const Entry& entry = journal_[i];
    taken += update.commands.emplace_back(entry.whole ? encode(*entry.whole) : entry.encoded).size();
  }
  update.imprint = imprint_at(std::min(edition + update.commands.size(), this->edition()));
  return update;
}

bool Editions::is_small_since(uint64_t edition) const { return commands_fit(edition, kSmallUpdateBytes); }

bool Editions::commands_fit(uint64_t edition, size_t bytes) const {
  if (edition < oldest_edition()) return false;
  size_t taken = 0;
  for (size_t i = edition - oldest_edition(); i < journal_.size() && taken <= bytes; ++i)
    taken += journal_[i].size();
  return taken <= bytes;
}

}  // namespace varde::catalog

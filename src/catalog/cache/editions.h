#pragma once

#include <deque>

#include "catalog/state/image.h"

namespace varde::catalog {

// Where to fetch what was too large to send unasked.
struct Backlog {
  HostId holder = kNoHost;
  uint64_t edition = 0;  // That it has.
};

// What takes a copy of the catalogue to a later edition: the commands in between, or else a whole image.
struct CatalogUpdate {
  uint64_t from = 0;  // The edition that the first command applies to.
  std::vector<Bytes> commands;
  Bytes image;
  std::optional<Backlog> backlog;  // In place of both.
  static constexpr std::tuple kAdded{Added{2, &CatalogUpdate::backlog}};

  [[nodiscard]] bool empty() const { return commands.empty() && image.empty() && !backlog; }
};

// A copy of the catalogue that remembers its latest commands, so that it can bring other copies up to date.
// It remembers more of them the larger the catalogue is, and so the dearer an image.
class Editions {
 public:
  // What an update brought.
  struct News {
    std::vector<NodeInfo> nodes;
    std::vector<ShardInfo> shards;
    bool any = false;
    bool more_than_time = false;  // Something other than ticks and pins.
  };

  explicit Editions(HostId holder = kNoHost) : holder_(holder) {}

  [[nodiscard]] const CatalogState& state() const { return state_; }
  [[nodiscard]] uint64_t edition() const { return state_.view.edition; }
  // Commands lead here from this one on.
  [[nodiscard]] uint64_t oldest_edition() const { return edition() - journal_.size(); }

  Result<uint64_t> execute(const Command& command);
  // These skip what is not newer than this copy. Errc::invalid for a malformed update or an unknown format.
  Result<News> accept(const CatalogUpdate& update);
  News install(CatalogState state);

  // Never large, and never dear to make.
  [[nodiscard]] CatalogUpdate since(uint64_t edition) const;
  // For a host that may have thousands of calls under way. Unless it lacks little, it fetches that once.
  [[nodiscard]] CatalogUpdate briefly_since(uint64_t edition) const;
  // The next commands, until they take `bytes`. Requires an edition from oldest_edition() on.
  [[nodiscard]] CatalogUpdate commands_since(uint64_t edition, size_t bytes) const;
  [[nodiscard]] bool is_small_since(uint64_t edition) const;

 private:
  // A command is kept encoded, which is far smaller, unless it shares a description with the state.
  struct Entry {
    explicit Entry(const Command& command);
    [[nodiscard]] size_t size() const;  // When encoded.
    [[nodiscard]] size_t memory() const;

    Bytes encoded;
    std::shared_ptr<const Command> whole;
  };

  void forget_commands();
  [[nodiscard]] bool commands_fit(uint64_t edition, size_t bytes) const;

  HostId holder_;
  CatalogState state_;
  std::deque<Entry> journal_;
  size_t journal_bytes_ = 0;
};

}  // namespace varde::catalog

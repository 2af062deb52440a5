#pragma once

#include <deque>

#include "catalog/state/image.h"

namespace varde::catalog {

// Where to fetch what was too large to send unasked.
struct Backlog {
  HostId holder = kNoHost;
  uint64_t edition = 0;  // That it has.
};

// Copies with the same edition have the same contents if they have the same CatalogState::digest.
struct Imprint {
  uint64_t edition = 0, digest = 0;
};

// What takes a copy of the catalogue to a later edition: the commands in between, or else a whole image.
struct CatalogUpdate {
  uint64_t from = 0;  // The edition that the first command applies to.
  std::vector<Bytes> commands;
  Bytes image;
  std::optional<Backlog> backlog;  // In place of both.
  std::optional<Imprint> imprint;  // The sender's after these commands, or its latest if there are none.
  static constexpr std::tuple kAdded{Added{2, &CatalogUpdate::backlog},
                                     Added{kDigestFormat, &CatalogUpdate::imprint}};

  [[nodiscard]] bool empty() const { return commands.empty() && image.empty() && !backlog; }
};

// A copy of the catalogue that remembers its latest commands, so that it can bring other copies up to date.
// It remembers more of them the larger the catalogue is, and so the dearer an image.
//
// A copy that fails to follow another, or turns out to differ from it, is astray. It then takes no update
// until it is replaced, and its owner must neither answer from it nor pass it on.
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
  // These skip what is not newer than this copy. After a failure it is astray.
  Result<News> accept(const CatalogUpdate& update);
  Result<News> install(CatalogState state);

  [[nodiscard]] const Status& soundness() const { return soundness_; }  // Fails while it is astray.
  Error go_astray(std::string_view why);
  News replace(CatalogState state);

  [[nodiscard]] std::optional<Imprint> imprint() const { return imprint_at(edition()); }
  // Nothing if this copy has yet to reach that edition, or has forgotten it.
  [[nodiscard]] std::optional<bool> agrees_with(Imprint other) const;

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
    Entry(const Command& command, uint64_t digest);
    [[nodiscard]] size_t size() const;  // When encoded.
    [[nodiscard]] size_t memory() const;

    uint64_t digest_before;
    Bytes encoded;
    std::shared_ptr<const Command> whole;
  };

  Result<News> follow(const CatalogUpdate& update);
  [[nodiscard]] std::optional<Imprint> imprint_at(uint64_t edition) const;
  void forget_commands();
  [[nodiscard]] bool commands_fit(uint64_t edition, size_t bytes) const;

  HostId holder_;
  CatalogState state_;
  Status soundness_ = Done{};
  std::deque<Entry> journal_;
  size_t journal_bytes_ = 0;
};

}  // namespace varde::catalog

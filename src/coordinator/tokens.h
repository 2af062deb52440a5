// What a client carries for us, so that the server keeps nothing for it. Each token is signed with the
// cluster's secret: the timestamps and queries in one can be trusted.
#pragma once

#include "coordinator/context.h"
#include "shard/protocol/messages.h"

namespace varde {

// What a search read, and when.
struct Receipt {
  static constexpr char kTag = 'r';
  static constexpr std::string_view kName = "receipt";
  Query query;
  Timestamp at{};
  std::optional<OverlayView> overlay;
  uint64_t digest = 0;
  std::optional<std::vector<Seen>> roster;  // Of a small answer, to name its clashes when history is gone.
};

struct Cursor {
  static constexpr char kTag = 'c';
  static constexpr std::string_view kName = "cursor";
  uint64_t query_hash = 0;
  Timestamp at{};
  std::optional<OverlayView> overlay;
  Position from;
  uint64_t digest = 0;           // Of the pages so far.
  Timestamp pinned{};            // When its snapshot was last pinned, or taken.
  std::optional<Position> edge;  // Of a search by distance, if its receipts end before `from`.
  struct Beginning {
    HostId host = kNoHost;
    Timestamp on_its_wall{};
  };
  std::optional<Beginning> began;  // If it has to be fresh beyond its first page.
  Duration lifetime{};             // Of that pin, if any.
  static constexpr std::tuple kAdded{Added{3, &Cursor::edge}, Added{3, &Cursor::began}};
};

// Names one listing of a workspace's conflicts, and as a cursor a place in it.
struct Listing {
  static constexpr char kTag = 'u';
  static constexpr std::string_view kName = "cursor or upTo";
  WorkspaceId workspace = 0;
  Timestamp up_to{};
  std::optional<Finding> from;
};

std::string sign_bytes(BytesView secret, char tag, BytesView payload);
Result<Bytes> verify_bytes(BytesView secret, char tag, std::string_view name, std::string_view text);

template <class Token>
std::string sign(const Context& context, const Token& token) {
  return sign_bytes(context.catalog.view().secret, Token::kTag, encode(token));
}

template <class Token>
Result<Token> verify(const Context& context, std::string_view text) {
  return decode<Token>(TRY(verify_bytes(context.catalog.view().secret, Token::kTag, Token::kName, text)));
}

// The timestamp comes first, so that of two session tokens the newer is the larger string.
// The signature also says whether the cluster has ever had a second node.
// In the header, sixteen more digits may follow: see api/collection/session_editions.h.
inline constexpr size_t kSignedSessionSize = 32;
enum class Signer : char { alone = 's', grown = 'g' };
std::string sign_session(BytesView secret, Timestamp at, Signer signer = Signer::alone);
bool is_session_of(Signer signer, BytesView secret, std::string_view text);
std::optional<Timestamp> time_of_session(std::string_view text);  // Whoever signed it.
Result<std::optional<Timestamp>> verify_session(BytesView secret, std::string_view text);

}  // namespace varde

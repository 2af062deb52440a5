// The binary encoding of pages and transactions (docs/reference/api.md). A message is the version byte and
// one of these structs in the encoding of base/codec.h. Views point into the message. Errors are always JSON.
#pragma once

#include "map/feature/compact_rows.h"

namespace varde::binary {

inline constexpr std::string_view kMediaType = "application/vnd.varde.features";
inline constexpr char kVersion = 1;
// Asks for pages of version 2, which differ only in their rows. A node of release 0.1.0 answers with
// version 1.
inline constexpr std::string_view kCompactMediaType = "application/vnd.varde.features;version=2";
inline constexpr char kCompactVersion = 2;

// The page's rows (see for_each_row, or compact_rows.h) follow it, up to the end of the body.
struct PageHeader {
  Timestamp snapshot{};
  uint32_t count = 0;
  BytesView receipt;
  BytesView next;  // The `cursor` parameter of the next page, or empty after the last.
};

struct Write {
  enum class Op : uint8_t { insert, replace, update, erase, upsert, insert_as };
  Op op{};
  BytesView collection;
  // Absent for an insert: where clients choose ids, the feature's client_id() names it. Where they do
  // not, `insert_as` inserts under this id, unless a feature has it.
  std::optional<FeatureId> id;
  BytesView feature;     // For an update, empty or a feature that gives only the new geometry.
  BytesView properties;  // For an update, empty or a JSON merge patch.
  std::optional<Timestamp> if_match;
};

// The body of POST /transactions.
struct Transaction {
  std::vector<BytesView> reads;  // Receipts.
  std::vector<Write> writes;
};

// Its reply.
struct Committed {
  Timestamp commit{};
  std::vector<FeatureId> ids;  // One per write.
};

template <class Message>
Bytes write(const Message& message, char version = kVersion) {
  Bytes out(1, version);
  encode_to(out, message);
  return out;
}

inline Result<BytesView> after_version(BytesView body) {
  if (body.empty() || body.front() != kVersion) {
    return fail(Errc::invalid, "the body is not in version {} of {}", int{kVersion}, kMediaType);
  }
  return body.substr(1);
}

template <class Message>
Result<Message> read(BytesView body) {
  return decode<Message>(TRY(after_version(body)));
}

struct Page {
  PageHeader header;
  BytesView rows;
  bool compact = false;

  // Trusts rows of version 1, which come from a server.
  [[nodiscard]] Status for_each_row(FunctionRef<Status(const CompactRow&)> visit) const {
    return compact ? for_each_compact_row(rows, visit) : for_each_plain_row(rows, visit);
  }
  // The rows in version 1, which adds their boxes.
  [[nodiscard]] Result<Bytes> plain_rows() const { return compact ? expand_rows(rows) : Bytes(rows); }
};

inline Result<Page> read_page(BytesView body) {
  const bool compact = body.starts_with(kCompactVersion);
  Decoder decoder(compact ? body.substr(1) : TRY(after_version(body)));
  const auto header = decoder.read<PageHeader>();
  if (!decoder.ok()) return Error{Errc::invalid, "malformed page header"};
  return Page{header, decoder.rest(), compact};
}

}  // namespace varde::binary

// A small backup with the usual kinds of row, and the fuzzer's way to damage it behind its checksums.
#pragma once

#include "api/read/binary.h"
#include "check/wire.h"
#include "coordinator/backup/backup_pages.h"
#include "sim/cluster.h"

namespace varde::fuzz {

// One simulated node, which must answer every request.
struct LoneNode {
  LoneNode() { world.run_for(2s); }

  HttpResponse ask(std::string method, std::string target, Bytes body = {}) {
    const Result<HttpResponse> reply =
        cluster.call(1, {std::move(method), std::move(target), {{"idempotency-key", "k"}}, std::move(body)});
    VARDE_CHECK(reply);
    return *reply;
  }

  sim::World world{1};
  sim::Cluster cluster{world, {.nodes = 1}};
};

inline constexpr const char* kOpening =
    R"({"name":"w","bbox":[0,0,9,9],"track":{"fields":["a"],"area":[0,0,9,9]}})";

inline Bytes insertion(char id) {
  return fmt::format(R"({{"type":"Feature","id":"{}","properties":{{"a":1,"b":1}},)"
                     R"("geometry":{{"type":"LineString","coordinates":[[1,1],[{},2]]}}}})",
                     id, id - 'a');
}

struct SampleBackup {
  Bytes manifest;
  std::vector<Bytes> rows;  // Each an encoded LayerVersion.
  std::string workspace;    // The path of the one that is open.

  static SampleBackup take() {
    LoneNode node;
    const auto must = [&](const char* method, const std::string& target, const Bytes& body = {}) {
      const HttpResponse reply = node.ask(method, target, body);
      VARDE_CHECK(reply.status < 300);
      return reply.body;
    };
    const auto open = [&](const char* body) {
      return "/workspaces/" + check::parse_document(must("POST", "/workspaces", body))->id;
    };
    const std::string items = "/collections/r/items";
    must("POST", "/collections", R"({"id":"r","ids":"client","title":"t","schema":{"properties":{"a":{}}}})");
    for (const char id : {'a', 'b', 'c'}) must("POST", items, insertion(id));
    must("POST", "/snapshots", R"({"bbox":[0,0,9,9]})");
    must("POST", open(R"({"name":"landed"})") + "/commit");
    SampleBackup backup{.workspace = open(kOpening)};
    must("GET", backup.workspace + items + "?bbox=0,0,5,5&filter=a%3E0&limit=1");
    must("GET", backup.workspace + items + "/c");
    for (const char* patch : {R"({"a":2})", R"({"a":3})"})
      must("PATCH", backup.workspace + items + "/a", patch);
    must("DELETE", backup.workspace + items + "/b");
    must("POST", backup.workspace + items, insertion('d'));
    for (const char* id : {"/a", "/b"}) must("PATCH", items + id, R"({"b":2})");
    must("POST", backup.workspace + "/hold");

    const Manifest manifest = *binary::read<Manifest>(must("POST", "/cluster/backups"));
    backup.manifest = encode(manifest);
    for (ArchiveRequest request = first_request(manifest); request.key < kEndKey;) {
      const auto reply = *binary::read<ArchiveRequest::Reply>(
          must("POST", fmt::format("/cluster/backups/{:016x}/pages", manifest.id), binary::write(request)));
      for (const auto& row : decode_trusted<std::vector<LayerVersion>>(reply.versions))
        backup.rows.push_back(encode(row));
      request.key = reply.end;
    }
    return backup;
  }

  // Each four bytes of the input choose a row or the manifest, a kind of damage, a place and a value.
  static SampleBackup damaged(BytesView input) {
    static const SampleBackup kSound = take();
    SampleBackup backup = kSound;
    for (; input.size() >= 4; input.remove_prefix(4)) {
      const auto [which, how, place, value] = load_fixed<std::array<uint8_t, 4>>(input.data());
      const size_t row = which % (backup.rows.size() + 1);
      Bytes& bytes = row < backup.rows.size() ? backup.rows[row] : backup.manifest;
      if (how % 8 == 0 && row < backup.rows.size()) {
        backup.rows.erase(backup.rows.begin() + static_cast<ptrdiff_t>(row));
      } else if (how % 8 == 1) {
        backup.rows.push_back(Bytes(bytes));
      } else if (how % 8 == 2) {
        bytes.insert(place % bytes.size(), 1, static_cast<char>(value));
      } else {
        bytes[place % bytes.size()] = static_cast<char>(value);
      }
    }
    return backup;
  }

  [[nodiscard]] Bytes page() const { return encode(rows.size()) + fmt::to_string(fmt::join(rows, "")); }
};

}  // namespace varde::fuzz

#include "sim/catalogue_copies.h"

#include "catalog/cache/editions.h"
#include "check/user.h"

namespace varde::sim {

bool make_catalogue_large(Cluster& cluster) {
  for (int number = 0; number < 18; ++number) {
    const std::string body =
        fmt::format(R"({{"id":"filler-{}","schema":{{"properties":{{"a":{{"description":"{}"}}}}}}}})",
                    number, std::string(60'000, static_cast<char>('a' + number)));
    Result<HttpResponse> reply = cluster.call(1, check::post("/collections", body));
    // The smallest hosts have memory for only one of these at a time.
    for (int tries = 0; reply && reply->status == 429 && tries < 100; ++tries) {
      cluster.world().run_for(100ms);
      reply = cluster.call(1, check::post("/collections", body));
    }
    if (!reply || reply->status != 201) return false;
  }
  return true;
}

Task<> CopyWatch::watch() {
  while (found_.empty()) {
    compare();
    co_await cluster_.sleep(500ms);
  }
}

void CopyWatch::compare() {
  for (NodeId id = 1; id <= cluster_.nodes(); ++id) {
    cluster_.node(id).for_each_catalogue([&](const catalog::Editions& copy) {
      if (!found_.empty()) return;
      const uint64_t hash = hash64(catalog::image_of(copy.state()));
      const auto [known, first] = contents_.try_emplace(copy.edition(), hash, id).first->second;
      if (known != hash) {
        found_.push_back({"catalogue", fmt::format("edition {} differs between copies on nodes {} and {}",
                                                   copy.edition(), first, id)});
      } else if (!copy.soundness()) {
        found_.push_back({"catalogue", fmt::format("node {}: {}", id, copy.soundness().error().detail)});
      }
    });
  }
}

std::vector<check::Violation> CopyWatch::verdict() {
  compare();
  return found_;
}

}  // namespace varde::sim

// What an answer or a revert brings back, in orders that few seeds draw.
#include <fmt/format.h>

#include "check/side_show.h"
#include "sim/narrow.h"

namespace varde::sim {
namespace {

using check::post;

class NarrowReturns : public Narrow {
 protected:
  NarrowReturns() : Narrow({.nodes = 1}) {}

  void create(std::string_view more) {
    const std::string body =
        fmt::format(R"({{"id":"side-lines","ids":"client","historySeconds":3600{}}})", more);
    ASSERT_EQ(stage_.ask(1, post("/collections", body)).status, 201);
  }

  Timestamp write(const std::vector<std::string>& writes, const std::string& root = {}) {
    return stage_.ask(1, check::transaction_of(writes, root)).document.commit.value();
  }

  static std::string road(std::string_view id, int from, int to, int rise = 0) {
    return fmt::format(R"({{"op":"upsert","collection":"side-lines","feature":{{"type":"Feature","id":"{}",)"
                       R"("geometry":{{"type":"LineString","coordinates":[[{},60],[{},{}]]}},)"
                       R"("properties":{{"{}":1}}}}}})",
                       id, from, to, 60 + rise, check::kConvertedField);
  }
  static std::string erase(std::string_view id) {
    return fmt::format(R"({{"op":"delete","collection":"side-lines","id":"{}"}})", id);
  }

  // The status of the last request.
  int land(const std::string& root, std::string_view answer) {
    const Answered first = stage_.ask(1, post(root + "/commit"));
    if (first.status != 409) return first.status;
    const std::string body = fmt::format(R"({{"upTo":"{}","others":"{}"}})", first.document.up_to, answer);
    const int rebased = stage_.ask(1, post(root + "/rebase", body)).status;
    return rebased == 200 ? stage_.ask(1, post(root + "/commit")).status : rebased;
  }
};

TEST_F(NarrowReturns, ARoadThatMineBringsBackNeedsATokenToLeaveItsJunction) {
  create(R"(,"enforce":true,"joints":["side-lines"])");
  write({road("west", 1, 2), road("east", 2, 3)});
  const std::string root = stage_.open_workspace();
  write({road("west", 1, 2, /*rise=*/1)}, root);
  write({erase("west")});
  EXPECT_EQ(land(root, "mine"), 422) << "broke \"joints\": the road has come back off its junction";
}

TEST_F(NarrowReturns, TheRevertOfASplitAsksAboutAPieceThatHasBeenDeleted) {
  create("");
  write({road("whole", 1, 3)});
  const Timestamp split = write({road("whole", 1, 2), road("piece", 2, 3)});
  write({erase("piece")});
  const Answered opened = stage_.ask(1, post(fmt::format("/commits/{:016x}/revert", raw(split)), "{}"));
  ASSERT_EQ(opened.status, 201);
  EXPECT_EQ(land("/workspaces/" + opened.document.id, "merge"), 409)
      << "broke \"pieces\": deleted ground has come back unasked";
}

}  // namespace
}  // namespace varde::sim

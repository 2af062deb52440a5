// The map at every timestamp, made by running commits one after another.
#pragma once

#include <span>

#include "base/function_ref.h"
#include "check/history.h"

namespace varde::check {

struct Version {
  Timestamp at{};
  Image image;
  Call call;  // Of the commit that wrote it.
};

// One feature's versions, oldest first. The first says that it did not exist at kNever.
class Life {
 public:
  [[nodiscard]] const Image& at(Timestamp at) const { return since(at).front().image; }
  // The version that stood at `at`, and all later ones.
  [[nodiscard]] std::span<const Version> since(Timestamp at) const;
  // Those that can have been the newest at some moment of the call, as far as clients can tell.
  [[nodiscard]] std::span<const Version> during(const Call& call, Timestamp not_before = kNever) const;

 private:
  friend class Timeline;
  std::vector<Version> versions_{1};
};

class Timeline {
 public:
  // Timestamps must not decrease.
  void write(const Ref& ref, Version version);
  [[nodiscard]] const Life& life(const Ref& ref) const;
  // Visits at least every feature that the query ever matches.
  void visit(const Query& query, FunctionRef<void(const Ref&, const Life&)> visitor) const;
  [[nodiscard]] Answer answer(const Query& query, Timestamp at) const;

 private:
  struct Entry {
    Life life;
    size_t reach = 0;  // Its index in reaches_.
  };
  // Everywhere that one feature has ever been.
  struct Reach {
    Area area{INT32_MAX, INT32_MAX, INT32_MIN, INT32_MIN};
    const std::pair<const Ref, Entry>* feature = nullptr;
  };
  std::map<Ref, Entry> features_;
  std::vector<Reach> reaches_;
  Life unborn_;
};

// How what was read differs from the true answer; empty if it does not.
std::string discrepancy(const Read& read, const Answer& truth);
std::string describe(const Call& call);
std::string describe(Timestamp at);

}  // namespace varde::check

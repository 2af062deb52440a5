// The one destination of a simulated world.
#pragma once

#include <map>
#include <set>

#include "base/env/objects.h"
#include "base/random.h"

namespace varde::sim {

class SimObjects final : public ObjectStore {
 public:
  Status put(const std::string& name, BytesView content) override {
    TRY(luck());
    contents[name] = content;
    return luck();
  }
  Result<Bytes> get(const std::string& name) override {
    TRY(luck());
    if (!contents.contains(name)) return Error{Errc::not_found};
    return contents.at(name);
  }
  Result<std::vector<std::string>> list(const std::string& folder) override {
    TRY(luck());
    const std::string prefix = folder.empty() ? "" : folder + '/';
    std::set<std::string> names;
    for (auto one = contents.lower_bound(prefix); one != contents.end() && one->first.starts_with(prefix);
         ++one)
      names.insert(one->first.substr(0, one->first.find('/', prefix.size())).substr(prefix.size()));
    return std::vector(names.begin(), names.end());
  }
  Status remove(const std::string& name) override {
    TRY(luck());
    contents.erase(name);
    return luck();
  }

  std::map<std::string, Bytes> contents;
  double failures = 0;  // The chance of one before a call's effect, and again after.

 private:
  Status luck() {
    return random_.chance(failures) ? Status(Error{Errc::unavailable, "the store is down"}) : Done{};
  }

  Random random_{1};
};

}  // namespace varde::sim

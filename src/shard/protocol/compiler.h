#pragma once

#include <list>

#include "base/env/deferred.h"
#include "map/feature/predicate.h"

namespace varde {

// Compiles a host's queries. A long one is compiled on another thread, and once for all its shards and pages.
class Compiler {
 public:
  explicit Compiler(Env& env) : env_(env) {}
  Task<Result<Predicate>> compile(Query query);

 private:
  struct Known {
    std::shared_ptr<const Query> text;
    Deferred<Result<Predicate>> compiled;
  };
  Deferred<Result<Predicate>> find_or_begin(Query text);
  void trim();

  Env& env_;
  std::list<Known> known_;  // The last used comes first.
};

}  // namespace varde

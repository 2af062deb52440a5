#include "base/small_cluster.h"

#include <boost/container/small_vector.hpp>

namespace varde {

size_t choose_in_small_cluster(const ReaderChoice& choice, std::span<const ReaderChoice::Replica> replicas,
                               bool popular, Random& random) {
  const size_t by_load = choice.choose(replicas, /*popular=*/false, random);
  if (by_load > 0 || !popular) return by_load;
  boost::container::small_vector<ReaderChoice::Replica, 5> by_delay(replicas.begin(), replicas.end());
  for (ReaderChoice::Replica& replica : by_delay) replica.load = 0;
  return choice.choose({by_delay.data(), by_delay.size()}, popular, random);
}

}  // namespace varde

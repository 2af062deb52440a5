#include "runtime/lane.h"

#include <spdlog/spdlog.h>
#include <sys/random.h>

#include "base/codec.h"
#include "runtime/objects/object_stores.h"

namespace varde {
namespace {

// On a disk that cannot keep up, each holds about 2 MB: its buffers, and blocks that are not yet in the
// cache.
unsigned readers_within(uint64_t memory_bytes) { return std::clamp<uint64_t>(memory_bytes >> 23, 4, 16); }

}  // namespace

Lane::Lane(std::unique_ptr<Disk> disk, Workers& background, const PeerContext& context, uint8_t lane,
           uint64_t memory_bytes)
    : disk_(std::move(disk)),
      note_(context.cluster, host_id(context.node, lane)),
      random_(load_fixed<uint64_t>(random_bytes(8).data())),
      network_(*this, loop_, metrics_, context, lane),
      background_(background),
      readers_("read", readers_within(memory_bytes), Priority::usual, ThreadCache::none) {
  loop_.observe_turns([this, lane](Duration took) {
    metrics_.turns.record(took);
    metrics_.longest_turn.note_turn(loop_.turn_began() + took);
    // If the log's thread is waiting for this processor, it would otherwise wait until the kernel's next
    // tick.
    if (logging_) std::this_thread::yield();
    if (took > 1s) spdlog::warn("lane {} was busy or paused for {} ms", lane, took / 1ms);
  });
}

Timestamp Lane::wall_clock() { return kNever + std::chrono::system_clock::now().time_since_epoch(); }

void Lane::offload(Work kind, Callback job, Callback done) {
  if (kind == Work::background) return background_.submit(loop_, std::move(job), std::move(done));
  if (kind == Work::spare) return spare_.submit(loop_, std::move(job), std::move(done));
  if (kind == Work::read) return readers_.submit(loop_, std::move(job), std::move(done));
  if (kind == Work::costly) return costly_.submit(loop_, std::move(job), std::move(done));
  if (kind == Work::remote) return remote_.submit(loop_, std::move(job), std::move(done));
  logging_ = true;
  log_.submit(loop_, std::move(job), [this, began = now(), done = std::move(done)] {
    metrics_.log_jobs.record(now() - began);
    logging_ = false;
    done();
  });
}

std::shared_ptr<ObjectStore> Lane::objects_at(const Destination& destination) {
  return open_objects(destination, /*patience=*/1s);  // Hosts try again by themselves.
}

Bytes random_bytes(size_t size) {
  Bytes bytes(size, '\0');
  VARDE_CHECK(getentropy(bytes.data(), size) == 0);
  return bytes;
}

}  // namespace varde

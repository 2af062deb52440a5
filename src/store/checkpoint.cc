// Saving and restoring a store.
#include "store/store_impl.h"

namespace varde {

using storage::Part;
using storage::Rewrite;
using storage::Segment;
using storage::Tier;

namespace {

constexpr uint32_t kCheckpointFormat = 1;

struct SavedSegment {
  storage::RunSummary summary;
  Bytes dead;
};

struct SavedStore {
  uint32_t format = kCheckpointFormat;
  storage::Cleaned cleaned;
  std::map<Layer, Store::LayerInfo> layers;
  std::vector<SavedSegment> segments;  // One for each of the checkpoint's files.
};

// A checkpoint on its way: the segments that there were, and a flush for each tier with memtables.
struct Capture {
  SavedStore saved;
  std::vector<FileHandle> files;
  std::vector<Rewrite> flushes;
  Status status = Done{};

  Status add(Tier& tier, FilePool& pool) {
    tier.freeze();
    std::vector<Part> memtables;
    for (const Part& part : tier.parts) {
      if (const auto* segment = dynamic_cast<const Segment*>(part.run.get())) {
        saved.segments.push_back({segment->summary(), part.dead.pack()});
        files.push_back(segment->file());
      } else {
        memtables.push_back(part);
      }
    }
    if (memtables.empty()) return Done{};
    FileHandle file = TRY(pool.create());
    flushes.emplace_back(std::move(memtables), std::move(file), nullptr);
    return Done{};
  }

  Status write(Disk& disk) {
    for (Rewrite& flush : flushes) TRY(flush.write(disk));
    return Done{};
  }

  Result<Checkpoint> finish() {
    TRY(status);
    for (const Rewrite& flush : flushes) {
      saved.segments.push_back({flush.summary()});
      files.push_back(flush.file());
    }
    return Checkpoint{encode(saved), std::move(files)};
  }
};

}  // namespace

Future<Result<Checkpoint>> Store::checkpoint() {
  VARDE_CHECK(!impl_->checkpointing);
  Env& env = impl_->context.env;
  impl_->drop_spent_runs(nullptr);
  auto capture = std::make_shared<Capture>(Capture{{.cleaned = impl_->cleaned, .layers = impl_->layers}});
  for (Tier* tier : impl_->tiers()) {
    if (capture->status) capture->status = capture->add(*tier, impl_->context.files);
  }
  Future<Result<Checkpoint>> future(env);
  const bool wants_checkpoint = capture->status && std::exchange(impl_->wants_checkpoint, false);
  if (!capture->status || capture->flushes.empty()) {
    future.set(capture->finish());
    return future;
  }

  const auto install = [capture, wants_checkpoint](Impl& store) {
    store.checkpointing = false;
    if (!capture->status) {
      store.wants_checkpoint |= wants_checkpoint;
      return;
    }
    for (const Rewrite& flush : capture->flushes) {
      Tier& tier = flush.summary().history ? store.history : store.live;
      if (!flush.install(tier.parts, store.context.cache)) store.wants_checkpoint = true;
    }
  };
  impl_->checkpointing = true;
  env.offload(
      Work::background, [capture, &disk = env.disk()] { capture->status = capture->write(disk); },
      [capture, install, future, weak = impl_->weak_from_this()] {
        if (const auto store = weak.lock()) install(*store);
        future.set(capture->finish());
      });
  return future;
}

Result<std::unique_ptr<Store>> Store::restore(StoreContext context, const Checkpoint& checkpoint) {
  if (const auto format = Decoder(checkpoint.state).read<uint32_t>(); format != kCheckpointFormat) {
    return fail(Errc::invalid, "the store's checkpoint has format {}, and this build reads {}", format,
                kCheckpointFormat);
  }
  SavedStore saved = TRY(decode<SavedStore>(checkpoint.state));
  if (saved.segments.size() != checkpoint.files.size()) {
    return fail(Errc::invalid, "the store's checkpoint describes {} files but has {}", saved.segments.size(),
                checkpoint.files.size());
  }
  auto store = std::make_unique<Store>(std::move(context));
  Impl& impl = *store->impl_;
  impl.cleaned = saved.cleaned;
  impl.set_layers(std::move(saved.layers));
  for (size_t place = 0; place < saved.segments.size(); ++place) {
    const auto& [summary, packed_dead] = saved.segments[place];
    const FileHandle& file = checkpoint.files[place];
    if (file->file->size() != summary.bytes) {
      return fail(Errc::io, "data file {:016x} has {} bytes instead of {}", file->id, file->file->size(),
                  summary.bytes);
    }
    storage::Bitmap dead = TRY(storage::Bitmap::unpack(packed_dead, summary.rows));
    (summary.history ? impl.history : impl.live)
        .parts.push_back({std::make_shared<Segment>(file, summary, impl.context.cache), std::move(dead)});
  }
  return store;
}

bool Store::wants_checkpoint() const { return impl_->wants_checkpoint; }

}  // namespace varde

#include "shard/leader/host_fence.h"

#include "shard/protocol/fence.h"

namespace varde {
namespace {

Task<Result<HostFenceRequest::Reply>> post(replica::Bulletin& bulletin, Definitions definitions) {
  bulletin.post({definitions.revision, encode(definitions)});
  CO_TRY(co_await bulletin.durable());
  co_return HostFenceRequest::Reply{};
}

}  // namespace

const Definitions& HostFence::definitions() {
  raise(catalog_.view().definitions);
  if (newest_.revision < posted_.revision) newest_ = decode_trusted<Definitions>(posted_.text);
  return newest_;
}

void HostFence::raise(const Definitions& definitions) {
  if (newest_.revision < definitions.revision) newest_ = definitions;
}

void serve_host_fences(Rpc& rpc, replica::Bulletin& bulletin) {
  rpc.serve<HostFenceRequest>([&bulletin](HostId /*from*/, HostFenceRequest request) {
    return post(bulletin, std::move(request.definitions));
  });
}

}  // namespace varde

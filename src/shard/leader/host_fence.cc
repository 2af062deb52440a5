#include "shard/leader/host_fence.h"

#include "catalog/cache/view.h"
#include "catalog/routing/host_tree.h"
#include "shard/protocol/fence.h"

namespace varde {
namespace {

Task<HostFenceRequest::Reply> post(replica::Bulletin& bulletin, Definitions definitions) {
  bulletin.post({definitions.revision, encode(definitions)});
  co_await bulletin.durable();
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

void serve_host_fences(HostTree& hosts, replica::Bulletin& bulletin) {
  hosts.serve<HostFenceRequest>(
      [&bulletin](const HostFenceRequest& request) { return post(bulletin, request.definitions); });
}

}  // namespace varde

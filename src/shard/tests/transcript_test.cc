// The mocks that the tests with transcripts share.
#include "shard/tests/transcript.h"

namespace varde {

NiceCatalog::NiceCatalog() = default;
NiceCatalog::~NiceCatalog() = default;

NiceLog::NiceLog(Env& env, std::function<void(const Command&)> proposed)
    : NiceMock(env, std::move(proposed)) {}
NiceLog::~NiceLog() = default;

}  // namespace varde

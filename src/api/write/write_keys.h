// A keyed write has one record, which holds its commit or its refusal. Its name and place follow from the
// bytes that were sent, so every try finds it, whatever has become of the collections.
#pragma once

#include "api/write/edit.h"

namespace varde::api {

// A place that the commit touches anyway, unless it begins with an insert whose geometry is converted.
Result<std::optional<Key>> place_as_sent(const Call& call, const Stated& first);

Task<FeatureId> record_as_sent(const Call& call, std::optional<Key> place);

// The request then only settles its key, so that no try that is still on its way can apply.
Result<std::optional<Error>> withdrawal_of(const Call& call);

}  // namespace varde::api

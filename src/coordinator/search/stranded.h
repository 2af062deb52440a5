// Opening a layer while some shards are stranded: most of their hosts are silent, and nobody leads them.
#pragma once

#include "coordinator/search/canvass.h"
#include "coordinator/search/reader.h"

namespace varde {

// Takes their keys out of `answer.rest`.
Task<std::vector<KeyRange>> take_stranded(const Context& context, Canvassed& answer);

// Adds the traits that their other replicas have. Keys for which none answers go back into `answer.rest`.
Task<> add_remnants(const Context& context, const Question& question, std::vector<KeyRange> stranded,
                    Canvassed& answer, Instant deadline);

// If any are stranded: some features of the others, as a first page that has no receipt and cannot be
// followed.
Task<Result<std::optional<Page>>> sample_beside_stranded(Reader& reader, Query query, const Search& search);
Status check_follows_no_sample(std::string_view cursor);

Task<bool> has_stranded_shards(const Context& context);  // False if that takes long to tell.

}  // namespace varde

# A provider's withdrawn key stayed, or came back

**Found** by an independent tester (a model) of rights and HTTP, and by another of power cuts and clocks.

**Seen.** Tokens of the only key were accepted for good after it was withdrawn. A slow fetch also brought back a key that a later fetch had removed.

**Cause.** A key set without a usable key counted as a failed fetch. And the catalogue took whichever set came last.

**Fix.** Any key set replaces the old one. The change names the keys that its fetch began from, and after a refusal the node fetches again, since either of the two may have been newer. An existing test demanded that an empty set change nothing; it now uses a reply that is no key set.

**Test.** `test_the_last_key_can_be_withdrawn` and `test_a_slow_fetch_brings_back_no_withdrawn_key`.

**Cost.** A provider that publishes an empty set by mistake shuts its users out until the next fetch. Before format 5 the node compares, and not the catalogue, which leaves a window of one round trip.

# `accept-loss` answered 504 for good, since a commit waited for the lost area

- **Found by** a tester's fuzzer of overrides on real processes, in one of 24 runs. The manual had said that a shard may still answer 503 afterwards.
- **How it showed.** The area stayed listed through nine `accept-loss` commands, and the mending never ended.
- **Cause.** A shard takes on keys only once no part is prepared in it, and a part that waits for a vote from the lost keys never ends. The run's logs do not show that part, so this is inferred. The test shows the same symptom.
- **Fix.** While it drains, the shard finishes such parts itself: committed if another part says so, and otherwise aborted, as they would be once it has the keys. A part of a wide commit first asks its anchor which the others are.
- **Test.** `ShardLostWhole.CanBeGivenUpWhile*`.
- **Cost.** The shard takes no votes for up to 2 s.
- **Not built.** Taking the keys without draining breaks the rule that a part has its shard's keys. Letting every resolver take silence from a lost area for a refusal could tear a commit that votes there afterwards.

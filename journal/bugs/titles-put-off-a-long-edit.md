# New titles kept a long edit from landing

- **Found by** an independent tester (a model), in the part core. It came with [fenced titles](old-description-without-the-catalogue.md).
- **It showed** as 429 for a workspace of 100,000 parcels under `noOverlap`, while any collection was retitled five times a second.
- **Cause.** A title raises the revision of the definitions. Shards then refuse a landing, which threw its check of rules away, since that was tied to the revision.
- **Fix.** The check is tied to the rule book's edition, which rises only when binding rules change. The same mistake was in three more places.
  A large transaction was staged again after a new title of its own collection. A refusal for a rule, and one for a malformed write, were worked out again for as long as the revision kept rising.
  Each refusal now stands once a catalogue that is newer than the request has confirmed it.
- **Test.** `Rules.NewTitlesDoNotPutOffALongEdit`. Only its two cases with a workspace were seen to fail without the fix.
- **Cost.** Each host keeps a copy of the rules, and compares it once a revision.
- **Left.** The start of a backup must still fit between two `PATCH`es, and so must the record of a keyed write to a missing collection. Landings were [mended later](others-rules-put-off-a-landing.md).

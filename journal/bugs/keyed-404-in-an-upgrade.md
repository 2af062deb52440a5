# A keyed 404 from before format 3 is not final (open)

- **Found by** an independent tester (a model), in the record of requests.
- **Showed as** a keyed insert that got 404 for a deleted collection while a node still ran 0.2.0, and committed once when it was repeated at a successor with other ids.
- **Cause.** The catalogue keeps such refusals, and can only from format 3. 0.2.0 keeps none either.
- **Not fixed**, and no fix was tried. An upgraded node could answer 503 until the upgrade ends, but one of 0.2.0 would go on as before.
- **Test.** `OpenUpgrade.AKeyed404ForAMissingCollectionIsFinal`.

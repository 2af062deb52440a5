# A wide commit could still be refused on an idle cluster

- **Found by** `WideCommitInLittleMemory.IsNotRefusedForTheRoomThatItsOwnPartsTake`, when the timer of each request gave it another schedule.
- **It showed** as 429 for a lone commit on some hundreds of shards.
- **Cause.** One part met a host without room in its log, and that ended the commit. Nothing else was writing, so its own parts are taken to have filled it. That was not traced.
- **Fix.** A commit of over 64 parts tries again after such a refusal, as a staged one does.
- **Test.** That one, unchanged.
- **Cost.** Under a real overload, such a commit gets its 429 later, after more tries.

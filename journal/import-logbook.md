# An import's logbook lives in the cluster

A value for `--resume` used to say which chunks to skip. The client knew that, and the cluster could disagree: after a restore,
under another account, with another file.

Now the value is only a name and the time of its first record. Everything else is a fact in the cluster (`tools/bulk/logbook.h`):
the retry key of an empty transaction. Those records already have the right life: they belong to one account, go into backups,
and expire with the keys of the batches. They need no new route or format, so this works against 0.2.0 too.

- Before a chunk is stored, in the input's order, the run notes a hash of its features and then that it has begun. A later run
  refuses a chunk with another hash. What no run has begun may be mended.
- A chunk is skipped only if the cluster has the note that it was stored, which commits after its batches.
- Notes outlive a deleted collection, so each run also repeats one keyed write to it that cannot succeed. A successor answers that with 410.
- A retry key cannot be read without being written. So each run has its own facts, and one counts if it is older than the next run's start.
  Asking always commits after that, by the session token. That a true fact is older rests on cluster time; if it seemed not to be,
  the chunk would be sent again under its keys, without the check of its hash.

Rejected: a hash of the file in the value (a pipe cannot be hashed beforehand, and the value is printed at the start), and a state
file (it would lie beside the user's input, and know nothing of a restore).

Cost: three empty commits for each 16 MB, and a resumed run parses the chunks that it skips.

# After a zone's loss, a shard waited for seconds for a snapshot of half a megabyte

- **Found by:** `varde-sim --zones`, in about one seed of 100, and in 4 of 130 lately.
- **How it showed:** A pin took over 5 s on nodes with 128 KiB. A survivor that was hundreds of entries behind got its snapshot 3.3 to 4.5 s after the election.
- **Cause:** By reading: each file of a snapshot is read, written and verified by jobs that queued behind checkpoints, merges and the removal of files. Four other snapshots could also keep it from beginning.
- **Fix:** The jobs of a snapshot without which its group has no majority go to the reading threads, and it may pass the limit of four. That left 2 seeds of 130. Files are now removed in spare time, so that checkpoints do not queue behind that. Then none of 300 seeds timed out.
- **Test:** Those seeds. It has no script of its own.
- **Cost:** Such a snapshot competes with searches for the disk. On a saturated processor, disk space is freed later.
- **Still open:** In seed 214 the replicas had not spread after two minutes. On a later tree seed 118 timed out again, while its source kept answering that no snapshot was ready. That was not traced.

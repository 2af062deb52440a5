# A feature past the size limit, or many large schemas, made every backup fail

**Found by** two independent testers (models), in the parts on the operator's tools and on stress.

**How it showed.** One `PUT` just under 16 MiB, whose id then took it over, made every backup "malformed". With 580 schemas of 61 KB, the index was "damaged".

**Cause.** The backup's check had the limit that the write had missed. The index was one block of at most 64 MiB, and the manifest one request.

**Fix.** A feature over the limit is checked without its id, since 0.2.0 may have stored it. The index is as many blocks as it needs, read to the file's end, which also
exposes bytes after it. A restore sends collections 8 MB at a time, by `POST /cluster/restores/{id}/collections`; the map stays closed until the last request has checked them together.

**Cost.** Such a restore needs a cluster at format 3. Raising the limit on a request was rejected: the catalogue would have had to log up to 800 MB as one entry.

**Tests.** `Forgery.AFeatureThatOnlyItsIdTookPastTheLimitPasses`, and in `tests/backup/test_backup_limits.py` those of descriptions and of the index, which fail on 0.2.0.

# The bucket's client gave up at once, and sent no checksum

**Found by** independent testers (models), in the parts on the archive and on field use.

**How it showed.** One 503 ended a backup, which could not be run again. A bucket with Object Lock refused every upload, for no visible reason. An archive under `a//b` could not be read. A new disk was refused for its `lost+found`.

**Cause.** Each request was tried once, without `Content-MD5`, and only the error's code was shown. Stores tidy a path, but not a listing's prefix.

**Fix.** Commands repeat passing errors for 30 seconds, and nodes for one. Uploads carry the checksum, and errors the store's message. Such prefixes are refused for new backups and archives. A backup accepts a folder that has only parts, or `lost+found`.

**Cost.** An MD5 of each upload. The parts of a failed backup stay until someone removes them.

**Test.** `tests/backup/test_buckets.py`, `test_a_backup_goes_to_a_new_file_system`.

# Offline sync in one request, without history

## The problem

A crew's copy of a district must exchange 200 edits for 1,000 changes in under 3 s, at 512 kbit/s and 300 ms, after days offline. A sync written by hand took up to 45 s and 107 requests.

The link sets the design. TCP, TLS and one request take 0.9 s, and starting Python and writing the file about 0.4 s. That leaves 1.7 s, or 110 KB both ways. Each further round trip costs 19 KB.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| What has changed? | A pin and the net feed, as `Client.mirror` does | Not built. Three more requests, two of them through the catalogue, and 40,000 tablets would take most of the 50,000 pins. An expired pin still needs another way |
| | The client sends every id and ETag | Not built. It grows with the district: at least 13 KB for 3,200 features |
| | **Scan the area. Send what has a newer version, and a sketch of the rest** | History that has gone is the usual case, so it is the only one. The sketch's checksum also proves at each sync that the copy is the snapshot |
| Who merges? | The client, after a 412 | Not built. With a third of the district changed, nearly every sync takes three round trips, and the rules of `merge.cc` would exist twice |
| | **The server, from the old values of the changed fields** | One request. It does not rest on ETags, so it also works after a restore |
| Who writes the file? | GDAL, in the converter | Not built. The client would need GDAL, and rows and their bases must change in one transaction |
| | **SQLite, in the Python client, which `varde` carries** | It shares WKB and column types with the converter. The export's `.varde` base was not reused: a second file cannot change atomically with the first, and is lost when a tablet's app copies only the GeoPackage |

## What each change gained

`scripts/bench/offline.py link --tls`, three rounds each on a busy machine, with 3,200 Finnish roads and Liechtenstein's lines. The link is a relay without loss or slow start, since this kernel lacks the `prio` queue that a shaped loopback needed.

| Step | Finland: s, KB up, KB down | Liechtenstein |
| --- | --- | --- |
| One request, compact rows, gzip both ways, own edits not sent back | 3.12-3.20, 13, 88 | 3.66-3.70, 15-19, 107-119 |
| With the four changes below | 2.60-2.66, 18, 63 | 2.81-2.86, 19-23, 73 |

The second row has a harder load: colleagues also move every fifth feature, in 200 commits instead of one. The four were timed together, so these figures are counts:

- **Known geometries are left out.** Geometry was 52 and 64 KB of the rows. Naming the 1,000 largest costs 5 KB up, and can save 31 and 43 KB down. Asking for geometries in a second request would save as much for 19 KB.
- **A smaller sketch.** It was sized for the whole difference, 6.8 KB. It now assumes that three quarters of the news replace old features. A wrong guess costs a round trip, but no feature twice.
- **A new column no longer makes every row a suspect.** That took 0.36 s of a profile's 0.82.
- **The handshakes overlap the reading of the file.** Not measured by itself.

Better compression was not worth a library: of 80 KB, zlib saved 4 and xz 11.

The generated map misses the target, at 3.2 to 5.9 s. A few of its features are huge, and in the slow rounds 173 KB went up or 236 KB down. A changed geometry is sent whole.

## A thousand tablets

`scripts/bench/offline.py crowd`, one run a row. Every file and edit was checked. The tablets have a collection of their own in the mix's towns, since its oracle allows no other writer.

| Set-up | Mix a second | Search and fix p99 alone, ms | Beside the tablets | CPU a sync, ms |
| --- | --: | --- | --- | --: |
| Whole syncs in the measured minute, on 20 other cores of an otherwise quiet machine; both rows at once | 2,000 | 1.9, 3.4 | **16.6, 46.1** | 34 |
| | 6,000 | 1.9, 5.1 | **31.0, 63.5** | 43 |
| Only the exchanges in that minute; nodes and generator on three cores of a busy machine; later builds | 2,000 | 5.4, 9.1 | 6.5, 11.4 | 17 |
| | 6,000 | **12.0, 26.6** | **12.5, 28.2** | 17 |
| The same form at `dd1cbe95`, on a quiet machine, with four more cores for the generator | 6,000 | 2.1, 6.1 | 3.3, 10.5 | 20 |
| | 6,000 | 2.4, 7.4 | 2.8, 8.1 | 13 |
| | 6,000 | 2.3, 5.8 | 2.7, 8.1 | 15 |

Bold is outside the gates. The benchmark was changed after the first misses, because real tablets read and write their files on their own processors. That their work caused those misses is a guess:
the machine and the build changed too. A profile of the nodes was flat, with no function of Varde's above 2%.

## Exactly once

- A merge that loses a race must be made again, but a retry record is final. So each round has its own record, and a try passes one only if that says "overtaken". The commit path did not have to change.
- A merge by values looks idempotent, and is not: a colleague may have undone the edit in between. So after `retrySeconds` the user is asked, unless one untouched feature proves that the whole commit is absent.
- Keys are random. A key derived from the edits would make two copies of a file one sender, but would silently drop a second crew's equal edit after the first was undone.

## Wrong guesses

- That a fid identifies a row. `ogr2ogr -overwrite` numbers them anew, and a copy then took its original's id. Fids now count only while the others have kept theirs.
- That QGIS saves a value as it read it. It made 2^64 - 1 into -1 and cut text at a NUL inside JSON, and gave a time without a zone a `Z`.

# The journal

One file for each key decision: the problem, the options with their figures, and what went wrong. Figures are of their day; [the manual](../docs/README.md) has the current ones.
[bugs/](bugs) has one file for each bug that was fixed.

## Transactions

- [Concurrency control, and where region locks live](concurrency-control.md)
- [Region locks: their own structure, or timestamps on R-tree nodes](region-locks.md)
- [Timestamp windows, or refusing every overwritten read](timestamp-windows.md)
- [Many writers of one feature](contention.md)
- [What a second reading of the commit path found](commit-review.md)
- [A refusal of a keyed write is final](final-refusals.md)
- [Retry keys on every route](keyed-requests.md)
- [What names a commit](commit-names.md)
- [Describing collections without the catalogue](descriptions.md)
- [Commits on hundreds of shards](wide-commits.md)
- [Huge commits](huge-commits.md)
- [Trying again what was seen once](unexplained.md)
- [Workspaces](workspaces.md)
- [Clashes and waits of long edits that stay inexact](clashes-that-stay-inexact.md)
- [The horizon trails the slowest clock](slow-clocks.md)
- [One short ceiling for each host](host-ceilings.md)
- [Cluster time follows a majority's wall clocks](majority-time.md)
- [Later pages of a search by distance, without a clock](later-pages.md)
- [The parts of a leader](leader-parts.md)

## Storage

- [How versions are stored](storage.md)
- [How a feature is encoded](feature-encoding.md)
- [Storing leaves as they are sent](coded-leaves.md)
- [Large features: a cover, and boxes within paths](large-features.md)
- [The change feed has no log](change-feed.md)
- [One recipe for a copy that follows the feed](feed-mirrors.md)
- [History is the old versions, kept longer](history-and-undo.md)
- [A backup is versions, not files](backup.md)
- [A restored cluster leaps ahead](lost-future.md)
- [Changing formats](formats.md)
- [Rolling only from the release before](one-old-release.md)
- [One read, off the loop](one-read-off-the-loop.md)
- [Direct reads while the page cache thrashes](direct-reads.md)
- [Memory that no budget counted](freed-memory.md)
- [Retry records in files of their own](retry-records.md)

## Replication

- [An override is one election](one-override.md)
- [One gate before a copy is destroyed](one-gate.md)
- [Getting commits back from a copy that is set aside](rescuing-a-copy.md)
- [Waits and losses that were tried once more, and stay](waits-that-stay.md)
- [Four wrong answers that no node can tell from right ones](what-no-node-can-tell.md)
- [Comparing copies of the catalogue](comparing-copies-of-the-catalogue.md)
- [Consensus: what a replicated write may cost](consensus.md)
- [Fewer rounds for the same commits](rounds.md)
- [A silent leader, replaced within a second](failover.md)
- [Keeping a split durable](forks.md)
- [The restart rule](restart-rule.md)
- [The sealed stop](sealed-stop.md)
- [What answers after an override](closed-after-an-override.md)
- [Changing voters without weakening a shard](joint-consensus.md)
- [Founding a cluster once](founding.md)
- [Revoking a node](revocation.md)
- [Machines that return from an image with their memory](images-with-memory.md)

## Shards and scale

- [Sharding](sharding.md)
- [The day through its failures, on separate machines](the-day.md)
- [The catalogue: one small log that everybody copies](catalogue.md)
- [A catalogue change costs what it changes](large-catalogue.md)
- [Placement: a stateless planner on a ring](placement.md). `scatter.md` replaced its passes with one cost.
- [Capacity before the traffic](scatter.md)
- [Reads at followers](follower-reads.md). Its first verdict was overturned, and `scatter.md` narrowed the second.
- [How clients find leaders](client-routes.md)
- [Finding out that a node cannot serve, without a user's request](readiness.md)
- [Repair that costs less than the loss](repair.md)
- [What each step up in size broke](scale.md)
- [Where the time goes](where-the-time-goes.md)
- [Spreading a busy town over the whole cluster](spreading.md)
- [The day on 120 machines](the-day-on-120.md)
- [Standing readers](readers.md)
- [A village as the busiest town](villages.md)
- [Towns that had stayed on one team](huddled-towns.md)
- [Dead followers drew searches](dead-followers.md)
- [Many hosts share a fault](heirs.md)
- [Zones that are far apart](far-zones.md)
- [Copies in the time that is spare](copies.md)

## Speed

- [The baseline](baseline.md)
- [A benchmark that can check 200 million features, and a fair rival](benchmark.md)
- [What a search costs](read-path.md)
- [The cost of a commit](write-path.md)
- [CPU per operation, and the pauses of long edits](hot-path.md)
- [Plain clients, threads and TLS](plain-clients.md)
- [Bulk load](bulk-load.md)
- [The runtime: event loop, HTTP, overload and TLS](runtime.md)
- [Real clients](real-clients.md)
- [Any thread searches any replica: the design](any-thread-searches.md)
- [What stands between the mix and ten times PostGIS](flat-profile.md)

## The tail and overload

- [One deadline around every request](one-deadline.md)
- [One account of memory for every request](one-account-of-memory.md)
- [Why the gates failed with CPU to spare](stalls.md)
- [Who holds the blocks of the cache](held-blocks.md)
- [Work that others wait for](shares-for-awaited-work.md)
- [Keeping long edits out of the tail](bulky-work.md)
- [Costly filters and many receipts](costly-requests.md)
- [Pages within the memory budget](page-memory.md)
- [Overload: whom to refuse, and when](overload.md)
- [Backlogs that feed themselves](backlogs.md)
- [A flood of writes beside the day](floods.md)
- [Overload under a seed](cpu-model.md)
- [An overloaded place, and its neighbours on the same host](fair-shares.md)
- [Links that half work](broken-links.md)
- [A slow host, and a flooded one](slow-hosts.md)
- [The limits, checked on the last commit](final-checks-limits.md)

## Features and clients

- [Attribute indexes and unique keys](indexes.md)
- [Overviews for wide tiles](tiles.md)
- [Rights and sign-on](rights.md)
- [Areas in another CRS: a cover, then an exact test at the shard](areas.md)
- [One recipe for each CRS](fixed-conversions.md)
- [A schema that is true of every feature](schema.md)
- [Searches by distance, and counts](nearest.md)
- [Rules, deletion, and the fence beneath both](rules.md)
- [Review and approval](review.md)
- [Serving GIS clients](gis-clients.md)
- [GDAL's sample must be true](gdal-sample.md)
- [Profiles for GIS clients](profiles.md)
- [Caches and balancers](proxies.md)
- [Which filters QGIS may send](qgis-filters.md)
- [Tying QGIS's saves to the opening of its layer](qgis-saves.md)
- [Reading and writing files of other formats](file-formats.md)
- [The cluster keeps an import's logbook](import-logbook.md)
- [An export records what it was made from](export-base.md)
- [An import makes ids from the content](import-ids-from-content.md)
- [East first in the Python client](python-axis-order.md)
- [The map page: what it may assume when a request fails](map-page.md). `map-library.md` replaced its canvas.
- [The map page's library](map-library.md)
- [Listening on the machine's own name](listening-on-a-name.md)
- [Pieces: a split never loses a colleague's fix](pieces.md)
- [Clashes under references](clashes-under-references.md)
- [Undoing tied features](undoing-tied-features.md)
- [Doubts: a guess may only ask](doubts.md)
- [Joints: a network stays whole under racing edits](joints.md)
- [Defaults and generated fields](filled-fields.md)
- [References](references.md)
- [The QGIS plugin](qgis-plugin.md)
- [Which events the QGIS plugin handles while it waits](qgis-waits.md)

## Paying by the host, and by the operation

- [Asking hosts instead of shards](canvass.md)
- [Wide requests without the slowest host](slowest-host.md)
- [A change costs what it changes, and the hot city's rounds](idle-replicas.md)
- [Commits that rest on the whole map](wide-reads.md)
- [One fence for each host](host-fence.md)
- [Pins reach the catalogue through a tree](courier.md)
- [What an operation costs in a large cluster](upkeep-by-the-host.md)
- [Fewer searches that cross machines](borders.md)
- [Fine cuts for any map](cutter.md)
- [Outcomes and forgetting without rounds of their own](forgetting-votes.md)
- [Searching a store in stages](search-in-stages.md)
- [A hash table of a file's ids](id-tables.md)
- [Writing GeoJSON from rows](writing-geojson.md)
- [Searches and counts of cold data](cold-reads.md)
- [From the socket to the shard and back](request-path.md)
- [When all tablets reconnect](handshakes.md)
- [Using a whole machine](threads.md)
- [A commit to one shard, in one step](one-step-commit.md)
- [When other towns become the busy ones](change-of-towns.md)
- [Beside PostGIS, by version](beside-postgis.md)

## Offline work, teams and archives

- [Offline sync in one request, without history](offline-sync.md)
- [The morning's sync](morning-sync.md)
- [A checkout replays its lost commits](replaying-lost-commits.md)
- [Several editors in one workspace](shared-workspaces.md)
- [An archive is a chain of versions](archive.md)
- [Dating the catalogue's changes for the archive](dated-catalogue-changes.md)
- [One mechanism for undeleting, and for restoring one collection](arrivals.md)
- [A checkout beside QGIS](checkouts-beside-qgis.md)
- [What counts as an edit of an export](edits-of-an-export.md)

## Testing

- [Simulation and the history checker](simulation.md)
- [The real QGIS in CI](ci-with-qgis.md)
- [Checks that had been loosened](loosened-checks.md)
- [Checking merges by their ground](invariants-of-merges.md)
- [Checking the promises from outside](independent-check.md)
- [The last check of the promises from outside](final-checks-record.md)
- [The last known losses and wrong answers](remaining-rows.md)
- [What the fixes of 0.3.0 cost on the mix](cost-of-the-fixes.md)
- [What 0.4.0 costs, and what a fault costs it](cost-of-0.4.0.md)
- [What the fixes of 0.5.0 cost on the mix](cost-of-0.5.0.md)
- [What outside input could do to a node](outside-input.md)
- [The seeds of 0.4.0, and the last wrong answers](last-seeds.md)
- [The seeds of 0.6.0](seeds-of-0.6.0.md)
- [Open bugs, and the promises that have weakened](open-bugs.md)
- [Past runs of the tests](past-test-runs.md)
- [The testers' scripts on 0.6.0](final-checks-bugs.md)
- [A new user's start, and the last features](final-checks-start.md)
- [Figures of earlier versions](past-figures.md)
- [A quick, steady CI](quick-ci.md)

## Words that have changed

| In older entries | In the code |
| --- | --- |
| Steward, deputy, solitude | Controller, heartbeat relay, lone voters |
| Judge, settler | Evaluator, transaction resolver |
| The succession of a data folder; of a shard | Precedence; supersession |
| The run of a disk; of a geometry; of a tile | Incarnation; subpath; span |
| A schema's witnesses | Examples |

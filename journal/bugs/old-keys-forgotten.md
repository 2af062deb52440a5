# A repeat ran anew after 10,000 other keyed requests

- **Found by:** a review of the first fix for keys. It was a known issue.
- **How it showed:** A keyed `DELETE` got 404. After 10,000 more keyed requests the collection was made, and the repeat deleted it. Likewise a keyed write could reach a successor after 4,096 deletions.
- **Cause:** The catalogue dropped its oldest records and tombstones to bound its size, whatever their age.
- **Fix:** Shards store the older records, as [keyed-requests.md](../keyed-requests.md) describes, and backups have them. Tombstones last for the retry window. Where room runs out, the new request is refused.
- **Tests:** `StoredRequests.*`, `KeyedRequests.*` and `Tombstones.LastForTheRetryWindow`.
- **Cost:** Once a kind has had over 10,000 keyed requests within the window, each new one reads a shard first, and gets 503 while that is down (`OpenStoredRequests.*`). Over 65,536 deletions within the window get 429. Recording no longer passes over all the records.
- **Left:** Each keyed write to a missing collection is still one command of the catalogue, since only that can order it before the collection's creation.

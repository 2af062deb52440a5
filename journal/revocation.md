# Revoking a node

**Problem.** `varde admin remove` only made the catalogue forget a node. Reading what such a machine still held showed three
ways back in: its peers went on serving its requests, its certificate let it join under a new id, and its folder had the
root token, with which it could make accounts.

**Options.** Only the third was built.

1. *A revocation list signed by the authority.* Standard, but the authority's key is meant to be kept away from the cluster,
   and the operator would have to copy a file to every node. Forgetting one node leaves the door open.
2. *Short-lived certificates.* They need the authority online, and an outage of it stops the cluster.
3. *The catalogue bars ids and keys.* Nodes report their key's hash in heartbeats, and the list reaches every host with the
   rest of the catalogue and stays on its disk. It needs no new command, and also shuts removed ids out of a cluster without TLS.

**Details that mattered.**

- The hash is of the public key and not of the certificate. Anyone can turn an ECDSA signature into another valid one, and
  so change a certificate's hash.
- Replacing a disk brings the same certificate back under a new id before the old id is removed. So a key is revoked only
  when no member shows it. The same rule revokes the old key at a renewal, which is the remedy for a stolen one.
- A local cluster used to share one certificate among its nodes, so none could have been revoked. Each now has its own.
- Revocation is pointless while the folder holds the root token. It now holds a digest. To join, a node sends its
  certificate and a signature made with its key, which is good for two routes. Asking for client certificates on the HTTP
  port would have been simpler, but makes browsers prompt.
- New tokens were derived from secrets that a removed node knew. They now come from entropy of the issuing process.
- Cutting links at once would fail the requests that the removed node had begun, so peers wait 5 s, and the node stops itself.
  One that was down at the time is told by the first peer that it dials.

**Not covered.** A certificate that no node has used is unknown to the catalogue. A member is trusted, so nothing undoes
what it did before its removal.

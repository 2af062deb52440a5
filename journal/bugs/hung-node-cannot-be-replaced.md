# A hung node could not be replaced

- **Found by** an independent tester (a model), on disks.
- **How it showed.** The replacement never heard a word.
- **Cause.** Peers answered down the old connection, which the hung process's kernel kept open.
- **Fix.** A link knows its peer's address. A hello from another replaces it, and a silent link to an outdated one is dropped.
- **Test.** `test_a_hung_node_can_be_replaced`.
- **Cost.** None.

**When it woke**, as an independent tester (a model) found, the two outbid each other's runs without end. See [the next bug](old-machine-stops-its-replacement.md) for the fix; `test_a_hung_node_can_be_replaced_and_stops_when_it_wakes` shows it.

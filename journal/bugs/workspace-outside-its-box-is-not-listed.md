# A workspace's writes outside its box were not listed

**Found** as a limit in the guide.

**Seen.** `GET /workspaces?bbox=` missed them.

**Cause.** Only workspaces whose pin meets the box were read, and a new feature does not widen the pin.

**Fix.** The listing reads every open workspace's record, as the one without a box does.

**Test.** `test_a_write_outside_a_workspaces_box_is_found`.

**Cost.** Its cost follows the number of open workspaces. The `overlaps` of an opening, which only advise, still go by pins.

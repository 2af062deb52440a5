# After a second restore, pins were dated days in the future

- **Found by** an independent tester (a model), in the operator's tools.
- **Showed as** `taken` in `/cluster`, and the dates in `varde status`, being off by the first restore's leap.
- **Cause.** They had a rule of their own, which knew only the last restore.
- **Fix.** They are dated like commits, by the eras of cluster time. It costs nothing.
- **Test.** `test_a_pin_keeps_its_date_through_a_chain`, which fails without the fix.

# Trimming a road deleted its signs

- **Found by** an independent tester (a model).
- **Effect.** In a workspace, a stub that kept the id was cut off and deleted, and the cascade took the signs of the rest.
- **Cause.** What a workspace had cut off earlier was no heir, on purpose.
- **Fix.** References follow new lines that have most of the ground. With less, the landing is refused until they are seen to.
- **Tests.** `test_a_road_that_is_only_trimmed_keeps_its_signs` in `tests/pieces/test_doubts.py`.
- **Cost.** A workspace that cuts off a stub and deletes the rest must delete the signs itself.

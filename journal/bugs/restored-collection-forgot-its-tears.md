# A restored collection forgot what an override had torn

- **Found by** an independent tester (a model), in the part on restores.
- **Showed as** histories that lacked a version and claimed to be whole, where the original's got 410.
- **Cause.** `restore --collection` sent the backup's horizons, and not its tears.
- **Fix.** The command that begins the try carries them, and they go to the copy's number.
- **Test.** `test_a_restored_collection_refuses_the_past_that_an_override_tore`.
- **Cost.** None.

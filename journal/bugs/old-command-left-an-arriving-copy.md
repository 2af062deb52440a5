# 0.4.0's `restore --collection` failed obscurely, and left its copy

**Found by** an independent tester (a model), as a lead.

**How it showed.** Against upgraded nodes it got "the body is not in version 1", or "that backup is not being restored", and an `arriving` copy stayed for a day.

**Cause.** That command knows neither the number of a try nor the count that a finish needs. The new command likewise began a copy at an old node before it noticed.

**Fix.** A node refuses the old command's first request, and says why. If an old node has taken that, the upgraded node that gets the finish drops the copy. The new command asks for the format first.

**Test.** `tests/upgrade/test_released_collection_restores.py`.

**Cost.** One more request.

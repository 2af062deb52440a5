# A feature of small parts was drawn midway between them

- **Found by** an independent tester (a model) of the GIS clients.
- **It showed** as one square 11 km from each of two sheds.
- **Cause.** A figure that rounding removed was replaced at the middle of the box around all its parts.
- **Fix.** Each part is replaced at its own place, unless that would touch another.
- **Test.** `test_parts_that_would_vanish_are_drawn_at_their_own_places`.
- **Cost.** A few bytes for each such part.

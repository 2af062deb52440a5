# Widening a column made an edit of a respelling

- **Found by** an independent tester (a model), who checked offline sync.
- **It showed** as an edit that was sent from a file that nobody had touched.
- **Cause.** The cells were converted as the last program had spelt them.
- **Fix.** A cell that shows its recorded value is written anew from that value.
- **Test.** `test_widening_makes_no_edit_of_a_respelling`.
- **Cost.** Widening reads each row's base.

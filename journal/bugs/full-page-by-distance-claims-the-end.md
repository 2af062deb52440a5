# A full page by distance at a boxed pin claimed to be the last

- **Found by** the simulator's seed 2559.
- **Cause.** History was checked only out to the page's last feature. Having no `next` also says that nothing lies beyond, where history may be gone.
- **Fix.** Such a page has a `next` link, which gets 410 if the rest cannot be known.
- **Test.** `test_a_full_page_at_a_boxed_pin_does_not_claim_to_be_the_last`.
- **Cost.** At times one more page.

# A row that ends within its cover was read past its end

**Found by** the address sanitizer, in the test of the decoder's bounds.

**Cause.** The geometry was checked, but the cover was loaded on the word of a flag.

**Fix.** A row too short for a cover has none. It costs one comparison for a wide feature.

**Test.** `DamagedRows.AGeometryThatIsCutShortOrChangedIsReadWithinItsBytes`, under `make sanitize`.

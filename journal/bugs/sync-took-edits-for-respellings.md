# A sync took two kinds of edit for respellings

- **Found by** an independent tester (a model) of the clients.
- **It showed** as the text `"2"` mended to the number, and a line's heights removed, never being sent.
- **Cause.** Programs drop the quotes in a column that is marked as JSON, and heights in a flat layer. Both rules held in every column and layer.
- **Fix.** The first holds only in marked columns. The second does not hold where the layer has heights and the vertices are otherwise the same.
- **Test.** `test_text_can_be_mended_to_a_number`, `test_heights_can_be_removed`.
- **Cost.** None.

# A drawing had to be dropped to open the workspace that it needed

- **Found by** an independent tester (a model), who used the map page in Chromium.
- **It showed** where approval is required: the refusal advised a workspace, and opening one dropped the drawing, even if that failed.
- **Cause.** A draft could never leave its map, and was closed before the request.
- **Fix.** Open takes along work of which the live map is sure to have nothing. Nothing is closed until the workspace is there.
- **Test.** `test_a_drawing_goes_into_the_workspace_that_approval_needs`.
- **Cost.** None.

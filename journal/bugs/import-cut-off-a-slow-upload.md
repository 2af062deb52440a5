# An import never finished over a slow uplink

- **Found by** an independent tester (a model), in clients.
- **Showed as** one batch of 1.8 MB that was sent again every 60 s at 256 kbit/s.
- **Cause.** A try's time included its upload.
- **Fix.** For commands and bulk work the time runs from when the upload last moved, as the kernel tells. The tester's import now takes 62 s.
- **Test.** `HttpClient.AwaitsASlowUploadWhileItMoves`, which fails without the fix.
- **Cost.** One system call when a try's time is up.

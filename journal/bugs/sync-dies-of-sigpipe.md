# `varde sync` died of SIGPIPE

- **Found by** an independent tester (a model), who checked offline sync.
- **It showed** when its node restarted while it read the file.
- **Cause.** The converter restored the default action for all its commands.
- **Fix.** It does so only for those that write to a pipe.
- **Test.** `test_the_command_tries_again_if_its_connection_was_closed`.
- **Cost.** None.

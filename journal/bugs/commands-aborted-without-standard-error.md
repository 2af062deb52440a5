# Commands aborted if standard error was closed

- **Found by** two independent testers (models), in `export`, `import` and `backup`.
- **Cause.** Their last message could not be written, and the library that prints it throws. The first file that they opened also took the closed stream's number.
- **Fix.** The program opens `/dev/null` in place of any closed standard stream. For standard output it is opened for reading, so a result that is lost still fails the command.
- **Test.** `test_a_closed_standard_error_harms_no_command`.
- **Cost.** Three system calls at the start.

# Standing readers

Being written.

# `make test` failed on a fresh machine

- **Found by** an independent reviewer (a model).
- **Cause.** The test under ThreadSanitizer needs `libclang-rt-19-dev`, which only the linters and the tuned build installed. CI installs the linters first.
- **Fix.** `make test-programs` installs it.
- **Test.** `make check-packages`, in CI, finds the package of every header, library and Python module that `make demo` and `make test` use, and demands that those commands install it or something that depends on it. Without the fix it names that package.
  It does not see programs that tests start.
- **Cost.** 17 s of one core in CI. A second build in an empty root would have seen more, for several minutes.

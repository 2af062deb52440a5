# The commands misread the values of options

Found by an independent tester (a model), in clients. `count --bbox 9.402698,47,10,48` missed a feature on that edge, `--for 010d` was eight days,
and `--track-fields "n, m"` tracked `" m"`.

CLI11 2.1 reads fractions as `long double` and rounds again, reads whole numbers with `strtoull` in base 0 (so -1 is also the largest number), and
splits lists without trimming. An empty value is zero or absent to it.

`read_values_strictly` walks every option of every command once, and adds a step by the option's type, so a later option is covered too. It also
refuses an empty value, apart from `--not-crossed-by ''`, and a unit without a number. Tests: `tests/operations/test_option_values.py`.
Cost: a script that passed `''` to mean "not given" must leave the option out, and a name in a list cannot begin or end with a space.

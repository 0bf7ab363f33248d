# The checker blamed the product for its own folder

Found by reading the code.

**How it showed.** As root, `lab check --dir` under another user's folder ran for two minutes, and reported 977 broken promises.

**Cause.** Root updates no install that another user could misdirect. The checker's players install under `--dir`, and the judge took each refusal for a failure.

**Fix.** The checker asks the same rule before it starts, and says which folder to give instead.

**Test.** `the_checker_refuses_a_folder_in_which_root_could_install_nothing`.

**Cost.** None.

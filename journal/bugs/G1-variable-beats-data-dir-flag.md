# G1: `restore` and `write-off` ignore `--data-dir` when its variable is set

Status: fixed
Class: LOSS

**Cause.** CLI11's `envname` fills the options of every subcommand, also those that were not given. `restore`, `write-off` and `reset-token` shared one struct, so an unused
command's variable overwrote the used command's flag.

**Fix.** No option uses `envname`. `cli/data_flags` states the order once: the flag, a named settings file's `data_dir`, the variable, the default. The second is new: the variable
used to beat the file too, so `restore --settings drill.toml` also reached the live cluster.

**Test.** `FlagsAndVariables.*`.

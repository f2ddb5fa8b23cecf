# G2: `export` sends its token to the variable's gateway, not the flag's

Status: fixed
Class: SECURITY

The cause and the fix are [G1](G1-variable-beats-data-dir-flag.md)'s.

**Test.** `FlagsAndVariables.AFlagBeatsItsVariableInEitherCommand`.

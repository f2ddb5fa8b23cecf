# F25: a TOML key of 200,000 parts crashed `init` and `chain apply`

Status: fixed

**Found by.** A tester (a model), in the round's first check. Its figures are not our own runs.

**How it showed.** `guards/deep_key_crashes_cli`: a segmentation fault.

**Cause.** toml++ 3.3 limits nested values but not the parts of a dotted key, and recurses over them.

**Fix.** A scan that skips strings and comments refuses a key of over 16 parts, with its line. Counting a line's dots would have
been shorter, but a long list of addresses has thousands, and nested arrays can spread one key's depth over many lines.

**Test.** `TomlReader.RefusesAKeyOfVeryManyPartsAndNoOtherDots`.

**Cost.** None.

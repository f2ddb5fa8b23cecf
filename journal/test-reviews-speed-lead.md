# A second reading of the busy server's spells and thrifty MACs

A developer (a model) that had not written them read 13d30a98, 7c3f1a23, c2c38bd6, 944c72b2 and bca84b59. It ran only the benches of [where-the-time-goes.md](where-the-time-goes.md).

- **The bound of 2^-32 holds with cut spells.** The numerator and the mean of a bet use one function of the opening time. Its share of cuts is learned only after the bet, from symbols that have been bet on.
- **`NoisyGatesTest`** is as strict again as before 3a0bbda8. `SpreadTest::flood_while` sends what it did unless it is given a size.
- **`N7406_ReadsSpellsThatAreEndedEarly`** has a narrow margin: 0.58, against 0.55 without the fix. It is seeded, so it is steady.
- **N7406's target was 99% in six runs of six.** On idle cores 69ffc928 had 98.4, 100, 99.9, 99.95, 99.3 and 100%. The three of 144d76e4 between them had 99.2% or more, so that machine did not show the bug at all.

# G6: the lab's checker called right verdicts wrong for packets that passed the tagger unlogged, and read no keys

Status: fixed

The design is in [true-fates.md](../true-fates.md). The tests are `CheckerTest.G6_*` and `Live.G6_*`.

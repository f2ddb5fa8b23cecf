# N4751: At thousands of packets a second, an honest function with `normalize` can be accused of altering or adding a few packets, above all if it also rejects.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), in simulated time. It ran the stories of `SeededPermissions` at 11,000 packets/s in place of 400. We did not run them on ee3e5331.

**How it showed.** With `normalize` and `reject`, no fault and no deed, 3 of 6 stories of 8 s had two or three findings of `modify` at the firewall. All three had a delay of 150 ms in the function, and the three others 5 ms or less.
The two findings that we read were on the server's side of new TCP connections, so they are probably resets for blocked SYNs. With `normalize` alone 5 such stories had none.

With a tap's restart and crashes added, over ten stories had a false `modify` or `inject` there, each with `normalize`, and some without `reject`. One named fragments. None of 131 stories without `normalize` had one.

**Cause.** We guessed at the resets, and were wrong: every accused packet was a bare acknowledgement. While its direction's offset is unknown, a witness guesses which of several left, and later excuses as many as it has guessed.
That excuse first checks that the packet could be a member. With the offset unknown it assumed 0, which the other direction's known offset then ruled out. So the excuse was never given.
`reject` made wrong guesses likelier, since an answer that jumps the queue makes all older packets seem overtaken.

**Rule.** An acknowledgement whose offset is unknown rules no member out. The number of excuses is unchanged.

**Test.** `SeededStories.N4751_*` was the expected failure. With the fix, none of 32 stories with `normalize` at that rate had a finding, 18 of them with a restart or a new key. The tester's story with fragments was not kept, so we did not run it.

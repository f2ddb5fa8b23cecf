# Reviews of the tests that issue 42 changed

The reviewer is a model, and wrote none of these tests. It read the changes from `2904ccd1` to `408e5da6`, and ran none of them.

## Refused

**`check_trouble` in `lab/netns/watched.sh`.** The old test was wrong, since pings that the tagger sheds are in no block. But the new one is looser. It adds all that the tagger left unlogged
in the whole step, which includes a transfer of over 40,000 packets, as soon as any record of the tagger's touches the pings' time. Then the bound of 600 holds whatever became of the pings.
It should count from just before the pings.

## Accepted

- **`overflow` at 150 Mbit/s.** The test assumed rings that never grow. It sends the same bytes, and still demands that the tap missed packets and that they read `tap_overflow`.
- **`unwatched()` takes a doubt with a count.** That is the new form of a bypass, and a doubt of 0 does not pass. It does not check that the count covers the frames that were missed.
- **`HonestAuditTest` and `GatesTest`** are stricter: the first refuses doubts too, and the second any distrust.

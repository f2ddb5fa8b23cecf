# N710: a copy that a witness saw leave before it entered was taken for a blocked copy's return

Status: fixed

**Found by.** A developer (a model), in 42,000 simulated seeds from 10,000,001 at `506842e`. It was not shown on the real programs.

**How it showed.** At a watched firewall, on untouched traffic: a false `modify` (10019823, 10027564), a policy drop in a block that had none (10010463, 10013304, 10030061), and
`no_evidence` long after any fault (12 seeds, such as 10024800). Those were most of [K57](K57-unknown-or-behind-after-faults.md).

**Cause.** A witness may see a packet leave up to 1 ms before it sees it enter ([N169](N169-ack-seen-leaving-first.md)). If an identical packet had been blocked in the last 30 s, it marked this one as that one's return.
The entry that followed then never left. The verifier had a return and a loss of one connection at one moment, and took them for an altered packet, or for a rival of one.

The earlier guess in K57, that a replay on the first link made the rival, was wrong. All of these seeds have watching taps.

**Fix.** If the packet is seen to enter within that millisecond, the mark is taken back and the blocked copy is awaited again.
A mark in a run that a pull has closed meanwhile stands, since it may have been read. One policy drop is then counted too many.

**Test.** `WitnessTest.ACopyThatIsSeenLeavingFirstIsNotABlockedOnesReturn`, and `AReturnThatHasBeenReadStands` for the balance. The seeds pass.

**Cost.** A true return that is followed within 1 ms by a new copy is marked when that copy leaves.

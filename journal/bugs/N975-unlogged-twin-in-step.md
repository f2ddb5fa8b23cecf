# N975: A dropped packet's block can stay clean if a firewall held it and its unlogged twin until they counted as blocked.

Status: limit

**Found by.** A developer (a model), in played chains. It is what remains of [N970](N970-unlogged-twin-arrives-later.md) and [N973](N973-unlogged-twin-takes-the-drop.md), whose lost scripts may have shown one of these cases.

**How it showed.** The dropped copy's block is vouched for in three cases. A quick first link holds the unlogged copy until the logged one is sent. Or the unlogged one follows the dropped one so soon that it does not seem late, as 1 and 20 ms did.
Or a function with `may_drop` holds both for over 600 ms while others pass, and the drop after it is told as a stray.

**Cause.** In the first two, the logs are those of a link that lost the unlogged copy and delivered the logged one, and the block's bytes did all arrive. In the third, the block has its verdict before the drop.

**Fix.** None. Doubting every block beside an unlogged packet that never showed mended the second case, but `verify_tests` objected that it spoils blocks without cause. For the first, every block after a restart would be unknown. A longer wait would make verdicts late.

**What is left, now that the verifier is [deciding by counts](../deciding-by-counts.md).** The first two cases are mended, since nothing is vouched for in a gap's shadow. In the third the firewall holds the logged copy past its limit, so it
counts as blocked, whatever its twin does. That is [K3](K3-blocked-packet-turns-up-late.md).
Checked by a reviewer (a model) that did not write it.

**Test.** `StandIns.N975_*` for the first two, and `StandIns.Open_N975_NorDoesOneThatTheFirewallLetsGoMuchLater`.

The proof was checked by a reviewer (a model) that did not write it.

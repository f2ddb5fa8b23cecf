"""V707. A `blackout` says that a function let nothing through for 2 s (tenants.md, Incidents). A wrong clock may cost
time or coverage, and never a right answer (the brief, Promises).

A chain has taggers on two servers. The firewall passes one guest throughout, at 30 packets/s. By its rules it blocks
another guest on each server, which asks for the same service. The second server's wall clock is 10 s fast. The
fault stands if there is a critical `blackout`, although packets reached the sink in every half second.

Control: both clocks are right.
"""

from harness import CONTROL, TWO_TAGGERS, chain, count_of, main, shell, time
from testbed.clocks import faked

ERROR = "+0" if CONTROL else "+10"


def scene(cluster):
    cluster.apply(chain(TWO_TAGGERS, function="may_drop = true"), "--wait")
    shell(*"tc filter add dev fb-in egress protocol ip u32 match ip sport 4002 0xfffe".split(),
          *"action mirred egress redirect dev lo".split())
    pushed = cluster.webhook("--severity", "critical")
    cluster.stream(30)
    time.sleep(5)
    cluster.stream(100, "gen1", 4002), cluster.stream(100, "gen2", 4003)
    counts = [time.sleep(0.5) or count_of("sink1") for _ in range(95)]
    assert len(set(counts)) == len(counts), "nothing passed for a moment"
    cluster.settle()
    blackouts = cluster.lines("incidents", "--all", "--type", "blackout")
    return bool(blackouts), (
        f"with a clock off by {ERROR} s, {counts[-1] - counts[0]} packets passed without a pause, and there were "
        f"{len(blackouts)} critical blackouts and {len(pushed)} pages, such as "
        f"{[each['summary'] for each in blackouts[:1]]}"
    )


main(scene, taggers=2, environments={"tagger-2": faked(FAKETIME=ERROR)})

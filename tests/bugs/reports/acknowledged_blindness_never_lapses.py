"""V709. An acknowledgement holds until the incident's harm grows tenfold (tenants.md, Incidents).

A chain has taggers on two servers, and the second one's dies while its guest goes on sending. After 12 s the tenant is
paged, and acknowledges the `coverage_lost` warning. The tagger stays dead for eleven times as long. The fault stands if
`incidents --severity warning --unacknowledged` then lists nothing, and the pager has got nothing more about it.

Control: the witness is blind for as long instead, since its interface is missing, so the tagger counts the
unchecked packets. The acknowledgement then lapses.
"""

from harness import CONTROL, TWO_TAGGERS, chain, count_of, main, time, wait_for


def scene(cluster):
    pushed = cluster.webhook("--severity", "warning")
    if CONTROL:
        cluster.apply(chain(TWO_TAGGERS).replace("fb:rx", "missing:rx"))
    else:
        cluster.apply(chain(TWO_TAGGERS), "--wait")
    cluster.stream(300, "gen2", 4001)
    if not CONTROL:
        time.sleep(5)
        cluster.kill("tagger-2")
    began, before = time.time(), count_of("sink1")
    first = wait_for(lambda: [each for each in pushed if each.get("reason") == "tap_blind"], 30, "a page")[0]
    said = cluster.cli("acknowledge", first["id"], "a planned restart").stdout.strip()
    at, seen, told = time.time() - began, count_of("sink1") - before, len(pushed)
    time.sleep(min(10.5 * at, 150) + 3)
    unchecked = count_of("sink1") - before
    assert unchecked > 10 * seen, (at, seen, unchecked)
    (now,) = cluster.get(f"/v1/incidents?id={first['id']}")["incidents"]
    waiting = cluster.lines("incidents", "--severity", "warning", "--unacknowledged")
    return not waiting and len(pushed) == told, (
        f"{said!r} after {at:.0f} s and {seen} unchecked packets; after {time.time() - began:.0f} s and {unchecked}, "
        "it reads "
        f"{now.get('acknowledged')}; {len(waiting)} warnings are unacknowledged, and {len(pushed) - told} more were "
        "pushed"
    )


main(scene, taggers=2)

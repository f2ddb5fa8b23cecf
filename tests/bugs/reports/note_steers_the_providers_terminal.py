"""V710. Users' text stays text. Names may not hold U+0080 to U+009F, "which a terminal may obey as it does an escape"
(check_name), and a note's other control characters are printed as JSON escapes.

A tenant with a `respond` key acknowledges an incident, with a note that holds U+009B 1 A U+009B 2 K: one line up, and
erase it. The fault stands if the operator's `incidents` prints U+009B as it is.

Control: the note has ESC [ in place of U+009B.
"""

from harness import CONTROL, chain, frame, main, time, wait_for, writer

START = "\x1b[" if CONTROL else "\u009b"


def scene(cluster):
    cluster.apply(chain(), "--wait")
    cluster.stream(300)
    time.sleep(6)
    writer("fb-in").send(frame(0, 7))
    (incident,) = wait_for(lambda: cluster.lines("incidents", "--type", "tampering"), 20, "the incident")
    key = cluster.cli("key", "add", "pager", "--scope", "respond").stdout.strip()
    done = cluster.cli("acknowledge", incident["id"], f"seen{START}1A{START}2K", token=key)
    printed = cluster.run("incidents", "--type", "tampering").stdout
    return START in printed, (
        f"`acknowledge` exits {done.returncode}; the operator's line ends with {ascii(printed[-50:])}"
    )


main(scene)

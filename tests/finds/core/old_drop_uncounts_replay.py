"""H104. verdicts.md: only "A dropped packet that turns up within 30 s is not also an injection". The brief, promise
3: "Copies are matched within a stated time window, inside which a drop and a replay may cancel."

A link drops one copy of a keepalive, and 41 s later sends another twice. The control drops none. """

# Open: H104
# Shows: by timing
import itertools

from harness import CONTROL, Chain, Rig, main, need, port_of, show, udp


def job():
    chain, numbers = Chain("c"), itertools.count()

    def link(frame, out):
        number = next(numbers) if port_of(frame) == 4500 else None
        for _ in range({1: int(CONTROL), 42: 2}.get(number, 1)):
            out(frame)

    chain.at["link 1"] = link
    with Rig(chain) as rig:
        rig.background(chain, 100, 47)
        rig.stream(chain, 1, 0, 45, lambda n: udp(4500, b"keepalive"))
        rig.run(52)
        rows = [row for row in rig.verdicts(chain) if row["last"] > 40]
    need(next(numbers) == 45, "the keepalives did not reach the link")
    show(row for row in rows if row["first"] < 42.1 and row["last"] > 41.9)
    counted = [each["kind"] for row in rows for each in row["findings"] for _ in range(each["packets"])]
    print(f"expected the replay to count as one injection; got {counted}")
    return counted != ["inject"]


main(job)

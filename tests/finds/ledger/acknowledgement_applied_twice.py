"""H504. An acknowledgement that a gateway retries is applied twice, and wipes out a later one that was confirmed.

Promise (docs/replication.md, "Reads and retries"): "A command can therefore be committed twice, and each state machine
refuses or ignores the repeat." And docs/api.md, "Incidents": its note "replaces any earlier one".

Trigger: the leader's answers to one gateway are lost for a moment, and the leader then dies. Ann's note is saved and
shown, Bob's replaces it and is confirmed, and the gateway's retry puts Ann's back. With --control no answer is lost.
"""

# Open: H504
# Shows: by timing
import threading
import time

from harness import CONTROL, FRONT2, chain, main, need, say, tampering, wait


def scene(f):
    f.nodes["gateway-2"] = dict(role="gateway", host=FRONT2)
    f.chains = chain(function=True)
    f.boot()
    f.harm = tampering(modify=0.05)
    f.traffic()
    name = need(lambda: f.incidents("?type=tampering"), 30, "an incident")[0]["id"]
    f.vnis = []
    time.sleep(5)
    path = f"/v1/incidents/{name}/acknowledgement"

    def note():
        return (f.must(f"/v1/incidents?id={name}", host=FRONT2)["incidents"][0].get("acknowledged") or {}).get("note")

    # The gateway first reads the incident, and then writes. Only the answer to the write is to be lost. So the leader's
    # first long answer passes (the incident, made long by a note), and then the link goes dead in that direction.
    for attempt in range(6):
        assert f.healthy()
        leader = f.group(1)["leader"]
        f.must(path, "PUT", {"note": "x" * 1000})
        if not CONTROL:
            f.nft(
                (
                    f"meta skgid {f.gid('gateway')} ip daddr {f.nodes[leader]['host']} tcp dport 7500 ct mark 0 ct mark"
                    " set 1"
                ),
                "tcp sport 7500 ct mark 2 drop",
                "tcp sport 7500 ct mark 1 meta length > 1000 ct mark set 2",
            )
        ann, bob, answer = f"Ann {attempt}: looking into it", f"Bob {attempt}: a real attack, ticket 4711", []
        request = threading.Thread(target=lambda: answer.append(f.ask(path, "PUT", {"note": ann})[0]))
        request.start()
        ann_shown = wait(lambda: note() == ann, 0.6, 0.01)
        if ann_shown:
            f.must(path, "PUT", {"note": bob}, host=FRONT2)
            assert note() == bob
        f.stop(leader, kill=True)
        request.join()
        f.mend()
        time.sleep(2)
        last = note()
        say(f"Ann's was shown: {bool(ann_shown)}; her one request got {answer[0]}; the note is now {last!r}")
        if ann_shown and (last != bob or attempt >= 2):
            return (
                last != bob,
                (
                    f"Ann's note was shown, then Bob's was confirmed and shown; expected {bob!r} to stay, and read"
                    f" {last!r}"
                ),
            )
        f.start(leader)
    raise AssertionError("Ann's note was never saved in time")


main(scene)

"""N2000. verdicts.md: a tap that was down excuses extra packets on the hop below "for 3 s more", and an excused
extra packet is a stray, which "keeps the block of its time from being clean".

The witness of `fw` restarts. The link below it keeps the 200 packets that it passes from 1.5 to 2.5 s later, and sends
them all again at 3.8 s, when the excuse has ended. No function may drop. `--control` restarts nothing.
"""

# Open: N2000
# Shows: by timing
import struct
import time

from harness import CONTROL, Chain, Cluster, main, seconds, show, told, udp, unknown


def restart_witness(cluster, chain):
    """Returns when its new log began."""
    before = time.time()
    cluster.kill("witness-1")
    cluster.start("witness-1")
    while time.time() < before + 20:
        chain.send(9000)
        verdicts = cluster.get("/v1/chains/web/verdicts")["verdicts"]
        lost = [seconds(v["last_time"]) for v in verdicts if unknown(v) and v["packets"] == 0]
        if ends := [end for end in lost if end > before]:
            return ends[0]
        time.sleep(0.01)
    raise TimeoutError("the witness did not return")


def job():
    web = Chain()
    with Cluster(web, ledgers=1, replicas=1) as cluster:
        back = time.time() if CONTROL else restart_witness(cluster, web)
        assert time.time() < back + 1.4, "the restart showed too late"
        while time.time() < back + 1.5:
            web.send(9000)
            time.sleep(0.005)
        kept = []
        for n in range(200):
            time.sleep(max(0, back + 1.5 + n / 200 - time.time()))
            kept.append(web.send(10000 + n))
        time.sleep(max(0, back + 3.8 - time.time()))
        for packet in kept:
            frame = udp(packet["port"], struct.pack("!2I", packet["n"], 0))
            web.carry(packet | {"path": packet["path"][1:]}, frame)
        assert time.time() < back + 4.2, "the replays were late"
        web.traffic(200, 3)
        verdicts = cluster.verdicts(web)
        show(verdicts, back)
        found = sum(told(verdicts)[1].values())
        later = [v for v in verdicts if seconds(v["first_time"]) > back + 1.5]
        clean, doubted = sum(v["verdict"] == "clean" for v in later), sum(map(unknown, later))
        return found < len(kept), (
            f"expected a finding for each of {len(kept)} replays; got {found}. Of the {len(later)} verdicts from the"
            f" first kept packet on, {clean} are clean and {doubted} of unknown contents"
        )


main(job)

"""H1003. docs/kernel-tagger.md: "Where a hold would do harm or have no effect, the tagger holds none of the chain's
packets. `chainwitness status` and its log say why." Trigger: a rightly wired kernel chain falls quiet, and then one
broadcast frame passes. Control: that frame is to one host."""

# Open: H1003
# Needs: cores
# Shows: by timing
import time

from harness import CONTROL, kernel_chain, main, run, send, up, verdicts


def scene():
    up()
    kernel_chain()
    time.sleep(4)
    send(2000)
    time.sleep(4)
    assert any(verdict["verdict"] == "clean" for verdict in verdicts()), "the chain never was clean"
    send(1, **({} if CONTROL else dict(mac="ffffffffffff", to=(255, 255, 255, 255))))
    time.sleep(8)
    status, check = run("status").stdout, run("chain", "check", "feed", "--json", check=False).stdout
    assert "tagger-1" in status and check, (status, check)
    print(status, check)
    blamed = [" ".join(line.split()) for line in status.splitlines() if "filter" in line]
    cannot = "cannot_hold" in check.lower()
    return (
        blamed or cannot,
        f"expected no obstacle, as there is none; status says {blamed}; chain check says cannot_hold: {cannot}",
    )


main(scene)

"""V1107: about 18 s into one tenant's flood its chains are counted, and from then on other tenants' verdicts are far
behind.

It runs `bench overload` for 32 s, where the manual's run ends after 20, with half a core for the server. It looks only
at how long the four quiet tenants' readers are behind, so the lab's jitter does not matter, and allows 10 s because of
K85. In the control the flood is 40,000 packets/s in place of 200,000, and nothing is shed.
"""

import os
import pathlib
import re
import subprocess

from harness import CONTROL, main, seconds

FLOODERS_CHAINS = 16


def test():
    words = ["bench", "overload", "--seconds", "32", "--share", "0.5", "--rate", "40000" if CONTROL else "200000"]
    subprocess.run([LAB, *words, "--data-dir", "data", "--verdict-log", "read.log"], capture_output=True, timeout=170)
    since, longest = {}, 0
    for at, chain, state in re.findall(r"read (\S+): chain-(\d+) is (behind|current)",
                                       pathlib.Path("read.log").read_text()):
        if int(chain) > FLOODERS_CHAINS and state == "behind":
            since.setdefault(chain, seconds(at))
        elif chain in since:
            longest = max(longest, seconds(at) - since.pop(chain))
    counts = sum(log.read_text().count("only counted") for log in pathlib.Path("data/logs").iterdir())
    return longest > 10, f"a quiet tenant was behind for {longest:.1f} s on end; {counts} counts began"


LAB = os.environ["CHAINWITNESS_LAB"] = os.path.abspath(os.environ["CHAINWITNESS_LAB"])
main(test)

"""Checks a live ChainWitness cluster against its promises. See README.md."""

import argparse
import json
import os
import sys
import tempfile
import traceback
from collections import Counter
from pathlib import Path

import checks
import faults
import live
import plant
import record
from topology import ATTACHMENTS

INSIDE = "LIVE_CHECK_IN_NAMESPACE"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=90, help="of traffic")
    parser.add_argument(
        "--load", type=float, default=1, help="multiplies the busy chains' rates; 1 is 5,800 packets/s in all"
    )
    parser.add_argument("--density", type=float, default=1, help="multiplies the rates of tampering")
    parser.add_argument(
        "--jam", action="store_true", help="wipe out the timing of every chain, so that no neighbour can carry a MAC"
    )
    parser.add_argument(
        "--faults",
        nargs="+",
        choices=[*faults.GROUPS, *faults.KINDS],
        default=["all"],
        metavar="KIND",
        help="any of: %(choices)s",
    )
    parser.add_argument(
        "--attach",
        choices=ATTACHMENTS,
        default="inline",
        help="vxlan and plain are the two kinds of point in the kernel",
    )
    parser.add_argument("--certificate-life", default="7d", help="at 60s, every node renews several times in a run")
    parser.add_argument("--retention", type=int, default=0, metavar="SECONDS", help="erase older verdicts; 30 or more")
    parser.add_argument("--nat", action="store_true", help="the firewall has every permission, and translates")
    parser.add_argument("--serial", action="store_true", help="one fault at a time, so that each kind can be timed")
    parser.add_argument(
        "--lying-disks", action="store_true", help="a power cut loses synced writes too; the run must fail"
    )
    parser.add_argument("--repeats", choices=("none", "all"), default="all", help="none makes every packet unique")
    parser.add_argument("--keep", type=Path, metavar="FOLDER", help="leave the record and the logs in this new folder")
    parser.add_argument("--recheck", type=Path, metavar="FOLDER", help="check a kept record, and run nothing")
    parser.add_argument("--plant", action="store_true", help="also plant faults in the record; each must be caught")
    flags = parser.parse_args()
    if not flags.recheck and INSIDE not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {INSIDE: "1"})
    with tempfile.TemporaryDirectory(prefix="live-check-") as scratch:
        folder = (flags.recheck or flags.keep or Path(scratch)).resolve()
        if not flags.recheck:
            folder.mkdir(parents=True, exist_ok=not flags.keep)
            product = Path(os.environ.get("CHAINWITNESS", "build/chainwitness")).resolve(strict=True)
            kinds = [kind for name in flags.faults for kind in faults.GROUPS.get(name, [name])]
            live.run(
                product,
                folder,
                live.Options(
                    flags.seed,
                    flags.seconds,
                    flags.load,
                    flags.repeats == "all",
                    kinds,
                    flags.serial,
                    flags.lying_disks,
                    flags.attach,
                    flags.certificate_life,
                    flags.density,
                    flags.jam,
                    flags.retention,
                    flags.nat,
                ),
            )
        loaded = record.load(folder)
    tally, printed = checks.check(loaded), Counter[str]()
    for fault in loaded.faults:
        times = "".join(
            f"  {name} {took:.2f}" for name, took in checks.cost(tally, fault).items() if loaded.run["serial"]
        )
        print(f"fault {fault.start - tally.start:7.2f} to {fault.repaired - tally.start:7.2f} s  {fault.name}{times}")
    for name, story in tally.violations:
        printed[name] += 1
        if printed[name] <= 20:
            print(f"VIOLATION {name}: {story}")
    planted = plant.run(loaded) if flags.plant else {}
    print(json.dumps(checks.figures(loaded, tally) | planted))
    return 2 if planted.get("planted_missed") else 1 if tally.violations else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)

"""H1001. docs/install.md: "ChainWitness runs on Debian 12"; kernel taps need "Linux 6.1 or later".
docs/kernel-tagger.md: "None passes through the process, so none is lost". Trigger: on Debian 12's own kernel, the
tagger's new bridge, cwhub0, is given an Ethernet address, as Debian's systemd-udevd does to every new bridge. The
tagger is at an rx point. Control: the address is left alone. The programs run in QEMU with no network. This small
system has no udev, so the script sets the address; checker/inside_rx_tagger.sh shows the same with the real one.
Needs qemu-system-x86, cpio, kmod and binutils. It gets the kernel with `apt-get download`, unless
$DEBIAN_KERNEL_DEB names that package's file."""

# Open: H1001
# Needs: cores
# Shows: by timing
import os
import pathlib
import re
import subprocess
import sys
import tempfile
import traceback

BUILD = r"""
set -euo pipefail
if [[ -z ${DEBIAN_KERNEL_DEB:-} ]]; then
  apt-get -qq download "$(apt-cache depends linux-image-cloud-amd64 | awk '/Depends:/ { print $2 }')" 2>/dev/null
fi
dpkg-deb --extract ${DEBIAN_KERNEL_DEB:-linux-image-*.deb} kernel
version=$(ls kernel/lib/modules)
depmod --basedir kernel "$version"
mkdir -p root/{bin,dev,proc,sys,tmp}
strip --strip-debug -o root/bin/chainwitness "$CHAINWITNESS"
for tool in bash mount insmod ip tc cat sleep grep uname; do cp "$(command -v $tool)" root/bin; done
ldd root/bin/* | grep -o '\s/[^ ]*' | sort -u | xargs cp --parents --target-directory root
modprobe --dirname kernel --set-version "$version" --all --show-depends sch_ingress sch_tbf cls_bpf act_mirred ifb macvlan veth tun bridge |
  awk '$1 == "insmod" && !seen[$2]++ { print $2 }' | while read -r module; do cp "$module" root; basename "$module"; done >root/modules
cp init root && chmod +x root/init
(cd root && find . | cpio --quiet --create --format newc) >initrd
timeout 160 unshare -n qemu-system-x86_64 -accel tcg -cpu max -smp 2 -m 2G -display none -nic none -no-reboot -serial stdio \
  -kernel kernel/boot/vmlinuz-* -initrd initrd -append 'console=ttyS0 loglevel=0 panic=-1' </dev/null
"""  # noqa: E501

INIT = r"""#!/bin/bash
export PATH=/bin
mount -t proc none /proc; mount -t sysfs none /sys; mount -t devtmpfs none /dev; mount -t tmpfs -o size=8G none /tmp
for module in $(cat /modules); do insmod /$module; done
cd /tmp
ip link set lo up
echo 1 >/proc/sys/net/ipv6/conf/default/disable_ipv6
ip link add name sw type bridge mcast_snooping 0
ip link set dev sw up
ip link add name near up type veth peer name far
ip link add name dst up type veth peer name out
for port in far out; do ip link set dev $port master sw up; done
ip address add 192.0.2.1/24 dev near
echo 'groups = 1
replicas = 3
node = [{role = "tagger"}, {role = "exit"}, {role = "verifier"}, {role = "ledger", count = 3}, {role = "gateway"}]
tenant = [{name = "acme"}]
chain = [{tenant = "acme", name = "web", vni = 100, tagger = "tagger", tagger_at = ["far:rx"], exit = "exit", exit_at = ["out:tx"]}]' >cluster.toml
chainwitness up cluster.toml >up.log 2>&1 &
until grep -q 'is up' up.log && [[ $(tc filter show dev out egress) && $(tc filter show dev far ingress) ]]; do
  ((SECONDS < 90)) || { cat up.log chainwitness-data/logs/taps*; sleep 1; exit; }
  sleep 1
done
ip neighbour replace 192.0.2.2 lladdr 02:00:00:00:00:02 dev near
((CONTROL)) || ip link set dev cwhub0 address 7a:1c:22:90:4e:05
sleep 4
exec 3>/dev/udp/192.0.2.2/5004 4</dev/udp/127.0.0.1/9
for ((i = 0; i < 1000; ++i)); do echo "packet $i" >&3; read -rt 0.005 -u 4; done
sleep 5
chainwitness incidents --type drop 2>&1 | cat
echo "Linux $(uname -r): sent $(cat /sys/class/net/near/statistics/tx_packets), arrived $(cat /sys/class/net/dst/statistics/rx_packets)"
sleep 1
"""  # noqa: E501

try:
    os.environ["CHAINWITNESS"] = os.path.abspath(os.environ["CHAINWITNESS"])
    with tempfile.TemporaryDirectory(prefix="cw-") as root:
        pathlib.Path(root, "init").write_text(INIT.replace("CONTROL", str(int("--control" in sys.argv))))
        said = subprocess.run(
            ["bash", "-c", BUILD], cwd=root, stdout=subprocess.PIPE, text=True, errors="replace"
        ).stdout
    print(said.split("Kernel panic")[0])
    linux, sent, arrived = re.search(r"Linux (\S+): sent (\d+), arrived (\d+)", said).groups()
    assert int(sent) >= 1000
    code = int(int(arrived) < int(sent))
    print(f"{'BUG' if code else 'ok'}: on Linux {linux}, expected all {sent} packets to arrive; {arrived} did")
except Exception as error:
    traceback.print_exc()
    print(f"the harness failed: {error!r}")
    code = 2
sys.exit(code)

#!/usr/bin/env bash
# Follows docs/deploying.md under a real systemd. boot.sh runs it at each boot of its virtual machine.
set -euo pipefail
export CHAINWITNESS_DATA=/var/lib/chainwitness
cd /root

cut_the_power() {
  sleep 2 # For the serial line.
  echo b >/proc/sysrq-trigger
}
trap 'echo "FAILED: $BASH_COMMAND"; cat said; journalctl -n 20 -u "chainwitness*"; cut_the_power' EXIT

# Emulated nodes can be too slow to keep a leader, so any call to the cluster may need repeating.
eventually() {
  local deadline=$((SECONDS + 240))
  until "$@" >said 2>&1; do
    ((SECONDS < deadline)) || return 1
    sleep 1
  done
}

# Before Linux 6.5 a kernel tagger holds nothing for a sender of raised priority, which the lab takes if it may.
send() { setpriv --bounding-set -sys_nice chainwitness-lab send "$@"; }

all_up() { [[ $(chainwitness status) == "13 of 13 nodes up"* ]]; }
save_verdicts() { chainwitness observe web --all --json >"$1"; }
clean_blocks() { grep -c '"verdict":"clean"' verdicts || true; }
pid_of() { systemctl show --value --property MainPID "$1"; }
runs_anew() { [[ $(pid_of "$1") != @(0|"$2") ]]; }

gains_clean_blocks() {
  chainwitness-lab send --tagger 127.0.0.1:7100 --vni 100 --rate 150 --seconds 10
  save_verdicts verdicts && (($(clean_blocks) > $1))
}

expect_main_job() {
  eventually all_up
  eventually save_verdicts verdicts
  eventually gains_clean_blocks "$(clean_blocks)"
  echo "ok: $1; $(clean_blocks) clean blocks"
}

# More often than systemd's default limit on restarts allows.
crash_often() {
  local pid
  for _ in {1..7}; do
    pid=$(pid_of "$1")
    kill -KILL "$pid"
    eventually runs_anew "$1" "$pid"
  done
}

# The unit's capabilities are enough for taps in the kernel, and this kernel takes their programs.
expect_kernel_taps() {
  ip link add name near up type veth peer name far
  ip link set far up
  for device in near far; do tc qdisc add dev $device clsact; done
  ip address add 192.0.2.1/24 dev near
  ip neighbour add 192.0.2.2 lladdr 02:00:00:00:00:02 dev near
  eventually chainwitness chain add watched --tenant default --vni 200 --max-delay 20ms \
    --tagger tagger-1 --tagger-at near:tx:4789 --exit exit-1 \
    --exit-at "far:rx:4789 from 192.0.2.1 to 192.0.2.2 mac 02:00:00:00:00:02"
  eventually is_watched
  eventually chainwitness chain remove watched
  echo "ok: taps in the kernel, on Linux $(uname -r)"
}

is_watched() {
  send --tagger 192.0.2.2:4789 --vni 200 --rate 150 --seconds 10
  chainwitness observe watched --all --json >its-verdicts && grep -q '"verdict":"clean"' its-verdicts
}

# expect_no_harm POINT VNI. The host's udev meddles with each device that a tagger makes. The frames go from src to in,
# over a bridge, and from out to dst.
expect_no_harm() {
  echo 1 >/proc/sys/net/ipv6/conf/default/disable_ipv6
  ip link add name switch up type bridge mcast_snooping 0
  ip link add name src gso_max_segs 1 up type veth peer name in
  ip link add name dst up type veth peer name out
  for port in in out; do ip link set dev $port master switch up; done
  for device in "${1%:*}" out; do tc qdisc add dev "$device" clsact; done
  udevadm settle
  ip address add 198.51.100.1/24 dev src
  ip neighbour add 198.51.100.2 lladdr 02:00:00:00:00:02 dev src
  eventually chainwitness chain add "vni-$2" --tenant default --vni "$2" --max-delay 20ms \
    --tagger tagger-1 --tagger-at "$1" --exit exit-1 --exit-at out:tx
  eventually is_mostly_clean "vni-$2"
  [[ $(</sys/class/net/dst/statistics/rx_packets) == "$(sent)" ]]
  [[ $(<its-verdicts) != *'"verdict":"tampered"'* ]]
  echo "ok: with a tagger at $1, all $(sent) packets arrived, and $(clean_packets) are clean"
  eventually chainwitness chain remove "vni-$2"
  for device in src dst switch; do ip link delete dev $device; done
}

sent() { cat /sys/class/net/src/statistics/tx_packets; }

clean_packets() {
  sed -n 's/.*"packets":\([0-9]*\),"verdict":"clean".*/\1/p' its-verdicts | awk '{ n += $1 } END { print n + 0 }'
}

is_mostly_clean() {
  send --tagger 198.51.100.2:5004 --vni 1 --rate 150 --seconds 10
  sleep 3
  chainwitness observe "$1" --all --json >its-verdicts && (($(clean_packets) > $(sent) / 2))
}

first_boot() {
  systemd-analyze verify chainwitness.service chainwitness@tagger-1.service
  systemctl enable --now chainwitness
  eventually all_up
  [[ $(stat --format %U "/proc/$(pid_of chainwitness)") == chainwitness ]]

  # An emulated machine is slow to wake.
  chainwitness chain list --toml | sed '/^max_delay/d; $a max_delay = "20ms"' >chains.toml
  eventually chainwitness chain apply chains.toml
  expect_main_job "chainwitness.service"
  expect_kernel_taps
  expect_no_harm in:rx 201
  expect_no_harm src:tx 202
  crash_often chainwitness
  expect_main_job "after crashes"

  local pid
  pid=$(pid_of chainwitness)
  dpkg --install chainwitness.deb >/dev/null
  [[ $(pid_of chainwitness) == "$pid" ]]
  echo "ok: an upgrade restarts nothing"

  eventually save_verdicts shown
  sync shown /etc/systemd/system/multi-user.target.wants /var/lib/dpkg/status
}

second_boot() {
  expect_main_job "after a power cut"
  cmp --bytes "$(stat --format %s shown)" shown verdicts
  echo "ok: the $(wc -l <shown) verdicts shown before it are the same"

  systemctl disable --now chainwitness
  [[ $(systemctl show --value --property Result chainwitness) == success ]]
  local units=()
  for identity in "$CHAINWITNESS_DATA"/identities/*.pem; do units+=("chainwitness@$(basename "$identity" .pem)"); done
  systemctl enable --now --quiet "${units[@]}"
  expect_main_job "one unit a node"
  crash_often chainwitness@tagger-1
  expect_main_job "after a tagger's crashes"

  # What root writes there must not lock the nodes out.
  printf '[[node]]\nname = "extra"\nrole = "verifier"\nport = 7450\n' >>"$CHAINWITNESS_DATA/chainwitness.toml"
  chainwitness init >/dev/null
  systemctl start chainwitness@extra
  eventually chainwitness node drain extra
  echo "ok: a node added by root"

  dpkg --purge chainwitness >/dev/null
  [[ -z $(systemctl list-units --state active --no-legend 'chainwitness*.service') ]]
  [[ -z $(find /etc/systemd -name 'chainwitness*') && -d $CHAINWITNESS_DATA/state/ledger-1/store ]]
  echo "ok: a purge stops the nodes and leaves the data"
}

if [[ -e shown ]]; then second_boot; else first_boot; fi
echo PASSED
cut_the_power

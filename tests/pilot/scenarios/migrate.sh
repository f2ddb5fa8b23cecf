#!/usr/bin/env bash
# The firewall moves to another server under traffic, with its address. Its old server is then shut down.
# shellcheck source=tests/pilot/provider.sh
source "$(dirname "$0")/../provider.sh"

move() {
  plug fw2 s5 2 3
  firewall fw2
  await "the new port to be watched" cw status --check
  locate fw2 s5 2
  sleep 4
}

shut_down() {
  inside s2 ip link delete fw
  sleep 8
  kill "${supervisors[s2]}"
  sleep 12
}

build_provider witness:s5
{
  head_of_chain && one_tagger && one_exit && function_of fw fw:s2:2 fw2:s5:2 && firewall_rights
  one_function ips s3 3 && one_function dpi s4 4
} | apply
start_traffic
honest "the new port is not there yet" sleep 4
# The way's delay changes at the move, which may cost a MAC or two.
PILOT_TIMING='' honest "the move leaves no gap" move
honest "the old port and server go" shut_down
caught s5 "iifname fw2 drop" "drop fw[s5]>ips"

#!/usr/bin/env bash
# Two entries and exits, ECMP, a routed hop and a selector at once. Each of the nodes is killed in turn.
# shellcheck source=tests/pilot/provider.sh
source "$(dirname "$0")/../provider.sh"

kill_each_node() {
  local each node
  for each in "${servers[@]}"; do
    for node in $(pgrep --parent "${supervisors[$each]}"); do
      kill -KILL "$node"
      sleep 1.5
    done
  done
  await "the cluster" cw status --check
  await "the shadows to pass" has_verdict_after "$(clock) + 5" '.packets > 0'
}

build_provider {tagger,exit,witness,verifier}:s5
guest dpi2 s5 5 1
second_edge dpi dpi2
router_on s4 40 4
steer ips 40 5
inside fw ip rule add not ipproto tcp iif a table 7
inside fw ip route add default table 7 nexthop via "$(address 40)" nexthop via "$(address 5)"
{
  head_of_chain && two_edges && the_firewall
  one_function ips s3 3 && echo 'select = ["tcp"]'
  function_of dpi dpi:s4:4 dpi2:s5:5 && echo 'routed = true'
} | apply
ask client2
start_traffic
honest "all at once" sleep 6
kill_each_node
honest "after the kills" sleep 6
caught s2 "iifname fw ether daddr set $(mac 1)" "reroute dpi" client2

#!/usr/bin/env bash
# Two tenants' chains have the same points. One has the client's prefix, and the other the second client's.
# shellcheck source=tests/pilot/provider.sh
source "$(dirname "$0")/../provider.sh"

# shellcheck disable=SC2119
build_provider
end_host client2 edge 203.0.113
selecting() {
  one_tagger && one_exit && echo "select = [\"net $1\"]"
  the_firewall && one_function ips s3 3 && one_function dpi s4 4
}
{
  head_of_chain && selecting 192.0.2.0/24
  printf '[[tenant]]\nname = "other"\n[[chain]]\ntenant = "other"\nname = "mail"\nvni = 101\n' && selecting 203.0.113.0/24
} | apply
ask client2
start client2 ping -nq -i 0.05 "$client"
start_traffic
chain=mail honest "the second tenant" sleep 5
honest "the first tenant" sleep 5
chain=mail caught s3 "iifname ips $alter" "modify ips>dpi" client2
honest "the first tenant, after a deed to the second" sleep 1

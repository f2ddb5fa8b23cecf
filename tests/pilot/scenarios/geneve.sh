#!/usr/bin/env bash
# The link from fw to ips is Geneve between two Open vSwitches in user space, with OVN's option for logical ports.
# The witnesses watch the tunnel, whose cable crosses a switch on s5.
# shellcheck source=tests/pilot/provider.sh
source "$(dirname "$0")/../provider.sh"

ovs() { inside "$1" env OVS_RUNDIR="$work/ovs-$1" "ovs-$2" "${@:3}"; }

# tunnel_end SERVER OWN OTHER
tunnel_end() {
  local folder=$work/ovs-$1
  mkdir "$folder"
  ovsdb-tool create "$folder/conf.db"
  OVS_RUNDIR=$folder start "$1" ovsdb-server "$folder/conf.db" --remote="punix:$folder/db.sock"
  await "the switch's database" ovs "$1" vsctl --no-wait init
  OVS_RUNDIR=$folder start "$1" ovs-vswitchd --disable-system
  inside "$1" ip link add tep up mtu 1700 type veth peer name "tep-$1" mtu 1700 netns "$prefix-s5"
  inside s5 ip link set "tep-$1" master cable up
  inside "$1" tc qdisc add dev tep clsact
  inside "$1" ip link add to-ovs master br0 up type veth peer name to-br0
  inside "$1" ip link set to-br0 up
  inside "$1" bridge link set dev to-ovs learning off flood off mcast_flood off bcast_flood off
  inside "$1" ethtool -K to-ovs tx off >/dev/null
  ovs "$1" vsctl add-br phy -- set bridge phy datapath_type=netdev "other-config:hwaddr=$(mac "$2")" -- add-port phy tep \
    -- add-br int -- set bridge int datapath_type=netdev -- add-port int to-br0 \
    -- add-port int gnv -- set interface gnv type=geneve "options:remote_ip=198.19.0.$3" options:key=7
  inside "$1" ip address add "198.19.0.$2/24" dev phy
  inside "$1" ip link set phy up
  ovs "$1" ofctl add-tlv-map int '{class=0x102,type=0x80,len=4}->tun_metadata0'
  ovs "$1" ofctl add-flow int 'in_port=to-br0,actions=set_field:0x20003->tun_metadata0,output:gnv'
}

# shellcheck disable=SC2119
build_provider
inside s5 ip link add cable up type bridge
tunnel_end s2 22 23
tunnel_end s3 23 22
await "the tunnel's far end" inside s2 ping -c 1 -W 1 198.19.0.23
inside s2 bridge fdb replace "$(mac 3)" dev to-ovs master static sticky
await "the tunnel" inside client ping -c 1 -W 1 "$server"
{
  head_of_chain && one_tagger && one_exit && echo "select = [\"net $server\"]"
  the_firewall | sed 's/fw:rx/tep:tx:6081 vni 7/'
  one_function ips s3 3 | sed "s/ips:tx [^\"]*/tep:rx:6081 vni 7 from 198.19.0.22 to 198.19.0.23 mac $(mac 23) options 01028001xxxx0003/"
  one_function dpi s4 4
} | sed 's/:tx mac [^"]*/:tx/' | apply
start_traffic
honest "through the tunnel" sleep 5

# The switch sends a packet to another logical port.
inside s5 nft "add table bridge tamper; add chain bridge tamper in { type filter hook prerouting priority filter; }
  add rule bridge tamper in udp dport 6081 @th,480,16 6090 @th,184,8 set 4"
send 6090 secret
is_the_deed "modify fw>ips"

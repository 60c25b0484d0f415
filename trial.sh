#!/bin/bash
cd "$(dirname "$0")"; n=$(( $(cat /tmp/slot 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/slot
sed 's/^hosts = 2/hosts = 1\nnvm_direct = true\nnvm_read_us = 0\nnvm_write_us = 0/' workloads/servers.toml > workloads/d.toml
sed 's/^duration_s = 60/duration_s = 32/' workloads/servers.toml > workloads/s.toml
r() { e=$1; s=$2; shift 2; rm -f o.json; env $e timeout 110 build/tierswap bench workloads/$s.toml "$@" --json o.json > o.txt 2>&1 || tail -c 300 o.txt
python3 -c "
import json;j=json.load(open('o.json'));print('$e $*',j['stall'],[j['tiers'].get(t,{}).get('demand_swap_ins') for t in('dram','local','pool')],j['fault_us']['count'],j['prefetch'],j['bytes']['nvm_written']>>20,j['bytes']['pingpong']>>20,j['wrong'],j['lost'])"
grep -A$L 'Stall by cause' o.txt | tail -n +2 | tr -s ' '; }
L=10
case $n in
1) r A=1 d --peer linux;;
2) r COLD=0.08 d;;
3) r A=1 d --peer linux --limits shared;;
4) r COLD=0.08 d --limits shared;;
5) L=5; r OLD=1 s; r "COLD=0.08 RATE=100" s;;
6) L=5; r A=1 s; r "COLD=0.08 RATE=3" s;;
esac; true

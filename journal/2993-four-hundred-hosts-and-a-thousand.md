# 2993. Four hundred hosts, and a thousand

## The questions for separate machines

1. Do 400 hosts of each kind do 99% of their load on eight pool nodes, in three runs of three, through a storm and a node's loss of power? No read may be wrong or wait 1 s. [The last answer](2753-four-hundred-hosts-on-eight-nodes.md) was no, and the nodes' links were limited by packets. Does gathering reads change that, and how soon are 12,000 VMs admitted now?
2. Do 1,000 hosts do so on 20 nodes? Do the cost of lists, grants and pings for each node, and the time of `status`, stay flat? After a general power cut, when does the last host serve?

One machine holds about 100 emulated hosts, gives all nodes and etcd one disk, and has no link that can be saturated. The scripts were rehearsed there.
The smallest set for the first question is eight nodes of eight cores, three etcd members of four, and twenty machines of eight for the hosts. Sixteen of those were 81 to 96% busy with swap disks. The second needs 20 nodes, and 40 machines for the hosts.

# 2753. Four hundred hosts on eight nodes

## The question for separate machines

Do 400 hosts of each kind, with memory guests and with swap disks, do 99% of their load on eight pool nodes in three runs of three? Each read must be right and no fault may wait 1 s, while a node loses power at the peak and is repaired.
As much of a storm is added as the network carries. How much is that, and where does the time go?

One machine cannot answer it. Thirty-two cores hold about 100 emulated hosts and their two nodes ([486](486-a-fleet-across-machines.md)), all nodes then share one disk, and a witness never has its 200 hosts.
The last runs on separate machines did 72 to 100% of the load, with segments an eighth of the real size and buffered files, and tried only 128 hosts with swap disks.

The smallest set of machines that answers it is that of 486: eight nodes of eight cores, three etcd members of four, and sixteen machines of eight cores with 25 hosts each.

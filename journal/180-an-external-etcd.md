# An external etcd

**The problem.** The config keys for an operator's own etcd existed, but using them meant editing every node's config by hand, `host add` did not copy
the keys, and no test ran that way. The guide also admitted that a retired host could write its records back, and advised running `host rm` twice.

**A retired node's writes.** With supervised members, the proxy adds a condition to each of a node's transactions: the key `retired/NODE` must not exist.
There were three options without the proxy.

| Option | Verdict |
|---|---|
| Leave it, and document it | A test restarted a retired host against a plain etcd. It wrote `hosts/0` back before it had read its own retirement and stopped |
| Check for the retirement before each write (on paper) | It costs a read for each write, and a node that is paused between the two still writes |
| The node adds the proxy's condition itself | Chosen. It is atomic and costs no request. It binds only a node that runs our daemon, which is all that a shared key allows |

The node adds the condition only for an external etcd, because the proxy accepts just one form of transaction and adds the condition anyway.

**Write rights.** etcd's own users and roles could in principle confine each node to its keys. With etcd 3.4.23, `auth enable` made the JSON gateway refuse every
request whose certificate has a common name, so each node would need a password and a token. Roles also go by key ranges, and cannot say that any host may take a free
name under `vms/` while only its owner may change it. So the rights are given up, and [the guide](../docs/deployment.md#using-an-etcd-that-you-already-run) says so.

**A key prefix** needed no option. Keys already lie under `/tierswap/NAME/`, and a cluster's name has a random suffix.

**Surprises.** A healthy etcd, which `etcdctl` could use, failed us in two more ways: its gateway is off when it is started from a config file, and the gateway
cannot reach its own member unless the server certificate allows client authentication. The guide lists each with the message that `status` shows.

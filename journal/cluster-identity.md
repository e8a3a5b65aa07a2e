# A wiped member can only join, and a lost node can return

## A second cluster

A wiped seed whose members are all down has the disk, the options and the messages of a first installation, so `cluster init` founded a
second cluster. No rule on those inputs can tell the two apart. The node needs an input that survives the wipe.

| Option | Result |
|---|---|
| A bootstrap token in the configuration | It is the same at both times. Rejected |
| A required `--cluster-id`, added after `init` | Safe, but every installation needs a second start of every node, and each script of 0.3.0 stops working |
| A file outside the data directory, which the node writes before it serves | **Chosen.** It needs no step, and configuration management can provide it |

A node that cannot write the file may join and serve, since a refusal would stop an upgrade under a read-only file system. It refuses `init`
instead, which is the only operation that the file guards. The map is saved before the file: in the other order, a crash would leave
a node that neither has a cluster nor accepts `init`.

The detection by dials was to be deleted, and stays. The default file is lost with its machine, and a replaced machine under an
automatic `init` is a likely case.

**The remaining condition:** if the file is lost too, and no member reaches the node, its inputs again equal a first installation's.

## A mistaken `remove --lost`

A declaration banned the node's ID at once. If another voter had in fact lost its disk, the group never had a majority again, although two disks
had the data. Refusing such declarations had been [tried and undone](bugs/lost-node-beside-voter-without-state.md): no node can tell a stopped voter from an empty one.

The ban was never needed for safety. Every quorum is a majority of all voters, and a restarted replica is recovering like any other. A declaration only shrinks
"all voters". So the ID is now banned only when no group lists it, and until then the node replicates but avoids leadership.

`LostNodeCheck` stays, although excess declarations no longer end a group: each one counts against the minority of P1. It now counts a declared node that runs with its data.

The first test of a return ended with one node: both removals committed before the wiped node had joined, and no node can join a single one. A removal now waits for two other nodes.

# Hosts and replicas of another release

**Problem.** After the directors were upgraded, a host of the previous release logged only a 404. The crew saw it as `down`, or as `up` while all
hosts were old, and a `blank` stayed `pending` while the picture aired.

| Option | Result |
|---|---|
| Speak the previous protocol too | Rejected: each release would carry two gateways, and hosts of two wire versions still cannot exchange media |
| Answer 426 with an explanation | Released hosts log only the status, and the replica does not learn which host it was |
| **Keep two messages stable** | The first two fields of `Hello` name the host, and `Rejected(Unavailable)` reaches the log of every released host, which keeps its media |
| Keep the finding in the leader's memory | Each election would lose it, and the old incarnation would stay joined, with its edits pending |

The replica commits the release once for each change, and ends an incarnation that joined with another protocol. Edits of its tracks are then refused at once.
A host that is up under the current protocol is not marked, because the other process may be a forgotten spare. Released hosts do not state their
release, so they appear as `before 0.3.0` with their protocol version.

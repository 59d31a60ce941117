"""Runs the peak load on many machines that share one director group. Requires Linux and root.

1. Run `init` once, and copy its directory to every machine.
2. Start `replica` on each replica's machine, and `pool` on each machine of the pool.
3. Run `prepare` on machine 0 of those with hosts, and then start `hosts` on all of them.
   All begin to play once every host has joined, and then exit by themselves.
   Beside it, `machine` records that machine's CPU time and stalls.
4. Collect the output directories, and run `report` on them.

Each `hosts` machine plays and checks whole sessions, and emulates their networks, the paths to the
replicas included. It also runs up to one host of each large session, behind a cap from `tc`. Those
hosts, the pool and the replicas use the real network, so give that its delays. `replica` needs
`nft` for a partition. A host takes 0.14 cores with its client and its emulated network.
"""

import argparse
from pathlib import Path

from group import initialize_group
from hosts import prepare_large_sessions, run_hosts
from machine import measure_machine
from pool import run_pool_machine
from replica import run_replica
from summary import print_summary

STEPS = {
    "init": initialize_group,
    "replica": run_replica,
    "pool": run_pool_machine,
    "prepare": prepare_large_sessions,
    "hosts": run_hosts,
    "machine": measure_machine,
    "report": print_summary,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="scripts/measure-peak",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("--executable", default="target/release/trackmesh")
    parser.add_argument("--seed", type=int, default=1, help="the same on all machines")
    commands = parser.add_subparsers(required=True)
    parsers = [commands.add_parser(name) for name in STEPS]
    init, replica, pool, prepare, hosts, machine, _ = parsers
    for command, step in zip(parsers, STEPS.values()):
        command.set_defaults(step=step)
        command.add_argument("directory", type=Path)
    init.add_argument("replicas", nargs="+", metavar="HOST:PORT")
    init.add_argument("--scenario", default="crates/lab/scenarios/agency-peak.toml")
    init.add_argument("--large-scenario", default="crates/lab/scenarios/agency-peak-large.toml")
    for command in [replica, pool, prepare, hosts, machine]:
        command.add_argument("--output-directory", type=Path, required=True)
    for command in [replica, pool, hosts, machine]:
        command.add_argument("--index", type=int, required=True)
    for command in [pool, hosts]:
        command.add_argument("--address", required=True, help="this machine's IPv4 address")
    pool.add_argument("--hang-at", metavar="DURATION", help="after the warm-up, such as 5s")
    hosts.add_argument("--count", type=int, required=True, help="of the machines with hosts")
    hosts.add_argument("--interface", required=True, help="that leads to the other machines")
    return parser.parse_args()


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    if "output_directory" in parsed_arguments:
        parsed_arguments.output_directory.mkdir(parents=True, exist_ok=True)
    parsed_arguments.step(parsed_arguments)

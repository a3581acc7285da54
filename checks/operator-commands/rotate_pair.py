"""Usage: rotate_pair.py DISTRIBUTION

Replaces the authority of a TLS pair whose admin identity is revoked, with steps out of order.
Then it erases a value in both clusters, switches over, and exports from the log.
"""

import random
import signal
import subprocess

from client_cluster import Cluster, run_scenario

IDENTITY = ["--identity", "operator"]


def check_exit_code(cluster, expected_code, *arguments):
    result = cluster.run_command(*arguments, check=False)
    print(cluster.directory[-4:], *arguments, "->", result.returncode, result.stderr[-200:].strip())
    if result.returncode != expected_code:
        raise AssertionError(f"arguments={arguments} have result={result}")


def rotate_authority(east, west):
    check_exit_code(east, 0, "credentials", "add-authority")
    check_exit_code(east, 1, "credentials", "renew")
    check_exit_code(west, 0, "credentials", "add-authority", "--authority-of", east.config)
    check_exit_code(east, 0, "credentials", "renew")
    check_exit_code(east, 1, "credentials", "retire-authorities")
    check_exit_code(west, 0, "credentials", "renew")
    west.signal_node("gateway-1", signal.SIGSTOP)
    check_exit_code(east, 1, "credentials", "retire-authorities")
    west.signal_node("gateway-1", signal.SIGCONT)
    for cluster in (east, west):
        check_exit_code(cluster, 0, "credentials", "retire-authorities")


def erase_value(primary, standby):
    marker = random.randbytes(12).hex()
    primary.run_command("put", "secret", "1", "--value", marker)
    primary.run_command("put", "secret", "1", "--value", "new")
    standby.signal_node("storage-1", signal.SIGSTOP)
    check_exit_code(primary, 3, "checkpoint", "--erase", *IDENTITY)
    standby.signal_node("storage-1", signal.SIGCONT)
    check_exit_code(primary, 0, "checkpoint", "--erase", *IDENTITY)
    directories = [cluster.directory + "/data" for cluster in (primary, standby)]
    if subprocess.call(["grep", "-rlF", marker, *directories]) != 1:
        raise AssertionError("the value remains after its erasure")


def run_test(distribution, directory, _):
    options = ["--tls", "--tolerance", 0]
    east = Cluster(distribution, directory + "/east", *options).start_nodes()
    options += ["--base-port", 7500, "--for-standby", "--authority-of", east.config]
    west = Cluster(distribution, directory + "/west", *options).start_nodes()
    west.run_command("standby", "start", "--primary", east.config)
    for cluster in (east, west):
        cluster.run_command("credentials", "issue", "operator", "--access", "admin")
    east.run_command("access", "revoke", "admin", *IDENTITY)
    east.run_command(
        "access", "grant", "read-only", "--table", "seat", "--access", "read-only", *IDENTITY
    )
    try:
        rotate_authority(east, west)
        erase_value(east, west)
        check_exit_code(west, 0, "standby", "promote", *IDENTITY)
        erase_value(west, east)
        output = ["--to", directory + "/secret.jsonl"]
        check_exit_code(west, 0, "export", "secret", "--from-log", *output, *IDENTITY)
        check_exit_code(west, 0, "status", "--identity", "read-only", "--wait")
    except AssertionError as error:
        return True, str(error)
    return False, "all commands had their expected exit codes"


run_scenario(run_test)

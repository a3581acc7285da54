"""Installs and starts the other stores of the comparison.

Every store has three replicas, and acknowledges a commit when two have called fsync.
"""

import contextlib
import glob
import os
import pwd
import re
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

from .cluster import ROOT_DIRECTORY, run_process

REPLICA_INDEXES = range(3)
START_TIMEOUT_SECONDS = 60
POLL_INTERVAL_SECONDS = 0.2

# Outside the checkout, because PostgreSQL may run as a user that cannot enter it.
INSTALL_DIRECTORY = Path(
    os.environ.get("SEALSTORE_PEERS_DIRECTORY", f"/var/tmp/sealstore-peers-{os.geteuid()}")
)


def read_output(*command, **options):
    """Returns the standard output of `command`, also if it fails."""
    return subprocess.run(list(map(str, command)), capture_output=True, text=True, **options).stdout


def install_program(program, conda_package, debian_package):
    """Puts `program` on PATH, and returns its version."""
    INSTALL_DIRECTORY.mkdir(parents=True, exist_ok=True)
    if INSTALL_DIRECTORY.is_symlink() or INSTALL_DIRECTORY.stat().st_uid != os.geteuid():
        raise SystemExit(f"directory={INSTALL_DIRECTORY} is a link or belongs to another user")
    prefix = INSTALL_DIRECTORY / program
    if not (prefix / "bin" / program).exists() and shutil.which("micromamba"):
        options = ["--yes", "--prefix", prefix, "--channel", "conda-forge"]
        run_process(["micromamba", "create", *options, conda_package])
    directories = [str(prefix / "bin"), os.environ["PATH"], *glob.glob("/usr/lib/postgresql/*/bin")]
    os.environ["PATH"] = os.pathsep.join(directories)
    if not shutil.which(program):
        raise SystemExit(f"{program} is not on PATH. Install micromamba, or Debian's {debian_package}.")
    return read_output(program, "--version").splitlines()[0]


class Peer(contextlib.ExitStack):
    """The replicas of one store. Leaving its context stops them and deletes their data."""

    stop_signal = signal.SIGKILL

    def __init__(self, parent_directory, base_port):
        super().__init__()
        temporary = tempfile.TemporaryDirectory(prefix="sealstore-compare-", dir=parent_directory)
        self.directory = Path(self.enter_context(temporary))
        self.base_port = base_port
        self.primary_port = base_port
        self.pids = []

    def start_server(self, index, command, **options):
        with open(self.directory / f"{index}.log", "w") as log:
            process = subprocess.Popen(
                list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log, **options
            )
        # The data is discarded, so no store gets time for a final checkpoint.
        self.callback(process.wait)
        self.callback(process.send_signal, self.stop_signal)
        self.pids.append(process.pid)

    def wait_until(self, description, condition):
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not condition():
            if time.monotonic() > deadline:
                logs = read_output("tail", "-n", 5, *self.directory.glob("*.log"))
                raise SystemExit(f"{logs}timeout of {START_TIMEOUT_SECONDS} s for {description}")
            time.sleep(POLL_INTERVAL_SECONDS)


class Valkey(Peer):
    @staticmethod
    def install_server():
        return install_program("valkey-server", "valkey-server", "valkey-server")

    def start_replicas(self):
        for index in REPLICA_INDEXES:
            (self.directory / str(index)).mkdir()
            command = [
                *("valkey-server", "--bind", "127.0.0.1", "--port", self.base_port + index),
                *("--dir", self.directory / str(index), "--save", ""),
                *"--appendonly yes --appendfsync always --auto-aof-rewrite-percentage 0".split(),
                *"--repl-diskless-sync-delay 0 --latency-tracking no".split(),
                *"--client-output-buffer-limit replica 0 0 0".split(),
                *(("--replicaof", "127.0.0.1", self.primary_port) if index else ("--io-threads", 4)),
            ]
            self.start_server(index, command)
        query = ["valkey-cli", "-p", self.primary_port, "info", "replication"]
        self.wait_until("two replicas", lambda: read_output(*query).count("state=online") == 2)


class Postgres(Peer):
    # It also ends the child processes.
    stop_signal = signal.SIGQUIT

    @staticmethod
    def install_server():
        return install_program("postgres", "postgresql", "postgresql")

    def start_replicas(self):
        options = {"cwd": self.directory}
        # PostgreSQL refuses to run as root.
        if os.geteuid() == 0:
            shutil.chown(self.directory, "nobody")
            options |= {"user": "nobody", "group": pwd.getpwnam("nobody").pw_gid, "extra_groups": []}
        address = ["--host", "127.0.0.1", "--port", self.primary_port, "--username", "postgres"]
        initialization = "--username postgres --auth trust --locale C --wal-segsize 64 --no-sync"
        run_process(["initdb", "--pgdata", self.directory / "0", *initialization.split()], **options)
        with open(self.directory / "0" / "postgresql.conf", "a") as file:
            file.write((ROOT_DIRECTORY / "config" / "postgresql.conf").read_text())
        for index in REPLICA_INDEXES:
            directory = self.directory / str(index)
            if index > 0:
                copy = ["--no-sync", "--pgdata", directory, "--write-recovery-conf", "--checkpoint", "fast"]
                run_process(["pg_basebackup", *address, *copy], **options)
            self.start_server(index, ["postgres", "-D", directory, "-p", self.base_port + index], **options)
            self.wait_until("the primary", lambda: read_output("psql", *address, "-Atc", "SELECT 1") == "1\n")
        query = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'"
        self.wait_until("two standbys", lambda: read_output("psql", *address, "-Atc", query) == "2\n")


class Etcd(Peer):
    @staticmethod
    def install_server():
        # conda-forge has etcd 3.4, so a later version on PATH takes precedence.
        version = shutil.which("etcd") and re.match(r".*Version: 3\.[5-9].*", read_output("etcd", "--version"))
        return version[0] if version else install_program("etcd", "etcd", "etcd-server")

    def start_replicas(self):
        peer_urls = [f"http://127.0.0.1:{self.base_port + 3 + index}" for index in REPLICA_INDEXES]
        members = ",".join(f"member-{index}={url}" for index, url in enumerate(peer_urls))
        for index, peer_url in enumerate(peer_urls):
            client_url = f"http://127.0.0.1:{self.base_port + index}"
            command = [
                *("etcd", "--name", f"member-{index}", "--initial-cluster", members),
                *("--data-dir", self.directory / str(index), "--logger", "zap", "--log-level", "error"),
                *("--listen-client-urls", client_url, "--advertise-client-urls", client_url),
                *("--listen-peer-urls", peer_url, "--initial-advertise-peer-urls", peer_url),
                *("--max-txn-ops", 2048, "--quota-backend-bytes", 16 << 30),
                *("--election-timeout", 5000, "--heartbeat-interval", 500),
                # etcd 3.4 copies its write buffer for every read, and this keeps that buffer small.
                *("--backend-batch-limit", 200),
            ]
            self.start_server(index, command, env=os.environ | {"GOGC": "400"})
        self.wait_until("a leader", self.find_leader)

    def find_leader(self):
        for index in REPLICA_INDEXES:
            self.primary_port = self.base_port + index
            url = f"http://127.0.0.1:{self.primary_port}/metrics"
            with contextlib.suppress(OSError), urllib.request.urlopen(url) as response:
                if b"etcd_server_is_leader 1" in response.read():
                    return True
        return False

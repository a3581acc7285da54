"""Usage: run_programs.py DISTRIBUTION PROGRAM_COUNT [--control]"""

import json
import os
import subprocess
import sys

from client_cluster import Cluster
from typescript_scenario import run_typescript_scenario

PROGRAM = os.path.join(os.path.dirname(os.path.abspath(__file__)), "programs.mjs")


def check_programs(distribution, directory, _):
    cluster = Cluster(distribution, directory + "/cluster", "--tolerance", 0).start_nodes()
    client_directory = os.environ["TYPESCRIPT_CLIENT_DIRECTORY"]
    command = ["node", PROGRAM, client_directory, cluster.urls[0], *sys.argv[2:]]
    result = json.loads(subprocess.check_output(command))
    for violation in result.pop("violations"):
        print(*violation.values(), sep="\n", end="\n\n")
    return result["violationCount"] > 0, str(result)


run_typescript_scenario(check_programs)

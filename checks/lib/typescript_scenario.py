"""Runs a scenario that needs the built TypeScript client."""

import os
import shutil
import subprocess
import sys
import tempfile

from client_cluster import run_scenario


def run_typescript_scenario(scenario):
    """As run_scenario. Builds the distribution's client unless TYPESCRIPT_CLIENT_DIRECTORY is set."""
    if "TYPESCRIPT_CLIENT_DIRECTORY" in os.environ:
        run_scenario(scenario)
    # The scenario's network namespace does not reach the package registry.
    with tempfile.TemporaryDirectory() as client_directory:
        try:
            shutil.copytree(sys.argv[1] + "/typescript", client_directory, dirs_exist_ok=True)
            for arguments in (["ci"], ["run", "prepack"]):
                subprocess.run(["npm", "--silent", *arguments], cwd=client_directory, check=True)
        except (OSError, subprocess.CalledProcessError) as error:
            print(f"SETUP FAILED: {error!r}")
            sys.exit(2)
        environment = dict(os.environ, TYPESCRIPT_CLIENT_DIRECTORY=client_directory)
        sys.exit(subprocess.run([sys.executable, "-B", *sys.argv], env=environment).returncode)

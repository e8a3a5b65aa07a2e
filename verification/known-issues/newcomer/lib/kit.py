"""Drives the test kit of an installation through KitServer.java."""

import atexit
import glob
import json
import os
import subprocess


class TestKit:
    def __init__(self, installation):
        kit_jar = [
            path
            for path in glob.glob(installation + "/maven/io/pinlog/pinlog-testkit/*/*.jar")
            if "sources" not in path and "javadoc" not in path
        ][0]
        self.process = subprocess.Popen(
            [
                os.environ["JAVA_HOME"] + "/bin/java",
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                installation + "/lib/*:" + kit_jar,
                os.path.dirname(os.path.abspath(__file__)) + "/KitServer.java",
            ],
            text=True,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        atexit.register(self.process.kill)

    def run_command(self, *command):
        """Returns {"value": ...}, or {"code": ..., "message": ...}."""
        print(
            json.dumps([item if isinstance(item, str) else json.dumps(item) for item in command]),
            file=self.process.stdin,
            flush=True,
        )
        for line in self.process.stdout:
            if line.startswith("RESULT "):
                return json.loads(line[7:])
        raise RuntimeError("KitServer ended during %s" % (command,))

"""GETs that overload slow drives take over 5 s or time out, instead of getting SlowDown in time.

With --control, the rate is within the capacity of the drives.
"""

import subprocess

from devcluster import BINARY, IS_CONTROL, Cluster, run_script

MAX_LATENCY_MS = 5000


def find_violation() -> str | None:
    with Cluster() as cluster:
        for name, node in cluster.nodes.items():
            cluster.set_faults(name, {"drives": {drive: {"seek_time_ms": 50} for drive in node["drives"]}})
        load = f"--workload get --size 32KB --preload 10000 --preload-concurrency 2048 --read-distribution uniform --rate {50 if IS_CONTROL else 1500}"
        command = [BINARY, "bench", "--quiet", "--target", str(cluster.root / "target.json"), "--duration", "15s", *load.split()]
        summary = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        row = next(line.split() for line in summary.splitlines() if line.split()[:1] == ["GET"])
        max_latency_ms, error_count = float(row[7]), int(row[10])
        if max_latency_ms > MAX_LATENCY_MS or error_count > 0:
            return f"the slowest GET took {max_latency_ms:.0f} ms, and {error_count} failed without SlowDown"
        return None


run_script(find_violation)

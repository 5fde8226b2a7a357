"""Large uploads that saturate a gateway's link make its small GETs fail.

40 clients upload 8 MiB each through one gateway with a link of 15 MB/s. With --control, one client does.
"""

import collections
import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

from devcluster import IS_CONTROL, Cluster, run_script

DURATION_SECONDS = 20


def find_violation() -> str | None:
    with Cluster("--node-bandwidth", "15MB", "--site-rtt", "20ms") as cluster, ThreadPoolExecutor(200) as pool:
        video = os.urandom(8 << 20)

        def upload_videos(index: int) -> None:
            while time.monotonic() < deadline:
                with contextlib.suppress(OSError):
                    cluster.send_request("PUT", f"video{index}", video)
                time.sleep(1)

        def read_photo() -> str:
            try:
                return str(cluster.send_request("GET", "photo", timeout=15).status)
            except OSError as error:
                return type(error).__name__

        assert cluster.send_request("PUT", "photo", os.urandom(50_000)).status == 200
        deadline = time.monotonic() + DURATION_SECONDS
        for index in range(1 if IS_CONTROL else 40):
            pool.submit(upload_videos, index)
        reads = []
        while time.monotonic() < deadline:
            reads.append(pool.submit(read_photo))
            time.sleep(0.1)
        outcomes = collections.Counter(read.result() for read in reads)
        return f"small GETs failed: {dict(outcomes)}" if set(outcomes) != {"200"} else None


run_script(find_violation)

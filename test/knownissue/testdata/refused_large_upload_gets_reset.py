"""A refused upload above 16 MiB that takes over 2 s to send is reset, so a client that reads after it has written sees no SlowDown.

The gateway is at its connection limit, and the client sends 60 MB at 10 MB/s. With --control, it sends without delay.
"""

import contextlib
import http.client
import resource
import socket
import time
import urllib.parse
from collections.abc import Iterator

from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from devcluster import IS_CONTROL, Cluster, run_script

CONNECTION_COUNT = 1315  # Above the default s3.max_connections for 256 MiB.


def generate_body() -> Iterator[bytes]:
    for _ in range(60):
        yield bytes(1_000_000)
        time.sleep(0 if IS_CONTROL else 0.1)


def find_violation() -> str | None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster("--memory-limit", "256MiB") as cluster, contextlib.ExitStack() as connections:
        request = AWSRequest("PUT", f"{cluster.nodes['site1-node1']['endpoint']}/{cluster.bucket}/photo")
        S3SigV4QueryAuth(Credentials(cluster.info["access_key"], cluster.info["secret_key"]), "s3", cluster.info["region"]).add_auth(
            request
        )
        url = urllib.parse.urlsplit(request.url)
        for _ in range(CONNECTION_COUNT):
            connections.enter_context(socket.create_connection((url.hostname, url.port), 30))
        connection = connections.enter_context(contextlib.closing(http.client.HTTPConnection(url.netloc, timeout=30)))
        try:
            connection.request("PUT", f"{url.path}?{url.query}", generate_body(), {"Content-Length": "60000000"})
            assert connection.getresponse().status == 503
        except ConnectionError as error:
            return f"the upload got {error!r}, expected 503 SlowDown"
        return None


run_script(find_violation)

"""DeleteObjects refuses a whole batch if one key has a control character, even in the form in which ListObjects returns it.

With --control, that key has a tab instead of ESC.
"""

import re

from devcluster import IS_CONTROL, Cluster, run_script

KEYS = ["user/a.jpg", "user/b\t.jpg" if IS_CONTROL else "user/b\x1b.jpg", "user/c.jpg"]


def list_key_elements(cluster: Cluster) -> list[bytes]:
    response = cluster.send_request("GET", query={"list-type": "2"})
    assert response.status == 200
    return re.findall(rb"<Key>.*?</Key>", response.body)


def find_violation() -> str | None:
    with Cluster() as cluster:
        for key in KEYS:
            assert cluster.send_request("PUT", key, b"photo").status == 200
        elements = list_key_elements(cluster)
        assert len(elements) == len(KEYS)
        document = b"<Delete>" + b"".join(b"<Object>" + element + b"</Object>" for element in elements) + b"</Delete>"
        response = cluster.send_request("POST", body=document, query={"delete": ""})
        if remaining := list_key_elements(cluster):
            return f"DeleteObjects got {response.status}, and these keys remain: {remaining}"
        return None


run_script(find_violation)

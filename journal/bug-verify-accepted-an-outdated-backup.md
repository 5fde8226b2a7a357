# `master-key verify` accepted a backup from before a rotation

The runbook rotates the key, backs the file up, copies it to the nodes, and verifies the backup. The command compared the backup only with the active key.
A new key waits for every gateway and control node, so until then the previous file passed. On nine processes with one stopped, it printed
`holds the active master key` and exited with 0. After that node started, the same file failed, and it could not decrypt any new object.
The command exists to detect a backup that was not updated, and the runbook calls it in exactly this interval.

It now also requires the newest key of the local `master-key.json`, if that file holds the active key and so belongs to the same cluster.
Reporting pending keys in the status was rejected: before the copy to the nodes, only the administration machine has the new key.

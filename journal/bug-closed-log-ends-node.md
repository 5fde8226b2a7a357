# A node died when the reader of its log exited

## Found
By a model that stressed real processes.

## Symptom
SIGPIPE ended the node at its next log line, without a message.

## Cause
The Go runtime raises SIGPIPE after `EPIPE` on standard error, unless the program itself ignores or handles that signal.

## Fix
The server ignores SIGPIPE when it starts its logger. Other commands keep the default, which ends a pipeline.

## Test
`TestClosedLogOutputDoesNotEndTheProcess`.

## Cost
The node runs without a log until it is restarted.

# A silent Kafka broker or a dead HTTP/2 connection stopped delivery

## Found
By a model that compared the code with the sources of its libraries. Kafka was a mock.

## Symptom and cause
- With TLS, one broker that accepted connections and sent nothing stopped a delivery without an error. The handshake ran inside the first write, for which the client sets no read deadline.
- Three silent brokers at the start of the list hid the fourth. The client pings its seeds in order, for 10 s each, and each attempt of 30 s started with a new client.
- Every repeated POST used the same dead HTTP/2 connection. Go's transport keeps it after a timeout, and sends no ping by default.

## Fix
The dialer completes the handshake within its timeout. All brokers are asked at once, each by a client of its own, and the first that answers is kept; it learns of the others from the cluster.
Shuffling the seeds was rejected, because it only makes the delay likely to end. The HTTP client of all destinations pings a connection after 15 s of silence, and closes it 15 s later.

## Test
`TestTLSHandshakeWithASilentBrokerTimesOut`, `TestSilentBrokersHideNoHealthyOne`, `TestRequestsLeaveADeadHTTP2Connection`.

## Cost
One short connection to each listed broker after a failure.

# Bursts of ten times the capacity of drives and processors

## Question

Does the latency objective hold again within 10 s of such a burst, with 80% of the capacity as goodput during it? Only links had been tried.
`measure overload -load-factor 10 -recovery 12s` now follows the burst with a third of the peak.

## Drives

One run of 15 s, with twelve drives of 10 MB/s. Requests were refused and none failed otherwise. The objective held from the second second after the burst.
Goodput was 102 MB/s, which is 160% of the measured peak. Reads go first, a read byte costs the drives half of a written one, and the closed loop that measured the peak was itself refused in part. Nothing was changed.

## One processor of a gateway

It is offered about 24,000 requests per second, with 2.4 GB/s of bodies. The gateway copied each refused body out of the socket, 8 or 16 KiB at a time.
It now lets the kernel drop those bytes (`MSG_TRUNC`), and no longer decrypts the input of a connection that is closing. Bursts of 10 s, side by side on 32 AMD EPYC cores:

| | Before | After |
| --- | --- | --- |
| Goodput in bytes, % of the peak | 70; 79; 77 | 72; 63; 59 |
| Small PUTs that succeed in the next 10 s, % | 20; 15; 6 | 21; 34; 37 |
| The objective holds after that | Yes; yes; no | Yes; yes; yes |

The second column also has the other changes to stripes and downloads of that day.

**The recovery is met, and the goodput is not.** I expected the copies to be most of the loss, and goodput did not rise at all. It is nearly all GETs, whose sizes depend on the few uploads that succeeded;
one run on a Xeon had 54% before and 111% after. In the profile of that run, discarding takes 5% of the processor. About 45% goes to reading, authenticating and answering requests, of which more than half are refused.
At about 25 µs for each refusal, 80% is out of reach for as long as the gateway answers every request at once.

Most of the recovery is the load generator's own queue, which is 5 to 6 s long when the burst ends.

## Not built

Delaying the refusals would bound their rate by `max_connections`. It would also occupy the connections that admitted requests need, and lengthen the clients' queues.

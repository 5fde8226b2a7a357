# Limits of access that remain

A review of the journal listed these as open. Each was examined again; none of the arguments below was measured.

## Presigned URLs after a restart with slow clocks

If all nodes stop and return with clocks that are behind, a URL can outlive its expiry by the length of the outage. No rule can prevent that.

Take two runs with the same disks. In one, the nodes are down for an hour and return with clocks that are an hour behind. In the other, they are down for a moment, and their clocks are right.
Every file, every clock and every message is the same in both, and so is a request with a URL that had ten minutes left. One run must refuse it and the other must serve it.
The three minutes after a metadata recovery are the same case: the last records of the time were lost with control, so the run equals one that stopped earlier.

| Further evidence | Why it is not used |
| --- | --- |
| The clock of the third site, if that is right | It looks the same as one site that is ahead, which would then end every URL. Gateways use the latest site while no two agree and, since [a later fix](bug-url-outlived-an-outage.md), while the other two are far behind the record. |
| The dates in signed requests | The holder of any key could end all URLs by signing with a later date. The URL's own date precedes the outage. |
| Refusing all earlier URLs after each full restart | It turns the wrong answer of the first run into one of the second, which is the common one. |

## Any key without scopes can set a compliance retention

On Amazon S3, `s3:*` includes `s3:PutObjectRetention` too, and its user guide says of such an object that "its retention mode can't be changed, and its retention period can't be shortened".
A scope or a policy withholds the right, and a bucket has no retentions unless its owner enables Object Lock.

## A compromised gateway has every secret

Signature Version 4 is a MAC, so whoever can verify a signature can also make one. A gateway must verify every key without a round trip, and while control is down.
Keys that are derived for one day would only shorten the exposure, and the gateway also holds the master key, with which it reads every object. The remedy is the [runbook for a theft](../docs/incidents.md#after-the-theft-of-a-key).

## Lifecycle rules delete despite a Deny

That is Amazon's behavior. Its user guide says: "You can't use a bucket policy to prevent deletions or transitions by an S3 Lifecycle rule. For example, even if your bucket policy denies all actions for all principals,
your S3 Lifecycle configuration still functions as normal." Its reference of PutBucketLifecycleConfiguration advises denying `s3:PutLifecycleConfiguration`, as this manual does.

## Notifications continue despite a Deny

On Amazon S3, the service itself publishes them, with a right that the policy of the queue, topic or function grants. Its guide ("Granting permissions to publish event notification messages to a destination") asks for no
right in the bucket's policy. That was read, not tried there. Here, the owner removes the rule or an administrator the destination.

## One owner could create all 10,000 buckets

That was neither impossible to fix nor Amazon's behavior, and [is fixed](bug-one-owner-takes-all-buckets.md).

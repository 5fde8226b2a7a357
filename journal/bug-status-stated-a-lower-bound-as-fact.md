# Status stated a lower bound as a fact

## Symptom

Directly after the restart of a site, `admin status` once said that the weakest object survives two drives, "but not the loss of a site". All nodes were up,
and the only finding was `REPAIR_PENDING`.

## Cause

The first guess was an open two-site extent, which `computeGroupMargin` evaluates as 6+6. That cannot be it: an open extent has missing slots only after
damage or a replacement, and `REPAIR_PENDING` needs a sealed one.

A gateway of the stopped site had an open extent. If the site stays down beyond `writer_lease`, another site seals that extent. The sealer cannot ask the four
drives of the stopped site, so it records their slots as missing. A 6+6 extent without four slots of one site has the margins 2 and -2.
After the restart, repair reads those shards and clears the slots.

`TestSiteMarginIsALowerBoundUntilRepairVerifiesAReturnedSite` gives the same margins and the same single finding, for 1.2 s of virtual time. The four files
had their full length all along. The cluster version plays no part. The twelve restarts that did not repeat it may have been shorter than the lease, or have missed that second.

## Decision

The object would have survived the loss of a site, so the sentence was false. The numbers were right as lower bounds, and the guards need them as such.

| Option | Result |
| --- | --- |
| Count the slots of an acknowledged stripe by the durability rule until they are verified | Rejected. The rule held at the acknowledgment, and says nothing of drives that were unreachable since, such as those of a site that lost power. |
| Store which missing slots are merely unverified, and report two margins | Rejected. It needs a new field in rows and summaries, and no decision depends on it. |
| Say what is known | Chosen: "may not survive the loss of a site while shards are offline, missing or unverified". |

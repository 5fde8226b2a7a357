# Reports stated unknown or stale values as facts

## Found

By models that operated a development cluster from the manual.

## Symptoms, causes and fixes

| Symptom | Cause | Fix |
| --- | --- | --- |
| `admin buckets` showed 0 objects for a bucket with 265,754, without `incomplete`. | A store measures only on request. When the new scan outlasted the request's second, the report had the measurement of an earlier request, however old. | A report omits the measurement of a changed range once it is older than eleven full passes, and a bucket without any measured object shows `unknown`. |
| `status` showed `0 B per replica` with 2,000 objects. | Pebble's estimate covers table files, and the rows were still in the memtable. | The size is printed as a lower bound, and not at all while it is zero. |
| After a site's return, no report showed the extents that awaited re-encoding. | The backlog counted repack reasons, which the collector assigns up to 12 minutes later. `status` and the dashboard had no line for repacking. | The backlog counts two-site extents from their seal on, and both have that line. |
| With a renamed site, `init` called the file valid, and `admin growth` printed `0 B`. | `init` knew only the file. `growth` summed the drives of a site that no node has. | A node's certificate records its site, and `init` compares it. `growth` fails for other sites, and when the usage is unknown. |
| Without a quorum, the dashboard showed "Live voters 0 of 9" and "No range has split". | Only leaders count voters and report splits. | Both say that the value is unknown. |
| A prefix with 200 PUT/s in 16 ranges had no row, and ranked below a bucket with 30. | Each range reports the prefix that its own samples share, and the page added only equal prefixes. | The page adds the parts below the deepest directory that has most of a bucket's load, and repeats that for the rest. |
| Behind a proxy, the deletion log named the proxy. Changes of versioning and lifecycle rules were not logged. | | The log has `forwarded_for` beside `client`, and a line for each such change. |

## Options that were rejected

- **Marking every measurement of a changed range as incomplete.** A pass over a large store takes over an hour, so a bucket with any writes would never be complete.
- **Adding the memtable's size to the index size.** Pebble reports the allocated arena, which is megabytes for an empty store, and the write-ahead log also holds the Raft log.
- **A file with the site names in the security directory.** It would be one more format, and would not notice a node that moves to another site.
  Certificates of 0.4.0 have no site, so for them only the registration and `growth` refuse a rename.
- **A setting for trusted proxies, with the forwarded address as `client`.** Unset, it would leave the fault in place. Both addresses need no setting, and a forged one
  is recognizable by its `client`.

## Tests

`TestReportOmitsAnOldMeasurementOfAChangedRange`, `TestAdminOutputAndExitStatus`, `TestUnmeasuredTwoSiteExtentIsInTheRepackBacklog`,
`TestInitializeSecurityRefusesARenamedSite`, `TestGrowthNeedsTheSitesAndTheUsageOfTheCluster`, `TestEachDeletionAndConfigurationIsLogged`, and in the browser
`TestSiteOutageAndLossOfControlQuorum` and `TestHotPrefixAddsTheLoadOfItsRanges`.

version: "2"
linters:
  default: standard
  enable: [depguard, errorlint, misspell, unconvert]
  settings:
    depguard:
      # One rule for each layer of internal/node/doc.go: the layers below it may not import it.
      rules:
        processes:
          list-mode: lax
          files: ["!$test", "**/internal/{s3,recovery,http1,bench,history,object,systembucket,jobs,destination,replicator,inventory,feed,notification,lifecycle,maintenance,control,index,extent,identity,replication,pebblestore,drive,placement,rpc,pki,release,cluster,encryption,erasure,keyspan,buffer,checksum,fault,flow,tcp,textfile,timing,worker,trace}/**"]
          deny:
            - {pkg: github.com/tristore/tristore/internal/node, desc: it is in a higher layer}
            - {pkg: github.com/tristore/tristore/internal/devcluster, desc: it is in a higher layer}
            - {pkg: github.com/tristore/tristore/internal/testcluster, desc: it is in a higher layer}
            - {pkg: github.com/tristore/tristore/internal/config, desc: it is in a higher layer}
            - {pkg: github.com/tristore/tristore/internal/admin, desc: it is in a higher layer}
            - {pkg: github.com/tristore/tristore/internal/health, desc: it is in a higher layer}
            - {pkg: github.com/tristore/tristore/internal/dashboard, desc: it is in a higher layer}
        interfaces:
          list-mode: lax
          files: ["!$test", "**/internal/{object,feed,notification,lifecycle,maintenance,control,index,extent,identity,replication,pebblestore,drive,placement,rpc,pki,release,cluster,encryption,erasure,keyspan,buffer,checksum,fault,flow,tcp,textfile,timing,worker,trace}/**"]
          deny:
            - {pkg: github.com/tristore/tristore/internal/s3, desc: it is in a higher layer}
            - {pkg: github.com/tristore/tristore/internal/recovery, desc: it is in a higher layer}
            - {pkg: github.com/tristore/tristore/internal/http1, desc: it is in a higher layer}
            - {pkg: github.com/tristore/tristore/internal/bench, desc: it is in a higher layer}
            - {pkg: github.com/tristore/tristore/internal/history, desc: it is in a higher layer}
        objects:
          list-mode: lax
          files: ["!$test", "**/internal/{index,extent,identity,replication,pebblestore,drive,placement,rpc,pki,release,cluster,encryption,erasure,keyspan,buffer,checksum,fault,flow,tcp,textfile,timing,worker,trace}/**"]
          deny:
            - {pkg: github.com/tristore/tristore/internal/object, desc: it is in a higher layer}
            - {pkg: github.com/tristore/tristore/internal/feed, desc: it is in a higher layer}
            - {pkg: github.com/tristore/tristore/internal/lifecycle, desc: it is in a higher layer}
            - {pkg: github.com/tristore/tristore/internal/maintenance, desc: it is in a higher layer}
            - {pkg: github.com/tristore/tristore/internal/control, desc: it is in a higher layer}
        tiers:
          list-mode: lax
          files: ["!$test", "**/internal/{replication,pebblestore,drive,placement,rpc,pki,release,cluster,encryption,erasure,keyspan,buffer,checksum,fault,flow,tcp,textfile,timing,worker,trace}/**"]
          deny:
            - {pkg: github.com/tristore/tristore/internal/index, desc: it is in a higher layer}
            - {pkg: github.com/tristore/tristore/internal/extent, desc: it is in a higher layer}
            - {pkg: github.com/tristore/tristore/internal/identity, desc: it is in a higher layer}
        mechanisms:
          list-mode: lax
          files: ["!$test", "**/internal/{rpc,pki,release,cluster,encryption,erasure,keyspan,buffer,checksum,fault,flow,tcp,textfile,timing,worker,trace}/**"]
          deny:
            - {pkg: github.com/tristore/tristore/internal/replication, desc: it is in a higher layer}
            - {pkg: github.com/tristore/tristore/internal/pebblestore, desc: it is in a higher layer}
            - {pkg: github.com/tristore/tristore/internal/drive, desc: it is in a higher layer}
            - {pkg: github.com/tristore/tristore/internal/placement, desc: it is in a higher layer}
  exclusions:
    generated: lax
    presets: [std-error-handling]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
run:
  allow-parallel-runners: true

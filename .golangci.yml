version: "2"

run:
  build-tags: [long, defects, interop]

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errname
    - errorlint
    - forbidigo
    - gocritic
    - intrange
    - makezero
    - misspell
    - modernize
    - nilnesserr
    - nolintlint
    - predeclared
    - revive
    - unconvert
    - usestdlibvars
    - usetesting
    - wastedassign
  settings:
    depguard:
      rules:
        product:
          files: ["**/internal/**", "!**/internal/tools/**", "!**/internal/testutil/**", "!$test"]
          deny:
            - {pkg: github.com/epochstore/epochstore/internal/testutil, desc: a node must not depend on test support}
            - {pkg: github.com/epochstore/epochstore/internal/tools, desc: a node must not depend on the tools that test it}
        shard:
          files: ["**/internal/shard/**", "!$test"]
          deny:
            - {pkg: github.com/epochstore/epochstore/internal/control, desc: control is above shard in the order of packages}
        state-machine:
          files: ["**/internal/shard/*.go", "**/internal/object/*.go", "!$test"]
          deny:
            - {pkg: os$, desc: the state machine uses only the row store}
            - {pkg: net$, desc: the state machine does no network I/O}
            - {pkg: github.com/epochstore/epochstore/internal/network, desc: the state machine does no network I/O}
    forbidigo:
      forbid:
        - {pattern: '^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$', msg: the state machine takes the time as an argument}
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    generated: strict
    presets: [std-error-handling]
    rules:
      - linters: [forbidigo]
        path-except: 'internal/(shard|object)/[^/]+\.go$'
      - linters: [forbidigo]
        path: '_test\.go$'
      # The io.Reader contract requires ==: a wrapped io.EOF is a failure, not the end of the data.
      - linters: [errorlint]
        source: '[=!]= io\.(EOF|ErrUnexpectedEOF)\b'

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/epochstore/epochstore]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0

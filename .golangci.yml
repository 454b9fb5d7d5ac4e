version: "2"

run:
  build-tags: [long, defects, interop]

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - durationcheck
    - errname
    - errorlint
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
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    generated: strict
    presets: [std-error-handling]
    rules:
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

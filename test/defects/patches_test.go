package defects_test

import (
	"go/ast"
	"go/constant"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const repositoryRoot = "../.."

// TestEveryPatchApplies needs no build tag, so a change that outdates a patch fails the ordinary tests.
// It reads the patch literals from this package's source, because their tests take minutes.
func TestEveryPatchApplies(t *testing.T) {
	expressions := evaluateExpressions(t)
	patchCount := 0
	for expression, evaluated := range expressions {
		literal, isLiteral := expression.(*ast.CompositeLit)
		if !isLiteral || evaluated.Type.String() != "defects.patch" {
			continue
		}
		patchCount++
		path, original := expressions[literal.Elts[0]].Value, expressions[literal.Elts[1]].Value
		if path == nil || original == nil {
			t.Fatalf("the patch of %s must give path and original as unkeyed constants", types.ExprString(literal.Elts[0]))
		}
		t.Run(constant.StringVal(path), func(t *testing.T) {
			readPatchTarget(t, constant.StringVal(path), constant.StringVal(original))
		})
	}
	if patchCount == 0 {
		t.Fatal("the package has no patch literal")
	}
}

// readPatchTarget returns the file at path, and fails unless original occurs exactly once in it.
func readPatchTarget(t *testing.T, path, original string) string {
	t.Helper()
	source, err := os.ReadFile(filepath.Join(repositoryRoot, path))
	if count := strings.Count(string(source), original); count != 1 {
		t.Fatalf("%s has %d occurrences of %q, expected 1 (read error: %v)", path, count, original, err)
	}
	return string(source)
}

// evaluateExpressions returns the type and the constant value of the expressions in this package, whatever their build tags.
func evaluateExpressions(t *testing.T) map[ast.Expr]types.TypeAndValue {
	paths, err := filepath.Glob("*.go")
	if err != nil {
		t.Fatal(err)
	}
	fileSet := token.NewFileSet()
	files := make([]*ast.File, len(paths))
	for index, path := range paths {
		if files[index], err = parser.ParseFile(fileSet, path, nil, parser.SkipObjectResolution); err != nil {
			t.Fatal(err)
		}
	}
	info := types.Info{Types: map[ast.Expr]types.TypeAndValue{}}
	checker := types.Config{Error: func(error) {}} // The imports stay unresolved. No patch depends on them.
	_, _ = checker.Check("defects", fileSet, files, &info)
	return info.Types
}

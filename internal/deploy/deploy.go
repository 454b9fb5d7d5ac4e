// Package deploy generates the load balancer's configuration and the systemd units of a deployment.
package deploy

import (
	"embed"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"text/template"

	"github.com/epochstore/epochstore/internal/config"
)

//go:embed templates
var templateFiles embed.FS

var templates = template.Must(template.ParseFS(templateFiles, "templates/*"))

// output is one generated file.
type output struct {
	name, templateName string
	values             any
}

// WriteFiles writes the files for the hosts and directories of file to directory, replacing older
// versions. They hold no secret.
func WriteFiles(file *config.File, directory string) error {
	units, err := describeUnits(file)
	if err != nil {
		return err
	}
	for _, output := range append(units, describeLoadBalancer(file)...) {
		err = errors.Join(err, output.writeFile(directory))
	}
	return err
}

func (o output) writeFile(directory string) error {
	var text strings.Builder
	if err := templates.ExecuteTemplate(&text, o.templateName, o.values); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, o.name), []byte(text.String()), 0o600)
}
